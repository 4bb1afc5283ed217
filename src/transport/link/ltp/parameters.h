// The timers and limits that both sides of an LTP session use.
#pragma once

#include "transport/link/convergence_layer.h"

namespace obt::ltp {

inline constexpr std::size_t kMaximumReportCount = 1000;  // Of one session.
inline constexpr std::size_t kSendWindowBytes = 80 * kMebibyte;
inline constexpr std::size_t kSendWindowSessionCount = 8192;

// attempt_count is 1 for the first transmission. Loss does not mean congestion, so the first attempts do not
// back off. Later ones do, for a peer that is slower than the round-trip estimate.
inline Duration compute_timeout(const PathEstimate& path, int attempt_count) {
  const Duration serialization_time =
      *compute_transmission_time(2 * path.maximum_segment_bytes, path.send_rate);
  return path.round_trip_time * 5 / 4 + serialization_time + 5ms +
         20ms * std::clamp(attempt_count - 3, 0, 10);
}

// Random and not 0 (section 3.2.1), and small enough for a two-byte SDNV.
inline std::uint64_t draw_initial_number(RandomSource& random) {
  return 1 + random.draw_value<std::uint16_t>() % 8192;
}

}  // namespace obt::ltp
