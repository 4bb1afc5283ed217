// Turns a payload into its file. Blocks are found in order, and can then be decoded in any order.
//
// An invalid payload throws kInvalidArgument. A base that is missing, short or different throws kNotFound.
// Other errors of the readers pass through.
#pragma once

#include "format/content/payload/block_format.h"

namespace obt {

// One read of the base also covers gaps of this size between the ranges that blocks use.
inline constexpr std::uint64_t kMaximumBaseGapBytes = 4 * kKibibyte;

struct DecodingSources {
  std::uint64_t payload_bytes = 0;
  RangeReader read_payload;  // Called only for bytes before the block that is decoded.
  std::uint64_t base_bytes = 0;
  RangeReader read_base;
};

class BlockSplitter {
 public:
  explicit BlockSplitter(std::uint64_t verbatim_bytes) : verbatim_bytes_(verbatim_bytes) {}

  // Takes the next bytes of the payload. Returns the blocks that they complete.
  std::vector<EncodedBlock> append_bytes(ByteView bytes);

 private:
  ByteView append_header_bytes(ByteView bytes);

  const std::uint64_t verbatim_bytes_;
  std::uint64_t offset_ = 0;  // Of the current block.
  Bytes header_bytes_;
  std::optional<EncodedBlock> block_;  // Has its header, and lacks part of its body.
};

struct LocatedBlock {
  BlockHeader header;
  std::size_t header_bytes = 0;

  std::size_t get_encoded_bytes() const { return header_bytes + header.body_bytes; }
};

// The block at the start of `bytes`, or nullopt if they end within its header.
std::optional<LocatedBlock> locate_block(ByteView bytes);
// Fills `output` from the blocks at the start of `bytes`, which are at payload_offset. Returns the ranges of
// `output` that were decoded from the base.
IntervalSet decode_block_sequence(ByteView bytes, std::uint64_t payload_offset,
                                  const DecodingSources& sources, MutableByteView output);
// Returns one buffer for each block.
std::vector<Buffer> decode_blocks(std::span<const EncodedBlock> blocks, const DecodingSources& sources);
// For a block that has no twin and at most kMaximumBlockBytes.
Buffer decode_block_at(std::uint64_t payload_offset, const DecodingSources& sources);

// Decodes a whole payload, on the thread that reads the result. It does not check the file's size or hash.
ByteSource create_decoding_source(std::uint64_t verbatim_bytes, DecodingSources sources);

}  // namespace obt
