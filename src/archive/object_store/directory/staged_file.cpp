#include "archive/object_store/directory/staged_file.h"

#include "base/core/rounding.h"
#include "format/content/tar_packer.h"

namespace obt {
namespace {

constexpr std::uint64_t kMinimumPreallocatedFileBytes = 32 * kMebibyte;
// Allocating a whole file would take the space of one that awaits its next contact.
constexpr std::uint64_t kPreallocationBytes = 256 * kMebibyte;
// A write beyond this offset is read back at once, and the others after the last write.
constexpr std::uint64_t kDeferredReadBackBytes = 32 * kMebibyte;

}  // namespace

void StagedFile::add_members(const IntervalSet& members) {
  const std::scoped_lock lock(mutex_);
  for (const Range member : members) add_member(member);
}

void StagedFile::add_member(Range range, WriteChecksums checksums) {
  if (!is_tar_ || range.begin == 0 || range.size() < kMinimumDirectFileBytes) return;
  const auto next = members_.lower_bound(range.end);
  if (next != members_.begin() && std::prev(next)->first + std::prev(next)->second.size_bytes > range.begin)
    return;
  if (members_.empty()) file_system_.create_directory(get_member_directory(path_));
  const Path path = get_member_directory(path_) / std::to_string(range.begin);
  members_[range.begin] = {range.size(),
                           std::make_unique<CheckedFile>(file_system_, path, std::move(checksums))};
}

// CheckedFile compares timestamps, which cannot show a foreign write that overlaps with one of its own.
void StagedFile::watch_files() {
  if (!ForeignWriteWatch::is_shared_with_other_processes(file_system_)) return;
  if (!foreign_write_count_) foreign_write_count_ = ForeignWriteWatch::count_foreign_writes();
  for (const Path& path : {path_, get_member_directory(path_)}) {
    if (!watches_.contains(path) && (path == path_ || !members_.empty()) && file_system_.get_status(path))
      watches_[path] = ForeignWriteWatch::open_watch(path);
  }
}

// Reads the next headers that are in `bytes`, or that are written already.
void StagedFile::read_headers(Range range, ByteView bytes) {
  while (true) {
    const Range header_range = walker_.get_header_range();
    const Range overlap = IntervalSet(range).find_first_overlap(header_range);
    std::array<std::uint8_t, kTarBlockBytes> header{};
    if (overlap != header_range) {
      if (!(file_->find_written_ranges(header_range) | overlap).contains_range(header_range)) return;
      read_uncached(file_system_, path_, header_range.begin, header);
    }
    if (!overlap.empty())
      std::copy_n(&bytes[overlap.begin - range.begin], overlap.size(),
                  &header[overlap.begin - header_range.begin]);
    add_member(walker_.parse_header(header));
  }
}

// file_range is the part of the archive that the extent's file holds, or empty if that file has holes.
StagedFile::Extent StagedFile::create_extent(Range range, CheckedFile& file, Range file_range) {
  if (file_range.size() < kMinimumPreallocatedFileBytes) return {range, &file, file_range.begin};
  if (preallocated_ranges_.contains_range(range)) return {range, &file, file_range.begin, Range()};
  const Range window{std::max(range.begin - range.begin % kPreallocationBytes, file_range.begin),
                     std::min(round_up_to_multiple(range.end, kPreallocationBytes), file_range.end)};
  preallocated_ranges_.add_range(window);
  return {range, &file, file_range.begin,
          Range{window.begin - file_range.begin, window.end - file_range.begin}};
}

std::vector<StagedFile::Extent> StagedFile::assign_extents(Range range, ByteView bytes) {
  const std::scoped_lock lock(mutex_);
  if (is_tar_) read_headers(range, bytes);
  std::vector<Extent> extents;
  IntervalSet other_ranges = range;
  for (auto member = std::reverse_iterator(members_.lower_bound(range.end)); member != members_.rend();
       ++member) {
    const Range overlap{std::max(range.begin, member->first),
                        std::min(range.end, member->first + member->second.size_bytes)};
    if (overlap.empty()) break;
    extents.push_back(create_extent(overlap, *member->second.file,
                                    {member->first, member->first + member->second.size_bytes}));
    other_ranges.remove_range(overlap);
  }
  for (const Range other_range : other_ranges)
    extents.push_back(create_extent(other_range, *file_, {0, is_tar_ ? 0 : final_size_bytes_}));
  if (range.end > kDeferredReadBackBytes) {
    // Parts are written in any order, so this write may be the one that creates the file.
    if (!other_ranges.empty() && !watches_.contains(path_))
      file_system_.open_file(path_, OpenMode::kCreateIfMissing, CacheMode::kBuffered);
    watch_files();
  }
  return extents;
}

void StagedFile::write_at(std::uint64_t offset, ByteView bytes) {
  for (const auto& [range, file, member_offset, preallocated_range] :
       assign_extents({offset, offset + bytes.size()}, bytes)) {
    file->write_at(range.begin - member_offset, bytes.subspan(range.begin - offset, range.size()),
                   preallocated_range, /*reads_back=*/range.end > kDeferredReadBackBytes);
  }
}

Bytes StagedFile::save_state() {
  std::unique_lock lock(mutex_);
  std::vector<Path> files;
  State state{file_->save_checksums(files)};
  for (const auto& [offset, member] : members_)
    state.members[offset] = {member.size_bytes, member.file->save_checksums(files)};
  std::vector directories{path_.parent_path()};
  if (!members_.empty()) directories.push_back(get_member_directory(path_));
  lock.unlock();
  file_system_.sync_paths(files, directories);
  return encode_value(state);
}

std::vector<BlockingJob> StagedFile::restore_state(ByteView bytes) {
  auto state = decode_value<State>(bytes);
  file_ = std::make_unique<CheckedFile>(file_system_, path_, std::move(state.checksums));
  for (auto& [offset, member] : state.members)
    add_member({offset, offset + member.size_bytes}, std::move(member.checksums));
  watch_files();
  std::vector<BlockingJob> jobs = file_->take_read_back_jobs();
  for (const auto& [offset, member] : members_)
    std::ranges::move(member.file->take_read_back_jobs(), std::back_inserter(jobs));
  return jobs;
}

std::vector<BlockingJob> StagedFile::begin_unpacking(const Path& destination) {
  const auto move_members = [this] {
    for (const auto& [offset, member] : members_) member.file->set_path(extracted_members_.at(offset).path);
  };
  std::erase_if(members_, [](const auto& item) { return item.second.file->get_checksums().writes.empty(); });
  for (const auto& [offset, member] : members_) {
    const Range range{0, member.size_bytes};
    extracted_members_.emplace(offset, ExtractedMember{member.file->get_path(), range.size(),
                                                       range - member.file->find_written_ranges(range)});
  }
  try {
    std::vector<BlockingJob> jobs =
        obt::begin_unpacking(file_system_, path_, destination, &extracted_members_, &tree_);
    move_members();
    return jobs;
  } catch (const Error& error) {
    move_members();
    if (error.get_code() != ErrorCode::kInvalidArgument || members_.empty()) throw;
  }
  // A range was mistaken for a member, so its hole may hide headers.
  fill_holes();
  file_system_.remove_path(destination);
  return obt::begin_unpacking(file_system_, path_, destination, /*extracted_members=*/nullptr, &tree_);
}

void StagedFile::fill_holes() {
  WriteChecksums checksums = file_->get_checksums();
  BulkWriter writer(file_system_, path_);
  for (const auto& [member_offset, member] : std::exchange(members_, {})) {
    for (const auto& [offset, write] : member.file->get_checksums().writes) {
      checksums.writes[member_offset + offset] = write;
      write.read_back(file_system_, member.file->get_path(), offset,
                      [&writer, tar_offset = member_offset + offset](ByteView chunk) mutable {
                        writer.write_at(std::exchange(tar_offset, tar_offset + chunk.size()), chunk);
                      });
    }
  }
  writer.sync_data();
  file_ = std::make_unique<CheckedFile>(file_system_, path_, std::move(checksums));
}

void StagedFile::check_size() const {
  check_file_size(file_system_, path_, file_->get_checksums().get_end_offset());
}

std::vector<BlockingJob> StagedFile::create_read_back_jobs() {
  check_size();
  const bool has_unwatched_file =
      std::ranges::any_of(watches_, [](const auto& item) { return !item.second; });
  if (has_unwatched_file ||
      (foreign_write_count_ && *foreign_write_count_ != ForeignWriteWatch::count_foreign_writes())) {
    file_->repeat_read_backs();
    for (const auto& [offset, member] : members_) member.file->repeat_read_backs();
  }
  std::vector<BlockingJob> jobs = file_->take_read_back_jobs();
  for (const auto& [offset, member] : members_) {
    const Path& path = member.file->get_path();
    // Another job still writes to an incomplete member, and syncs it. check_tree() reads it back.
    if (!extracted_members_.at(offset).missing_ranges.empty()) continue;
    modification_stamps_[path] = check_file_size(file_system_, path, member.size_bytes).modification_stamp;
    jobs.emplace_back(
        [this, path] { file_system_.open_file(path, OpenMode::kRead, CacheMode::kBuffered)->sync_data(); });
    std::ranges::move(member.file->take_read_back_jobs(), std::back_inserter(jobs));
  }
  return jobs;
}

void StagedFile::check_tree(const Path& destination, std::span<const TarEntry> entries) const {
  if (!has_equal_members(tree_.members, entries))
    throw Error(ErrorCode::kUnavailable, "{} was modified: its members differ", destination.string());
  const auto read_back = [this](const Path& path, const WriteChecksums& checksums) {
    for (const BlockingJob& job : checksums.create_read_back_jobs(file_system_, path)) job();
  };
  for (const auto& [name, checksums] : tree_.checksums) read_back(destination / name, checksums);
  for (const auto& [offset, member] : members_) {
    const Path& path = member.file->get_path();
    const auto stamp = modification_stamps_.find(path);
    if (stamp == modification_stamps_.end()) {
      read_back(path, member.file->get_checksums());
    } else if (stamp->second != check_file_size(file_system_, path, member.size_bytes).modification_stamp) {
      throw Error(ErrorCode::kUnavailable, "{} was modified during its verification", path.string());
    }
  }
}

}  // namespace obt
