// A self-describing, self-verifying range of a transfer's payload.
#pragma once

#include "format/manifest/transfer_id.h"

namespace obt {

using Sha256Digest = std::array<std::uint8_t, 32>;
// SHA-256's intermediate state at a segment boundary, big-endian. At offset 0 it is the standard initial
// value, and at the end of the payload it is the digest.
using HashState = std::array<std::uint8_t, 32>;

inline constexpr std::uint32_t kMinimumSegmentBytes = 16 * kKibibyte;
inline constexpr std::uint32_t kMaximumSegmentBytes = 64 * kKibibyte;
inline constexpr std::uint64_t kMaximumFragmentBytes = 2 * kMebibyte;
inline constexpr std::uint64_t kMaximumPayloadBytes = 4096 * kGibibyte;

enum class Direction { kPush, kPull, kMaximum = kPull };

// Identifies the bytes and the segment size of a pull's payload, which can change under one transfer id.
// It is 0 for a push, and where it is unknown, as in the messages of release 0.3.0.
using PayloadTag = std::uint32_t;

constexpr bool are_tags_compatible(PayloadTag first, PayloadTag second) {
  return first == second || first == 0 || second == 0;
}

// What a node must know to take custody of a payload without its manifest.
struct PayloadDescriptor {
  TransferId id;
  NodeId orbital_node = kNoNode;  // The source of a push or the destination of a pull.
  Direction direction = Direction::kPush;
  std::uint64_t size_bytes = 0;     // An empty payload has no fragments.
  std::uint32_t segment_bytes = 0;  // A power of two from kMinimumSegmentBytes to kMaximumSegmentBytes.
  bool is_encrypted = false;  // Its bytes and states are those of PayloadCipher. The source stores plaintext.

  bool operator==(const PayloadDescriptor&) const = default;
  OBT_FIELDS(id, orbital_node, direction, size_bytes, segment_bytes, is_encrypted)
  OBT_VERSION_1_FIELDS(id, orbital_node, direction, size_bytes, segment_bytes)
};

struct Fragment {
  PayloadDescriptor descriptor;
  std::uint64_t offset = 0;  // A multiple of segment_bytes.
  Buffer data;               // Whole segments; the payload's last segment may be short.
  HashState begin_state{};
  HashState end_state{};
  // The states at the boundaries between its segments. If a sender omits them, verify_fragment() fills them.
  std::vector<HashState> inner_states;
  PayloadTag payload_tag = 0;  // Travels on links. The store does not keep it.
  // compute_segment_checksum() of each segment. An encrypted fragment needs them, because its states prove
  // nothing without the key. Any other has them only if it was read from a custody store.
  std::vector<std::uint32_t> checksums;

  Range get_range() const { return {offset, offset + data.size()}; }
  const HashState& get_state_at(std::uint64_t boundary) const;  // A segment boundary within get_range().
  std::size_t count_segments() const;
  Range get_segment_range(std::size_t index) const;  // In payload offsets, as is the next one's argument.
  MutableByteView get_bytes(Range range) const;
};

bool is_valid_descriptor(const PayloadDescriptor& descriptor);  // Checks size_bytes and segment_bytes.
// Whether `descriptor` is valid and `range` is one or more whole segments of its payload.
bool is_valid_fragment_range(const PayloadDescriptor& descriptor, Range range);
PayloadDescriptor describe_plaintext(PayloadDescriptor descriptor);
// data_crc is the CRC-32C of the segment at `offset`.
std::uint32_t compute_segment_checksum(std::uint64_t offset, const HashState& begin_state,
                                       const HashState& end_state, std::uint32_t data_crc);
std::vector<std::uint32_t> compute_segment_checksums(const Fragment& fragment);  // Requires inner_states.
// Shares the data. `range` is whole segments of the fragment, in payload offsets. Requires inner_states.
Fragment slice_fragment(const Fragment& fragment, Range range);

}  // namespace obt
