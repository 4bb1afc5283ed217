// How many bytes a sender may have under way to one receiver, which holds them in memory.
#pragma once

#include <algorithm>

#include "base/core/units.h"

namespace obt {

inline constexpr std::uint64_t kDefaultWindowBytes = 256 * kMebibyte;  // Of a node that announces none.
inline constexpr std::uint64_t kMaximumWindowBytes = 1536 * kMebibyte;

// Covers the repair rounds of a link with a round trip of 100 ms. It exceeds the default above 5.4 Gbit/s.
constexpr std::uint64_t compute_receive_window_bytes(BitRate peak_receive_rate) {
  return std::clamp(compute_capacity_bytes(peak_receive_rate, 400ms), kDefaultWindowBytes,
                    kMaximumWindowBytes);
}

}  // namespace obt
