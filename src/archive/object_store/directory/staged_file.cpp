#include "archive/object_store/directory/staged_file.h"

#include "base/core/rounding.h"
#include "format/content/tar_packer.h"

namespace obt {
namespace {

constexpr std::uint64_t kMinimumPreallocatedFileBytes = 32 * kMebibyte;
// Allocating a whole file would take the space of one that awaits its next contact.
constexpr std::uint64_t kPreallocationBytes = 256 * kMebibyte;

}  // namespace

Path StagedFile::get_path(std::uint64_t member_offset) const {
  if (const auto member = extracted_members_.find(member_offset); member != extracted_members_.end())
    return member->second.path;
  return member_offset == 0 ? path_ : get_member_directory(path_) / std::to_string(member_offset);
}

void StagedFile::add_members(const IntervalSet& members) {
  const std::scoped_lock lock(mutex_);
  for (const Range member : members) add_member(member);
}

void StagedFile::add_member(Range range) {
  if (!is_tar_ || range.begin == 0 || range.size() < kMinimumDirectFileBytes) return;
  const auto next = state_.members.lower_bound(range.end);
  if (next != state_.members.begin() &&
      std::prev(next)->first + std::prev(next)->second.size_bytes > range.begin)
    return;
  if (state_.members.empty()) file_system_.create_directory(get_member_directory(path_));
  state_.members[range.begin].size_bytes = range.size();
}

// Reads the next headers that are in `bytes`, or that are written already.
void StagedFile::read_headers(Range range, ByteView bytes) {
  while (true) {
    const Range header_range = walker_.get_header_range();
    const Range overlap = IntervalSet(range).find_first_overlap(header_range);
    std::array<std::uint8_t, kTarBlockBytes> header{};
    if (overlap != header_range) {
      if (!(state_.checksums.find_written_ranges(header_range) | overlap).contains_range(header_range))
        return;
      read_uncached(file_system_, path_, header_range.begin, header);
    }
    if (!overlap.empty())
      std::copy_n(&bytes[overlap.begin - range.begin], overlap.size(),
                  &header[overlap.begin - header_range.begin]);
    add_member(walker_.parse_header(header));
  }
}

// file_range is the part of the archive that the extent's file holds, or empty if that file has holes.
StagedFile::Extent StagedFile::create_extent(Range range, Range file_range) {
  if (file_range.size() < kMinimumPreallocatedFileBytes || preallocated_ranges_.contains_range(range))
    return {range, file_range.begin};
  const Range window{std::max(range.begin - range.begin % kPreallocationBytes, file_range.begin),
                     std::min(round_up_to_multiple(range.end, kPreallocationBytes), file_range.end)};
  preallocated_ranges_.add_range(window);
  return {range, file_range.begin, {window.begin - file_range.begin, window.end - file_range.begin}};
}

std::vector<StagedFile::Extent> StagedFile::assign_extents(Range range, ByteView bytes) {
  const std::scoped_lock lock(mutex_);
  if (is_tar_) read_headers(range, bytes);
  std::vector<Extent> extents;
  IntervalSet other_ranges = range;
  for (auto member = std::reverse_iterator(state_.members.lower_bound(range.end));
       member != state_.members.rend(); ++member) {
    const Range overlap{std::max(range.begin, member->first),
                        std::min(range.end, member->first + member->second.size_bytes)};
    if (overlap.empty()) break;
    extents.push_back(create_extent(overlap, {member->first, member->first + member->second.size_bytes}));
    other_ranges.remove_range(overlap);
  }
  for (const Range other_range : other_ranges)
    extents.push_back(create_extent(other_range, {0, is_tar_ ? 0 : final_size_bytes_}));
  return extents;
}

void StagedFile::write_at(std::uint64_t offset, ByteView bytes) {
  for (const auto& [range, member_offset, preallocated_range] :
       assign_extents({offset, offset + bytes.size()}, bytes)) {
    const ByteView extent = bytes.subspan(range.begin - offset, range.size());
    const WriteChecksums::Write write{extent.size(), compute_crc32c(extent)};
    BulkWriter writer(file_system_, get_path(member_offset));
    if (!preallocated_range.empty()) writer.preallocate_range(preallocated_range);
    writer.write_at(range.begin - member_offset, extent);
    const std::scoped_lock lock(mutex_);
    (member_offset == 0 ? state_.checksums : state_.members.at(member_offset).checksums)
        .writes[range.begin - member_offset] = write;
    unsynced_paths_.insert(get_path(member_offset));
  }
}

Bytes StagedFile::save_state() {
  std::unique_lock lock(mutex_);
  Bytes state = encode_value(state_);
  const std::vector<Path> files(unsynced_paths_.begin(), unsynced_paths_.end());
  unsynced_paths_.clear();
  std::vector directories{path_.parent_path()};
  if (!state_.members.empty()) directories.push_back(get_member_directory(path_));
  lock.unlock();
  file_system_.sync_paths(files, directories);
  return state;
}

void StagedFile::restore_state(ByteView state) { state_ = decode_value<State>(state); }

std::size_t StagedFile::count_writes() const {
  std::size_t write_count = state_.checksums.writes.size();
  for (const auto& [offset, member] : state_.members) write_count += member.checksums.writes.size();
  return write_count;
}

std::vector<BlockingJob> StagedFile::begin_unpacking(const Path& destination) {
  std::erase_if(state_.members, [](const auto& item) { return item.second.checksums.writes.empty(); });
  for (const auto& [offset, member] : state_.members) {
    const Range range{0, member.size_bytes};
    extracted_members_.emplace(offset, ExtractedMember{get_path(offset), range.size(),
                                                       range - member.checksums.find_written_ranges(range)});
  }
  try {
    return obt::begin_unpacking(file_system_, path_, destination, &extracted_members_, &tree_);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidArgument || state_.members.empty()) throw;
  }
  // A range was mistaken for a member, so its hole may hide headers.
  fill_holes();
  file_system_.remove_path(destination);
  return obt::begin_unpacking(file_system_, path_, destination, /*extracted_members=*/nullptr, &tree_);
}

void StagedFile::fill_holes() {
  if (state_.members.empty()) return;
  BulkWriter writer(file_system_, path_);
  for (const auto& [member_offset, member] : std::exchange(state_.members, {})) {
    for (const auto& [offset, write] : member.checksums.writes) {
      state_.checksums.writes[member_offset + offset] = write;
      write.read_back(file_system_, get_path(member_offset), offset,
                      [&writer, tar_offset = member_offset + offset](ByteView chunk) mutable {
                        writer.write_at(std::exchange(tar_offset, tar_offset + chunk.size()), chunk);
                      });
    }
  }
  writer.sync_data();
}

void StagedFile::check_size() const {
  check_file_size(file_system_, path_, state_.checksums.get_end_offset());
}

std::vector<BlockingJob> StagedFile::create_read_back_jobs() {
  check_size();
  std::vector<BlockingJob> jobs = state_.checksums.create_read_back_jobs(file_system_, path_);
  for (const auto& [offset, member] : state_.members) {
    const Path path = get_path(offset);
    // Another job still writes to an incomplete member, and syncs it. check_tree() reads it back.
    if (!extracted_members_.at(offset).missing_ranges.empty()) continue;
    modification_stamps_[path] = check_file_size(file_system_, path, member.size_bytes).modification_stamp;
    jobs.emplace_back(
        [this, path] { file_system_.open_file(path, OpenMode::kRead, CacheMode::kBuffered)->sync_data(); });
    std::ranges::move(member.checksums.create_read_back_jobs(file_system_, path), std::back_inserter(jobs));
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
  for (const auto& [offset, member] : state_.members) {
    const Path path = get_path(offset);
    const auto stamp = modification_stamps_.find(path);
    if (stamp == modification_stamps_.end()) {
      read_back(path, member.checksums);
    } else if (stamp->second != check_file_size(file_system_, path, member.size_bytes).modification_stamp) {
      throw Error(ErrorCode::kUnavailable, "{} was modified during its verification", path.string());
    }
  }
}

}  // namespace obt
