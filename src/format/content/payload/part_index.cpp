#include "format/content/payload/part_index.h"

#include <bit>
#include <boost/endian/conversion.hpp>

#include "base/core/rounding.h"
#include "format/manifest/sha256_lanes.h"

namespace obt {
namespace {

constexpr std::uint64_t kSmallestPartBytes = 8 * kMebibyte;
constexpr std::uint64_t kPartCountLimit = 10'000;
constexpr std::uint64_t kMaximumIndexBytesPerPart = 896;  // With its tar members, and a share of the footer.
constexpr std::size_t kIndexFooterBytes = sizeof(std::uint32_t) + sizeof(Sha256Digest);

bool is_index_consistent(const PartIndex& index, const Content& content) {
  const std::uint64_t part_bytes = compute_part_bytes(content.size_bytes);
  std::uint64_t file_offset = content.verbatim_bytes / part_bytes * part_bytes;
  std::uint64_t payload_offset = file_offset;
  for (const IndexedPart& part : index.parts) {
    const auto is_valid_state = [&](const FileState& state) {
      return state.offset % SHA256_CBLOCK == 0 && state.offset <= content.size_bytes &&
             state.offset + SHA256_CBLOCK > file_offset;
    };
    if (part.states.empty() || !std::ranges::all_of(part.states, is_valid_state) ||
        !std::ranges::is_sorted(part.states, {}, &FileState::offset) || part.tail.size() >= SHA256_CBLOCK)
      return false;
    const std::uint64_t nominal_end = (file_offset / part_bytes + 1) * part_bytes;
    if (part.get_file_end() <= file_offset ||
        part.get_file_end() < std::min(nominal_end, content.size_bytes) ||
        part.get_file_end() >= nominal_end + kMaximumBzip3BlockBytes || part.payload_end <= payload_offset ||
        part.payload_end > content.payload_bytes ||
        !(part.twin_ranges - IntervalSet(Range{0, part.payload_end})).empty())
      return false;
    file_offset = part.get_file_end();
    payload_offset = part.payload_end;
  }
  return !index.parts.empty() && file_offset == content.size_bytes &&
         index.parts.back().restore_hasher().get_digest() == content.sha256;
}

}  // namespace

std::uint64_t compute_part_bytes(std::uint64_t file_bytes) {
  return std::bit_ceil(file_bytes / (kSmallestPartBytes * kPartCountLimit) + 1) * kSmallestPartBytes;
}

Sha256Hasher IndexedPart::restore_hasher() const {
  Sha256Hasher hasher(states.back().state, states.back().offset);
  hasher.append_bytes(tail);
  return hasher;
}

// The index is the body of a raw block that lacks its last byte, so a sequential decoder yields nothing.
Bytes encode_part_index(const PartIndex& index, const Sha256Digest& sha256) {
  Bytes body = encode_value(index);
  const std::size_t index_bytes = body.size();
  body.resize(index_bytes + kIndexFooterBytes);
  boost::endian::store_big_u32(&body[index_bytes], index_bytes);
  std::ranges::copy(sha256, body.end() - sha256.size());
  const std::uint32_t block_bytes = body.size() + 1;
  Bytes bytes = encode_block_header({BlockMethod::kRaw, block_bytes, 0, block_bytes});
  bytes.insert(bytes.end(), body.begin(), body.end());
  return bytes;
}

Range locate_part_index(const Content& content) {
  const std::uint64_t part_count =
      divide_rounding_up(content.size_bytes, compute_part_bytes(content.size_bytes));
  if (content.compression != Compression::kBlocks || part_count < 2) return {};
  const std::uint64_t begin =
      content.payload_bytes - std::min(content.payload_bytes, part_count * kMaximumIndexBytesPerPart);
  return {begin - begin % kMaximumSegmentBytes, content.payload_bytes};
}

// No file contains its own SHA-256, so a payload without an index never ends with it.
std::optional<PartIndex> decode_part_index(ByteView bytes, const Content& content) {
  if (bytes.size() < kIndexFooterBytes ||
      !std::ranges::equal(bytes.last(content.sha256.size()), content.sha256))
    return std::nullopt;
  const std::size_t index_bytes = boost::endian::load_big_u32(bytes.last(kIndexFooterBytes).data());
  bytes = bytes.first(bytes.size() - kIndexFooterBytes);
  try {
    auto index = decode_value<PartIndex>(bytes.last(std::min(index_bytes, bytes.size())));
    if (is_index_consistent(index, content)) return index;
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalidArgument, "invalid payload: cannot decode its index: {}", error.what());
  }
  throw Error(ErrorCode::kInvalidArgument, "invalid payload: its index contradicts size_bytes={} sha256={}",
              content.size_bytes, format_hex(content.sha256));
}

bool verify_part_states(const FileState& begin, ByteView bytes, const IndexedPart& part) {
  if (begin.offset + bytes.size() != part.get_file_end() ||
      !std::ranges::equal(bytes.last(part.tail.size()), part.tail))
    return false;
  struct Slice {
    std::uint64_t size_bytes = 0;
    FileState begin;
    HashState end_state;
  };
  std::vector<Slice> slices;
  FileState previous = begin;
  for (const FileState& end : part.states) {
    slices.push_back({end.offset - previous.offset, previous, end.state});
    previous = end;
  }
  // The slices advance in lockstep, and the shortest leaves first.
  std::ranges::sort(slices, std::greater(), &Slice::size_bytes);
  std::vector<HashStep> steps;
  steps.reserve(slices.size());
  for (const Slice& slice : slices)
    steps.push_back({bytes.data() + (slice.begin.offset - begin.offset), slice.begin.state});
  for (std::uint64_t hashed_bytes = 0; !steps.empty(); steps.pop_back()) {
    const Slice& shortest = slices[steps.size() - 1];
    const std::uint64_t step_bytes = shortest.size_bytes - std::exchange(hashed_bytes, shortest.size_bytes);
    advance_hash_states(steps, step_bytes);
    for (HashStep& step : steps) step.data += step_bytes;
    if (steps.back().state != shortest.end_state) return false;
  }
  return true;
}

}  // namespace obt
