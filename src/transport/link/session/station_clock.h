// The times of the last two stations that an orbital node heard. One station alone may have the wrong clock.
#pragma once

#include <algorithm>
#include <optional>

#include "base/core/units.h"

namespace obt {

class StationClock {
 public:
  void record_time(NodeId station, MonotonicTime now, WallTime station_time) {
    if (latest_ && latest_->station != station) previous_ = latest_;
    latest_ = {station, now, std::clamp(station_time, WallTime(), WallTime(std::chrono::years(130)))};
  }

  // The stations' time minus wall_time. It is 0 unless both agree with each other and differ from wall_time.
  // A step of this node's clock changes it at once.
  Duration get_offset(MonotonicTime now, WallTime wall_time) const {
    if (!latest_ || !previous_) return 0s;
    const Duration offset = latest_->extrapolate_time(now) - wall_time;
    const Duration previous_offset = previous_->extrapolate_time(now) - wall_time;
    const bool is_confirmed = std::chrono::abs(offset - previous_offset) < kTolerance &&
                              std::chrono::abs(previous_offset) >= kTolerance;
    return is_confirmed && std::chrono::abs(offset) >= kTolerance ? offset : 0s;
  }

 private:
  struct ClockSample {
    NodeId station;
    MonotonicTime sample_time;
    WallTime station_time;

    WallTime extrapolate_time(MonotonicTime now) const { return station_time + (now - sample_time); }
  };

  static constexpr Duration kTolerance = 2s;

  std::optional<ClockSample> latest_;
  std::optional<ClockSample> previous_;  // Of another station than latest_.
};

}  // namespace obt
