// Chooses the rate for a bottleneck that drops its excess without delay: a shallow queue or a policer.
//
// It sends slightly more than the capacity, which wastes none, and regularly tests a higher rate. Rates are
// in bytes per second.
#pragma once

#include "transport/link/rate/path_measurement.h"

namespace obt {

class DeliveryTracker {
 public:
  DeliveryTracker(MonotonicTime now, const PathMeasurement& overflowing, double planned_rate);

  void add_sample(MonotonicTime now, const PathSample& sample, double plausible_capacity);
  double get_capacity() const { return delivery_rate_ / (1 - random_loss_fraction_); }
  double get_random_loss_fraction() const { return random_loss_fraction_; }
  double get_rate(double planned_rate) const;

 private:
  double update_delivery_rate(const PathMeasurement& measurement);  // Returns the previous one.
  bool is_faded() const;
  double compute_repeated_increase() const;
  void finish_holding_phase(const PathMeasurement& measurement);
  void finish_probing_phase(const PathMeasurement& measurement);

  double delivery_rate_;
  double plausible_capacity_ = 0;  // From the plan, or from earlier in the contact.
  double random_loss_fraction_;
  MonotonicTime phase_start_time_;
  std::optional<PathSample> first_sample_;  // Of this phase.
  PathMeasurement previous_phase_;
  double probe_increase_ = 0;  // 0 in a holding phase.
  int remaining_holding_count_ = 1;
};

}  // namespace obt
