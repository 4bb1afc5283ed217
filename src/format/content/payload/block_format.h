// The blocks of an encoded payload. See docs/payload-format.md.
#pragma once

#include "base/wire/serialization.h"

namespace obt {

inline constexpr std::size_t kMaximumFloatBlockElements = 512 * kKibibyte;
inline constexpr std::size_t kMaximumBlockBytes = 4 * kMaximumFloatBlockElements;
inline constexpr std::size_t kMaximumBzip3BlockBytes = 32 * kMebibyte;

// A block's twin is an earlier block of its file that holds the same tensor, possibly in another precision.
enum class BlockMethod {
  kRaw,
  kZstd,
  kBzip3,
  kFloats,
  kBaseCopy,
  kBaseDifference,
  kTwinCopy,
  kWeightsFromTwin,
  kMasterFromTwin,
  kUnwrapped,
  kMaximum = kUnwrapped
};

constexpr bool uses_base(BlockMethod method) {
  return method == BlockMethod::kBaseCopy || method == BlockMethod::kBaseDifference;
}
constexpr bool uses_twin(BlockMethod method) {
  return method >= BlockMethod::kTwinCopy && method <= BlockMethod::kMasterFromTwin;
}

struct BlockHeader {
  BlockMethod method = BlockMethod::kRaw;
  std::uint32_t size_bytes = 0;  // Decoded.
  std::uint32_t crc = 0;         // Of the decoded bytes.
  std::uint32_t body_bytes = 0;
  std::uint64_t reference_offset = 0;  // Of size_bytes in the base file, or of the twin in the payload.
  std::uint32_t base_crc = 0;

  OBT_FIELDS(method, size_bytes, crc, body_bytes, reference_offset, base_crc)
};

struct EncodedBlock {
  BlockHeader header;
  Bytes body;
};

// Its first byte is the number of further bytes.
Bytes encode_block_header(const BlockHeader& header);
// Takes the further bytes. Throws kMalformedData, also for sizes beyond the limits.
BlockHeader decode_block_header(ByteView bytes);

// Fills the view from the offset, or throws. It is thread-safe.
using RangeReader = std::function<void(std::uint64_t offset, MutableByteView bytes)>;

}  // namespace obt
