// How much of an orbital node's pulls a station fetches ahead, and how soon the node needs them. No I/O.
#pragma once

#include "format/plan/contact_plan.h"

namespace obt {

struct PrefetchHorizon {
  std::uint64_t volume_bytes = 0;
  Duration time_to_contact{};
  BitRate uplink;
  std::optional<Duration> review_delay;  // Another station's pass comes first, and ends after this long.
};

// contact_age is absent unless the node is in contact with `station`.
PrefetchHorizon compute_prefetch_horizon(const ContactPlan& plan, NodeId orbital_node, NodeId station,
                                         WallTime now, std::optional<Duration> contact_age);

// The binary logarithm of the time until the node needs the byte that follows preceding_bytes.
std::uint64_t classify_lead_time(const PrefetchHorizon& horizon, std::uint64_t preceding_bytes);

inline constexpr Duration kLeadTimeUnit = 250ms;
inline constexpr std::uint64_t kStarvedLeadClass = 3;  // Less than 2 s.
inline constexpr std::uint64_t kRelaxedLeadClass = 6;  // 8 s or more.

}  // namespace obt
