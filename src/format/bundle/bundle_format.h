// The constants and block CRCs that the bundle encoder and decoder share.
#pragma once

#include <boost/crc.hpp>

#include "format/bundle/bundle.h"

namespace obt {

inline constexpr std::uint64_t kBundleProtocolVersion = 7;
inline constexpr std::uint64_t kBundleIsFragment = 0x01;
inline constexpr std::uint64_t kPayloadBlockType = 1;
inline constexpr std::uint64_t kPayloadBlockNumber = 1;
inline constexpr std::uint64_t kDtnScheme = 1;
inline constexpr std::uint64_t kIpnScheme = 2;

constexpr std::size_t get_crc_size(CrcType type) { return 2 * static_cast<std::size_t>(type); }

constexpr std::size_t count_primary_items(const PrimaryBlock& block) {
  return 8 + (block.fragment ? 2 : 0) + (block.crc_type == CrcType::kNone ? 0 : 1);
}

constexpr std::size_t count_canonical_items(CrcType type) { return type == CrcType::kNone ? 5 : 6; }

// `parts` are the bytes of a block up to its CRC value, which counts as zeros (section 4.2.1).
inline std::uint32_t compute_block_crc(CrcType type, std::initializer_list<ByteView> parts) {
  constexpr std::uint8_t kZeros[4] = {};
  if (type == CrcType::kCrc16) {
    boost::crc_optimal<16, 0x1021, 0xffff, 0xffff, true, true> x25;
    for (const ByteView part : parts) x25.process_bytes(part.data(), part.size());
    x25.process_bytes(kZeros, get_crc_size(type));
    return x25.checksum();
  }
  std::uint32_t crc = 0;
  for (const ByteView part : parts) crc = compute_crc32c(part, crc);
  return compute_crc32c(kZeros, crc);
}

}  // namespace obt
