// The codec of Bundle Protocol version 7 (RFC 9171 section 4).
#pragma once

#include <optional>

#include "base/core/bytes.h"
#include "base/core/interval_set.h"

namespace obt {

// ipn:NODE.SERVICE. The default value is the null endpoint, dtn:none.
struct EndpointId {
  std::uint64_t node = 0;
  std::uint64_t service = 0;

  bool operator==(const EndpointId&) const = default;
};

enum class CrcType { kNone, kCrc16, kCrc32c };

inline constexpr std::uint64_t kBundleIsAdministrativeRecord = 0x02;
inline constexpr std::uint64_t kBundleMustNotBeFragmented = 0x04;
inline constexpr std::uint64_t kBlockDeletesBundleIfUnknown = 0x04;

struct FragmentPosition {
  std::uint64_t offset = 0;
  std::uint64_t total_bytes = 0;  // Of the application data unit.

  bool operator==(const FragmentPosition&) const = default;
};

struct PrimaryBlock {
  std::uint64_t flags = 0;  // Without the fragment flag, which follows `fragment`.
  CrcType crc_type = CrcType::kCrc16;
  EndpointId destination;
  EndpointId source;
  EndpointId report_to;
  std::uint64_t creation_ms = 0;
  std::uint64_t sequence_number = 0;
  std::uint64_t lifetime_ms = 0;
  std::optional<FragmentPosition> fragment;

  bool operator==(const PrimaryBlock&) const = default;
};

struct CanonicalBlock {
  std::uint64_t type = 0;
  std::uint64_t number = 0;
  std::uint64_t flags = 0;
  CrcType crc_type = CrcType::kCrc16;
  ByteView data;  // Not owned.
};

struct Bundle {
  PrimaryBlock primary;
  std::vector<CanonicalBlock> extensions;
  CrcType payload_crc_type = CrcType::kCrc32c;
  Buffer payload;
};

// An encoded bundle is head + payload + tail, so that the payload is not copied.
struct EncodedBundle {
  Bytes head;
  Buffer payload;
  Bytes tail;

  std::size_t size() const { return head.size() + payload.size() + tail.size(); }
  void copy_bytes(std::size_t offset, MutableByteView destination) const;  // Fills `destination`.
  Buffer to_buffer() const;
};

// The start of an encoded bundle, with gaps. `bytes` may end before the bundle does, or after it.
struct PartialBundle {
  Buffer bytes;
  IntervalSet received_ranges;  // The first begins at 0.
};

// The blocks before a payload, and the payload's position in the encoded bundle.
struct BundleHead {
  Bundle bundle;  // Its payload is empty.
  Range payload_range;
};

EncodedBundle encode_bundle(const Bundle& bundle);
// Both check every CRC, share the memory of `bytes`, and throw kMalformedData.
Bundle decode_bundle(const Buffer& bytes);
std::vector<Buffer> split_bundles(const Buffer& bytes);  // `bytes` is a concatenation of whole bundles.
BundleHead decode_bundle_head(ByteView prefix);  // `prefix` need not include the payload. Throws likewise.

}  // namespace obt
