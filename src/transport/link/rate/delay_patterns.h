// Detects patterns of delay that a regulated queue does not explain.
#pragma once

#include "transport/link/rate/queue_estimator.h"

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

// The last of several packets that leave together waits for the others at the bottleneck. Its delay therefore
// bounds the capacity from below, even on a link that carries too little for a PathMeasurement.
class TrainDetector {
 public:
  // The delay of an empty queue includes the transmission of one report, of at most this size.
  static constexpr double kReportPacketBytes = 100;

  // If `sample` shows at least twice `capacity`, returns the highest capacity that it permits, which may be
  // infinite. Both are in bytes per second.
  std::optional<double> detect_higher_capacity(const PathSample& sample, double capacity);
  std::uint64_t get_loss_free_packet_count() const { return loss_free_packet_count_; }

 private:
  std::optional<PathSample> previous_sample_;
  Duration empty_queue_delay_{};
  std::uint64_t loss_free_packet_count_ = 0;
};

}  // namespace obt
