// Separates random loss from the loss of an overflowing buffer, by how it changes with the rate.
#pragma once

#include "transport/link/rate/path_measurement.h"

namespace obt {

class LossClassifier {
 public:
  explicit LossClassifier(double assumed_loss_fraction) : random_loss_fraction_(assumed_loss_fraction) {}

  // `sustained` ends with `recent`. is_loss_random: the queue is known to be neither empty nor full.
  void update_random_loss(const PathMeasurement& recent, const PathMeasurement& sustained,
                          bool is_loss_random);
  void set_random_loss_fraction(double fraction) { random_loss_fraction_ = fraction; }
  double get_random_loss_fraction() const { return random_loss_fraction_; }
  bool has_excess_loss(const PathMeasurement& measurement) const;
  bool has_elevated_loss(const PathMeasurement& measurement) const;  // Whatever its uncertainty.
  double estimate_capacity(const PathMeasurement& overflowing) const {
    return overflowing.get_delivery_rate() / (1 - random_loss_fraction_);
  }

  // If halving the rate has left excess loss unchanged, counts it as random and returns the earlier rate.
  std::optional<double> detect_needless_reduction(const PathMeasurement& measurement);
  void reset_onset() { excess_loss_onset_.reset(); }

 private:
  double random_loss_fraction_;
  std::optional<PathMeasurement> excess_loss_onset_;
};

// Detects an increase of the rate that has mostly added loss.
class OverflowDetector {
 public:
  OverflowDetector(Duration window_duration, std::uint64_t window_bytes)
      : window_(window_duration, window_bytes) {}

  bool detect_overflow(const PathSample& sample);
  void clear_samples();

 private:
  MeasurementWindow window_;
  std::optional<PathMeasurement> reference_;
};

}  // namespace obt
