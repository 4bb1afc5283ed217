// The recent worst latency of a disk operation, from which queues are sized.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/core/units.h"

namespace obt {

// A contended disk stalls in bursts, which a mean would hide. So this is a maximum that decays.
class PeakLatency {
 public:
  void record_operation(MonotonicTime start_time, MonotonicTime end_time) {
    peak_ = std::max<Duration>(get_latency(end_time), end_time - start_time);
    update_time_ = end_time;
  }
  Duration get_latency(MonotonicTime now) const {
    return from_seconds(to_seconds(peak_) * std::exp2(-to_seconds(now - update_time_) / kHalfLifeSeconds));
  }

 private:
  static constexpr double kHalfLifeSeconds = 10;

  Duration peak_{};
  MonotonicTime update_time_;
};

}  // namespace obt
