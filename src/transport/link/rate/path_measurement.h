// Turns a sequence of path samples into rates over a sliding window.
#pragma once

#include <cmath>

#include "transport/link/rate/path_monitor.h"

namespace obt {

inline constexpr double kPacerLimitedUtilization = 0.8;
inline constexpr double kSignificantRateRatio = 0.88;

inline double to_bytes_per_second(BitRate rate) { return static_cast<double>(rate.bits_per_second) / 8; }
inline BitRate to_bit_rate(double bytes_per_second) {
  return {static_cast<std::uint64_t>(bytes_per_second * 8)};
}

// The path between two samples. Rates are in bytes per second, and durations in seconds.
struct PathMeasurement {
  MonotonicTime start_time;
  double duration = 0;
  double packet_count = 0;
  double send_rate = 0;
  double service_rate = 0;  // Bytes sent over the time in which they arrived, so unaffected by random loss.
  double loss_fraction = 0;
  double utilization = 0;  // The part of the pacer's credit that was used.
  double delay_growth = 0;

  // Several standard deviations, because loss comes in bursts.
  double get_loss_uncertainty() const { return 1.5 / std::sqrt(packet_count + 1); }
  double get_delivery_rate() const { return service_rate * (1 - loss_fraction); }
  bool is_pacer_limited() const { return utilization >= kPacerLimitedUtilization; }
};

PathMeasurement measure_path(const PathSample& start, const PathSample& end);

class MeasurementWindow {
 public:
  MeasurementWindow(Duration minimum_duration, std::uint64_t preferred_bytes)
      : minimum_duration_(minimum_duration), preferred_bytes_(preferred_bytes) {}

  // Measures over the shortest window that has both sizes. Until preferred_bytes are sent, a few packets do.
  std::optional<PathMeasurement> add_sample(const PathSample& sample);

  void clear_samples() { samples_.clear(); }

 private:
  Duration minimum_duration_;
  std::uint64_t preferred_bytes_;
  std::deque<PathSample> samples_;
};

}  // namespace obt
