#include "format/content/payload/part_index_builder.h"

namespace obt {
namespace {

constexpr std::uint64_t kStateIntervalBytes = 16 * kKibibyte;
constexpr std::uint64_t kMaximumTarMembersPerPart = 8;
constexpr std::uint64_t kMaximumTwinBytes = 1 + UINT8_MAX + kMaximumBlockBytes;  // With its header.

// Keeps the states that divide the part most evenly, and the last one.
void select_states(std::uint64_t file_offset, IndexedPart& part) {
  const std::uint64_t end = part.states.back().offset;
  const std::uint64_t size_bytes = end - std::min(file_offset, end);
  std::vector<FileState> states;
  for (std::size_t remaining_count = kStatesPerPart; remaining_count-- > 0;) {
    const FileState& state = *std::ranges::lower_bound(
        part.states, end - size_bytes * remaining_count / kStatesPerPart, {}, &FileState::offset);
    if (states.empty() || states.back().offset != state.offset) states.push_back(state);
  }
  part.states = std::move(states);
}

}  // namespace

BlockHasher::BlockHasher(const Sha256Hasher& hasher, std::uint64_t offset)
    : hasher_(hasher), offset_(offset) {
  OBT_CHECK(offset % SHA256_CBLOCK == 0);
}

IndexedPart BlockHasher::hash_block(ByteView bytes) {
  IndexedPart block;
  const std::uint64_t last_state_offset = (offset_ + bytes.size()) / SHA256_CBLOCK * SHA256_CBLOCK;
  while (offset_ < last_state_offset) {
    const std::size_t count =
        std::min(kStateIntervalBytes - offset_ % kStateIntervalBytes, last_state_offset - offset_);
    hasher_.append_bytes(bytes.first(count));
    bytes = bytes.subspan(count);
    offset_ += count;
    block.states.push_back({offset_, hasher_.get_state()});
    tail_.clear();
  }
  if (tail_.empty()) last_state_ = {offset_, hasher_.get_state()};
  if (block.states.empty()) block.states.push_back(last_state_);
  hasher_.append_bytes(bytes);
  offset_ += bytes.size();
  tail_.insert(tail_.end(), bytes.begin(), bytes.end());
  block.tail = tail_;
  return block;
}

void PartIndexBuilder::scan_file_bytes(ByteView bytes) {
  const std::uint64_t begin = std::exchange(scanned_bytes_, scanned_bytes_ + bytes.size());
  while (walker_.get_header_range().begin + tar_header_.size() < scanned_bytes_) {
    const Range header = walker_.get_header_range();
    tar_header_.insert(tar_header_.end(), bytes.begin() + (header.begin + tar_header_.size() - begin),
                       bytes.begin() + (std::min(header.end, scanned_bytes_) - begin));
    if (tar_header_.size() < kTarBlockBytes) break;
    const Range member = walker_.parse_header(std::exchange(tar_header_, {}));
    if (member.size() >= part_bytes_ / kMaximumTarMembersPerPart) tar_members_.push_back(member);
  }
  if (std::exchange(part_bytes_, compute_part_bytes(scanned_bytes_)) == compute_part_bytes(scanned_bytes_))
    return;
  for (auto& [file_offset, part] : std::exchange(parts_, {})) append_part(file_offset, std::move(part));
  std::erase_if(tar_members_,
                [&](Range member) { return member.size() < part_bytes_ / kMaximumTarMembersPerPart; });
}

void PartIndexBuilder::add_block(const BlockHeader& header, Range payload_range, IndexedPart block) {
  block.payload_end = payload_range.end;
  if (uses_twin(header.method)) {
    block.twin_ranges.add_range({header.reference_offset,
                                 std::min(header.reference_offset + kMaximumTwinBytes, payload_range.begin)});
  }
  const std::uint64_t file_offset = block.get_file_end() - header.size_bytes;
  append_part(file_offset, std::move(block));
}

// Merges `part` into the last one if both begin between the same multiples of part_bytes_.
void PartIndexBuilder::append_part(std::uint64_t file_offset, IndexedPart part) {
  if (parts_.empty() || parts_.rbegin()->first / part_bytes_ != file_offset / part_bytes_) {
    if (!parts_.empty()) select_states(parts_.rbegin()->first, parts_.rbegin()->second);
    parts_.emplace(file_offset, std::move(part));
    return;
  }
  IndexedPart& last = parts_.rbegin()->second;
  last.payload_end = part.payload_end;
  last.twin_ranges |= part.twin_ranges;
  if (!last.twin_ranges.empty())
    last.twin_ranges.add_range({last.twin_ranges.front().begin, last.twin_ranges.back().end});
  last.states.insert(last.states.end(), part.states.begin(), part.states.end());
  last.tail = std::move(part.tail);
}

Bytes PartIndexBuilder::finish_index(const Sha256Digest& sha256) {
  if (parts_.empty() || scanned_bytes_ <= part_bytes_) return {};
  select_states(parts_.rbegin()->first, parts_.rbegin()->second);
  PartIndex index;
  for (auto& [file_offset, part] : parts_) index.parts.push_back(std::move(part));
  for (const Range member : tar_members_) index.tar_members.add_range(member);
  index.tar_members &= Range{0, scanned_bytes_};
  return encode_part_index(index, sha256);
}

}  // namespace obt
