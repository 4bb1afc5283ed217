// What the encoder records about the blocks of a file, so that a later file can use it as its base.
#pragma once

#include "format/content/payload/block_format.h"

namespace obt {

// The signs of the 128 elements from one of locally maximal magnitude. Training changes few of them, so an
// anchor identifies a tensor that has no name.
struct Anchor {
  std::uint32_t offset = 0;  // Within the block.
  std::uint64_t first_signs = 0;
  std::uint64_t last_signs = 0;

  OBT_FIELDS(offset, first_signs, last_signs)
};

struct IndexedBlock {
  std::uint64_t key = 0;
  std::uint64_t offset = 0;
  std::uint32_t size_bytes = 0;
  std::uint32_t crc = 0;
  std::uint64_t payload_offset = 0;
  std::vector<Anchor> anchors;  // Only for floats that no container describes.

  OBT_FIELDS(key, offset, size_bytes, crc, payload_offset, anchors)
};

// An earlier version of the file. A block that cannot be read, or fails its CRC, is not used.
struct EncodingBase {
  std::vector<IndexedBlock> index;  // In file order.
  RangeReader read_range;           // Each read begins at a block, and ends within it.
  bool has_cheap_partial_reads = false;
};

// Returns an empty buffer if the block cannot be read, or fails its CRC.
inline Buffer read_if_intact(const RangeReader& read_range, const IndexedBlock& entry) {
  const Buffer buffer = Buffer::allocate_aligned(entry.size_bytes);
  try {
    read_range(entry.offset, buffer.get_view());
  } catch (const Error&) {
    return {};
  }
  return compute_crc32c(buffer.get_view()) == entry.crc ? buffer : Buffer();
}

}  // namespace obt
