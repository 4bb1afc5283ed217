// Where a decoder puts a block, tile by tile: into memory, or into a comparison with the expected bytes. A
// compared tile never leaves the L1 cache.
#pragma once

#include "format/content/floats/outlier_list.h"

namespace obt {

inline constexpr std::size_t kTileElementCount = 2048;
inline constexpr std::size_t kMaximumTileBytes = 4 * kTileElementCount;

class DecodingOutput {
 public:
  static DecodingOutput store_in(MutableByteView destination) { return {destination, destination.data()}; }
  static DecodingOutput compare_with(ByteView expected) { return {expected, nullptr}; }

  ByteView get_block() const { return bytes_; }  // The destination, or the expected bytes.
  // Returns the memory for the next size_bytes, which is at most kMaximumTileBytes.
  MutableByteView begin_tile(std::size_t size_bytes);
  // Applies the tile's outliers. Throws kMalformedData if it then differs from the expected bytes.
  void end_tile(OutlierList& outliers);
  void append_bytes(ByteView bytes);
  // The CRC-32C of the compared bytes. It is computed from both sides, so that a transient fault of the CPU
  // cannot produce a block that no decoder accepts.
  std::uint32_t get_compared_crc() const;

 private:
  DecodingOutput(ByteView bytes, std::uint8_t* destination) : bytes_(bytes), destination_(destination) {}
  void compare_bytes(ByteView decoded);

  const ByteView bytes_;
  std::uint8_t* const destination_;  // Null in a comparison.
  std::size_t offset_ = 0;
  MutableByteView tile_;
  std::uint32_t decoded_crc_ = 0;
  std::uint32_t expected_crc_ = 0;
  alignas(64) std::array<std::uint8_t, kMaximumTileBytes> scratch_;
};

}  // namespace obt
