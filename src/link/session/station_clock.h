// The time of the station that an orbital node heard last. Either clock may be the wrong one.
#pragma once

#include <algorithm>
#include <optional>

#include "core/units.h"

namespace obt {

class StationClock {
 public:
  void record_time(MonotonicTime now, WallTime station_time) {
    sample_time_ = now;
    station_time_ = std::clamp(station_time, WallTime(), WallTime(std::chrono::years(130)));
  }

  // The station's time minus wall_time, or 0 if they agree. A step of this node's clock changes it at once.
  Duration get_offset(MonotonicTime now, WallTime wall_time) const {
    const Duration offset = station_time_ ? *station_time_ + (now - sample_time_) - wall_time : 0s;
    return std::chrono::abs(offset) < kTolerance ? 0s : offset;
  }

 private:
  static constexpr Duration kTolerance = 2s;

  MonotonicTime sample_time_;
  std::optional<WallTime> station_time_;
};

}  // namespace obt
