#include "custody/store/payload/file_storage.h"

#include <spdlog/spdlog.h>

#include "format/manifest/hash_chain.h"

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

// A stored record that is destroyed conflicts with nothing.
bool has_conflict(std::vector<SegmentRecord> stored, const std::vector<SegmentRecord>& records,
                  std::uint64_t first_index) {
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (correct_segment_record(stored[index], first_index + index) && stored[index] != records[index])
      return true;
  }
  return false;
}

// Sets inner_states and end_state from begin_state.
void compute_states(Fragment& fragment) {
  const std::uint32_t segment_bytes = fragment.descriptor.segment_bytes;
  Sha256Hasher hasher(fragment.begin_state, fragment.offset);
  for (std::size_t index = 0; index < count_segments(fragment.data.size(), segment_bytes); ++index) {
    if (index > 0) fragment.inner_states.push_back(hasher.get_state());
    hasher.append_bytes(get_segment(fragment.data, index, segment_bytes));
  }
  fragment.end_state =
      fragment.get_range().end == fragment.descriptor.size_bytes ? hasher.get_digest() : hasher.get_state();
}

}  // namespace

std::optional<Path> FileStorage::get_file_path() const {
  if (!is_complete_) return std::nullopt;
  // A release clears is_complete_ before punch_holes() reads is_exported_, so one side sees the other.
  is_exported_ = true;
  return is_complete_ ? std::optional(files_.get_path(PayloadFile::kData)) : std::nullopt;
}

bool FileStorage::create_new_files() {
  const std::scoped_lock lock(creation_mutex_);
  if (!is_new_ || is_removed_ || are_files_prepared_) return false;
  files_.create_pending_file();
  for (const PayloadFile kind : {PayloadFile::kData, PayloadFile::kStates})
    files_.open_file(kind, OpenMode::kCreateIfMissing);
  return true;
}

void FileStorage::record_directory_sync() {
  const std::scoped_lock lock(creation_mutex_);
  is_directory_synced_ = true;
}

FileStorage::OpenFiles FileStorage::write_fragments(std::vector<Fragment> fragments) {
  std::ranges::sort(fragments, {}, &Fragment::offset);
  OpenFiles files = begin_writes();
  for (const auto run : split_into_runs(fragments)) write_run(run);
  return files;
}

FileStorage::OpenFiles FileStorage::begin_writes() {
  const std::scoped_lock lock(creation_mutex_);
  if (is_removed_)
    throw Error(ErrorCode::kNotFound, "payload {} was removed", to_string(get_descriptor().id));
  const bool is_deleted = files_.close_if_deleted();
  if (is_deleted) is_directory_synced_ = false;
  if (is_deleted || !are_files_prepared_) prepare_files();
  return {files_.open_file(PayloadFile::kData, OpenMode::kCreateIfMissing),
          files_.open_file(PayloadFile::kStates, OpenMode::kCreateIfMissing)};
}

// The files of a stored payload may have been deleted. Their ranges then fail their checksums when read.
void FileStorage::prepare_files() {
  if (!is_directory_synced_) {
    if (is_new_) files_.create_pending_file();
    files_.create_files({PayloadFile::kData, PayloadFile::kStates});
  }
  const auto data_file = files_.open_file(PayloadFile::kData);
  if (data_file->get_size() != get_descriptor().size_bytes) data_file->set_size(get_descriptor().size_bytes);
  are_files_prepared_ = true;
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
  const bool is_hard_linked = files_.is_hard_linked();
  if (is_hard_linked) {
    const std::vector<SegmentRecord> stored_records = files_.read_records(segment_index, records.size());
    if (has_conflict(stored_records, records, segment_index)) {
      throw Error(ErrorCode::kIo, "a write at offset {} would change the published file of payload {}",
                  offset, to_string(get_descriptor().id));
    }
    // Writing equal bytes would still change the published file's modification time.
    if (stored_records == records &&
        std::ranges::all_of(run, std::bind_front(&FileStorage::has_fragment_data, this)))
      return files_.write_records(segment_index, records);
    // Bytes whose sync failed are readable but not durable. The records are invalid until the sync succeeds,
    // so that a retry does not skip the write.
    std::vector<SegmentRecord> invalid_records(records.size());
    files_.write_records(segment_index, invalid_records);
  }
  const std::scoped_lock lock(write_mutex_);
  files_.require_space(run.back().get_range().end - offset);
  files_.write_data(offset, std::move(parts));
  if (is_hard_linked) files_.open_file(PayloadFile::kData)->sync_data();
  files_.write_records(segment_index, records);
}

bool FileStorage::has_fragment_data(const Fragment& fragment) {
  const RawSegments raw = read_segments(fragment.get_range());
  return raw.unreadable.ranges.empty() && std::ranges::equal(raw.data.get_view(), fragment.data.get_view());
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
  UnreadableBlocks unreadable =
      read_readable_blocks(*files_.open_file(PayloadFile::kData), range.begin, buffer.get_view());
  auto records =
      files_.read_records(range.begin / segment_bytes, count_segments(range.size(), segment_bytes));
  return {buffer.get_slice(0, range.size()), std::move(records), std::move(unreadable)};
}

std::uint64_t FileStorage::get_backup_index(std::uint64_t offset) const {
  const PayloadDescriptor& descriptor = get_descriptor();
  return offset / descriptor.segment_bytes +
         PayloadFiles::get_backup_distance(count_segments(descriptor.size_bytes, descriptor.segment_bytes));
}

PayloadStorage::RawSegments FileStorage::recover_segments(Range range) {
  RawSegments raw = read_segments(range);
  if (!has_parity()) return raw;
  try {
    if (restore_records(range, raw.records)) return raw;
    recompute_records(range);
    return read_segments(range);
  } catch (const Error& error) {
    spdlog::warn("the repaired records were not written back: {}", error.what());
    return raw;
  }
}

// Takes them from their backups. Returns whether all are then intact.
bool FileStorage::restore_records(Range range, std::vector<SegmentRecord>& records) {
  const std::uint64_t first_index = range.begin / get_descriptor().segment_bytes;
  std::vector<SegmentRecord> restored = files_.read_records(get_backup_index(range.begin), records.size());
  bool are_intact = true;
  for (std::size_t index = 0; index < restored.size(); ++index) {
    if (correct_segment_record(restored[index], first_index + index)) continue;
    restored[index] = records[index];
    are_intact &= correct_segment_record(restored[index], first_index + index);
  }
  if (std::exchange(records, restored) != restored) {
    spdlog::warn("event=records_repaired id={} offset={}", to_string(get_descriptor().id), range.begin);
    files_.write_records(first_index, records);
  }
  return are_intact;
}

std::optional<HashState> FileStorage::find_state(std::uint64_t offset) const {
  if (offset == 0) return kInitialHashState;
  const std::uint64_t index = offset / get_descriptor().segment_bytes - 1;
  SegmentRecord record = files_.read_records(index, 1).front();
  return correct_segment_record(record, index) ? std::optional(record.end_state) : std::nullopt;
}

// Hashes the data from the last known state on, for as long as the parity proves that it is intact.
void FileStorage::recompute_records(Range range) {
  const PayloadDescriptor& descriptor = get_descriptor();
  std::uint64_t offset = get_stripe(range.begin).begin;
  std::optional<HashState> state;
  while (!(state = find_state(offset))) offset = get_stripe(offset - 1).begin;
  for (; offset < range.end; offset = get_stripe(offset).end) {
    Fragment stripe{descriptor, offset, read_segments(get_stripe(offset)).data, *state};
    const StripeParity stored_parity(descriptor.size_bytes, descriptor.segment_bytes);
    read_parity(get_stripe_index(offset), stored_parity.get_bytes());
    if (as_text(stored_parity.get_bytes()) !=
        as_text(compute_stripe_parity(descriptor.size_bytes, stripe).get_bytes()))
      return;
    compute_states(stripe);
    state = stripe.end_state;

    std::vector<SegmentRecord> records = create_segment_records(stripe);
    const OpenFiles open_files = begin_writes();
    spdlog::warn("event=records_recomputed id={} offset={}", to_string(descriptor.id), offset);
    for (const std::uint64_t index : {offset / descriptor.segment_bytes, get_backup_index(offset)})
      files_.write_records(index, records);
  }
}

void FileStorage::repair_redundancy(const Fragment& stripe) {
  const PayloadDescriptor& descriptor = get_descriptor();
  OBT_CHECK(has_parity() && stripe.get_range() == get_stripe(stripe.offset));
  std::vector<SegmentRecord> records = create_segment_records(stripe);
  if (files_.read_records(get_backup_index(stripe.offset), records.size()) != records) {
    spdlog::warn("event=records_repaired id={} offset={}", to_string(descriptor.id), stripe.offset);
    files_.write_records(get_backup_index(stripe.offset), records);
  }

  const StripeParity expected = compute_stripe_parity(descriptor.size_bytes, stripe);
  const Buffer stored = Buffer::allocate_aligned(expected.get_bytes().size());
  const std::uint64_t parity_offset = get_stripe_index(stripe.offset) * stored.size();
  const auto file = files_.open_file(PayloadFile::kParity);
  if (!read_readable_blocks(*file, parity_offset, stored.get_view()).ranges.empty() ||
      as_text(stored.get_view()) != as_text(expected.get_bytes())) {
    spdlog::warn("event=parity_repaired id={} offset={}", to_string(descriptor.id), stripe.offset);
    file->write_at(parity_offset, expected.get_bytes());
  }
}

void FileStorage::read_parity(std::uint64_t stripe_index, MutableByteView symbols) {
  read_readable_blocks(*files_.open_file(PayloadFile::kParity), stripe_index * symbols.size(), symbols);
}

void FileStorage::overwrite_segment(std::uint64_t offset, ByteView segment) {
  files_.write_data(offset, {segment});
}

}  // namespace obt
