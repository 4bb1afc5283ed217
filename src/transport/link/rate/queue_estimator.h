// Measures the queue at a path's bottleneck by one-way delay, and says how long it should be.
//
// Delays are in seconds. `capacity` is the caller's estimate of the bottleneck, in bytes per second.
#pragma once

#include "transport/link/rate/path_measurement.h"
#include "transport/link/rate/rate_parameters.h"

namespace obt {

class QueueEstimator {
 public:
  QueueEstimator(LinkKind kind, const double& capacity) : kind_(kind), capacity_(capacity) {}

  bool add_sample(const PathSample& sample);  // Returns false if it skips the sample as an outlier.
  void set_batch_interval(Duration interval) { batch_interval_ = to_seconds(interval); }
  // The sender ran this late. The target grows to keep a space link busy through such stalls.
  void record_send_lateness(Duration lateness);
  void start_base_period();  // A ground link's base delay is the lowest of the last two periods.
  void adopt_delay_as_base() { base_delay_ += from_seconds(delay_); }

  double get_delay() const { return delay_; }
  double get_expected_delay() const { return expected_delay_; }  // From the previous sample and the capacity.
  double get_stall_allowance() const;
  double get_target_delay() const;
  double get_negligible_delay() const;  // Batching alone causes this much.
  bool may_overflow() const;
  bool is_queue_absent(const PathMeasurement& measurement) const;
  bool is_queue_persistent(const PathMeasurement& measurement) const;

 private:
  double get_packet_delay() const;
  double predict_growth(const PathSample& sample) const;  // Since last_sample_.
  bool is_outlier(const PathSample& sample) const;

  LinkKind kind_;
  const double& capacity_;
  double batch_interval_ = 0;
  double peak_lateness_ = 0;
  std::optional<PathSample> last_sample_;
  bool has_skipped_sample_ = false;
  double delay_ = 0;
  double expected_delay_ = 0;
  Duration base_delay_ = Duration::max();
  std::array<Duration, 2> period_minimum_delays_{Duration::max(), Duration::max()};  // Current, previous.
};

}  // namespace obt
