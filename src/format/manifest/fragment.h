// A self-describing, self-verifying range of a transfer's payload.
#pragma once

#include "format/manifest/transfer_id.h"

namespace obt {

using Sha256Digest = std::array<std::uint8_t, 32>;
// SHA-256's intermediate state at a segment boundary, big-endian. At offset 0 it is the standard initial
// value, and at the end of the payload it is the digest.
using ChainState = std::array<std::uint8_t, 32>;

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

  bool operator==(const PayloadDescriptor&) const = default;
  OBT_FIELDS(id, orbital_node, direction, size_bytes, segment_bytes)
};

struct Fragment {
  PayloadDescriptor descriptor;
  std::uint64_t offset = 0;  // A multiple of segment_bytes.
  Buffer data;               // Whole segments; the payload's last segment may be short.
  ChainState begin_state{};
  ChainState end_state{};
  // The states at the boundaries between its segments. If a sender omits them, verify_fragment() fills them.
  std::vector<ChainState> inner_states;
  PayloadTag payload_tag = 0;  // Travels on links. The store does not keep it.

  Range get_range() const { return {offset, offset + data.size()}; }
  const ChainState& get_state_at(std::uint64_t boundary) const;  // A segment boundary within get_range().
};

bool is_valid_descriptor(const PayloadDescriptor& descriptor);  // Checks size_bytes and segment_bytes.
// Whether `descriptor` is valid and `range` is one or more whole segments of its payload.
bool is_valid_fragment_range(const PayloadDescriptor& descriptor, Range range);
// Shares the data. `range` is whole segments of the fragment, in payload offsets. Requires inner_states.
Fragment slice_fragment(const Fragment& fragment, Range range);

}  // namespace obt
