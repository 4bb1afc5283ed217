// Detects two patterns of delay that a regulated queue does not explain.
#pragma once

#include "link/rate/queue_estimator.h"

namespace obt {

// A delay that stays constant while the rate changes is a longer path, not a queue.
class PlateauDetector {
 public:
  bool detect_plateau(MonotonicTime now, const QueueEstimator& queue, const PathMeasurement& recent,
                      double capacity);
  void reset_plateau() { start_.reset(); }

 private:
  struct PlateauStart {
    MonotonicTime time;
    double queue_delay = 0;
    double send_rate = 0;
    double capacity = 0;
  };

  std::optional<PlateauStart> start_;
};

// A delay that keeps growing faster than time passes is a deep buffer before a far slower link. Reports alone
// can fill it, and they are too few for a PathMeasurement.
class BacklogDetector {
 public:
  std::optional<double> detect_capacity(const PathSample& sample);  // In bytes per second.

 private:
  std::vector<PathSample> samples_;  // The delay grew that fast between each two of them.
};

}  // namespace obt
