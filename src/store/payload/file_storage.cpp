#include "store/payload/file_storage.h"

namespace obt {
namespace {

// Splits sorted fragments into runs of adjacent ones, each for a single write.
std::vector<std::span<const Fragment>> split_into_runs(std::span<const Fragment> fragments) {
  std::vector<std::span<const Fragment>> runs;
  while (!fragments.empty()) {
    std::size_t count = 1;
    while (count < fragments.size() && fragments[count].offset == fragments[count - 1].get_range().end &&
           count < kMaximumWriteParts) {
      ++count;
    }
    runs.push_back(fragments.first(count));
    fragments = fragments.subspan(count);
  }
  return runs;
}

}  // namespace

std::optional<Path> FileStorage::get_file_path() const {
  if (!is_complete_) return std::nullopt;
  // A release clears is_complete_ before punch_holes() reads is_exported_, so one side sees the other.
  is_exported_ = true;
  return is_complete_ ? std::optional(files_.get_path(PayloadFile::kData)) : std::nullopt;
}

void FileStorage::store_fragments(std::vector<Fragment> fragments) {
  std::ranges::sort(fragments, {}, &Fragment::offset);
  const WriteSession session = begin_writes();
  for (const auto run : split_into_runs(fragments)) write_run(run);
  sync_writes(session);
}

FileStorage::WriteSession FileStorage::begin_writes() {
  const std::scoped_lock lock(creation_mutex_);
  if (is_removed_)
    throw Error(ErrorCode::kNotFound, "payload {} was removed", to_string(get_descriptor().id));
  WriteSession session{.sync_failure_count = sync_failure_count_};
  session.data_file = files_.open_file(PayloadFile::kData, OpenMode::kCreateIfMissing);
  session.states_file = files_.open_file(PayloadFile::kStates, OpenMode::kCreateIfMissing);
  if (!are_files_durable_ && session.data_file->get_size() != get_descriptor().size_bytes)
    session.data_file->set_size(get_descriptor().size_bytes);
  return session;
}

void FileStorage::write_run(std::span<const Fragment> run) {
  const std::uint64_t offset = run.front().offset;
  const std::uint64_t segment_index = offset / get_descriptor().segment_bytes;
  std::vector<SegmentRecord> records;
  std::vector<ByteView> parts;
  for (const Fragment& fragment : run) {
    std::ranges::copy(create_segment_records(fragment), std::back_inserter(records));
    parts.emplace_back(fragment.data.get_view());
  }
  if (files_.is_hard_linked()) {
    if (files_.read_records(segment_index, records.size()) != records) {
      throw Error(ErrorCode::kIo, "a write at offset {} would change the published file of payload {}",
                  offset, to_string(get_descriptor().id));
    }
    // Writing equal bytes would still change the published file's modification time.
    if (std::ranges::all_of(run, std::bind_front(&FileStorage::has_fragment_data, this))) return;
  }
  const std::scoped_lock lock(write_mutex_);
  files_.write_data(offset, std::move(parts));
  files_.write_records(segment_index, records);
}

bool FileStorage::has_fragment_data(const Fragment& fragment) {
  return std::ranges::equal(read_segments(fragment.get_range()).data.get_view(), fragment.data.get_view());
}

void FileStorage::sync_writes(const WriteSession& session) {
  const std::scoped_lock lock(sync_mutex_);
  if (sync_failure_count_ != session.sync_failure_count) {
    throw Error(ErrorCode::kIo, "a concurrent sync of payload {} failed", to_string(get_descriptor().id));
  }
  try {
    session.data_file->sync_data();
    session.states_file->sync_data();
    if (!are_files_durable_) files_.sync_directory();
    are_files_durable_ = true;
  } catch (const Error&) {
    ++sync_failure_count_;
    throw;
  }
}

void FileStorage::punch_holes(const IntervalSet& ranges) {
  if (is_exported_ || files_.is_hard_linked()) return;
  const auto file = files_.open_file(PayloadFile::kData);
  for (const Range range : ranges) file->punch_hole(range);
}

void FileStorage::remove_files() {
  const std::scoped_lock lock(creation_mutex_);
  is_removed_ = true;
  files_.remove_files();
}

PayloadStorage::RawSegments FileStorage::read_segments(Range range) {
  const std::uint32_t segment_bytes = get_descriptor().segment_bytes;
  const Buffer buffer = Buffer::allocate_aligned(range.size() + -range.size() % kDirectIoAlignment);
  const std::size_t read_bytes =
      files_.open_file(PayloadFile::kData)->read_at(range.begin, buffer.get_view());
  std::ranges::fill(buffer.get_view().subspan(read_bytes), 0);
  auto records =
      files_.read_records(range.begin / segment_bytes, count_segments(range.size(), segment_bytes));
  return {buffer.get_slice(0, range.size()), std::move(records)};
}

void FileStorage::read_parity(std::uint64_t stripe_index, MutableByteView symbols) {
  files_.open_file(PayloadFile::kParity)->read_at(stripe_index * symbols.size(), symbols);
}

void FileStorage::overwrite_segment(std::uint64_t offset, ByteView segment) {
  files_.write_data(offset, {segment});
}

}  // namespace obt
