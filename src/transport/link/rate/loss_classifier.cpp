#include "transport/link/rate/loss_classifier.h"

#include "transport/link/rate/rate_parameters.h"

namespace obt {
namespace {

constexpr double kToleratedExcessLoss = 0.04;
constexpr double kElevatedLoss = 0.07;
constexpr double kAveragedSampleCount = 16;
constexpr double kFullWeightPacketCount = 100;
// At half the rate, a saturated path retains more of its delivery rate than this, or less of its loss.
constexpr double kSaturatedDeliveryRatio = 0.6;
constexpr double kSaturatedLossRatio = 0.75;
constexpr double kMinimumRateIncrease = 0.1;
constexpr double kRateIncreasePerUncertainty = 1.7;

}  // namespace

void LossClassifier::update_random_loss(const PathMeasurement& recent, const PathMeasurement& sustained,
                                        bool is_loss_random) {
  if (is_loss_random || sustained.loss_fraction < random_loss_fraction_) {
    const double weight = std::min(1.0, recent.packet_count / kFullWeightPacketCount) / kAveragedSampleCount;
    random_loss_fraction_ +=
        (std::min(recent.loss_fraction, kMaximumRandomLossFraction) - random_loss_fraction_) * weight;
  }
  random_loss_fraction_ =
      std::min(random_loss_fraction_, sustained.loss_fraction + sustained.get_loss_uncertainty());
}

bool LossClassifier::has_excess_loss(const PathMeasurement& measurement) const {
  return measurement.loss_fraction >
         random_loss_fraction_ + kToleratedExcessLoss + measurement.get_loss_uncertainty();
}

bool LossClassifier::has_elevated_loss(const PathMeasurement& measurement) const {
  return measurement.loss_fraction > random_loss_fraction_ + kElevatedLoss;
}

std::optional<double> LossClassifier::detect_needless_reduction(const PathMeasurement& measurement) {
  if (!has_excess_loss(measurement) || !measurement.is_pacer_limited()) {
    reset_onset();
    return std::nullopt;
  }
  if (!excess_loss_onset_) excess_loss_onset_ = measurement;
  if (measurement.send_rate > excess_loss_onset_->send_rate / 2) return std::nullopt;

  const PathMeasurement onset = *std::exchange(excess_loss_onset_, std::nullopt);
  if (measurement.get_delivery_rate() > kSaturatedDeliveryRatio * onset.get_delivery_rate() ||
      measurement.loss_fraction < kSaturatedLossRatio * onset.loss_fraction ||
      measurement.loss_fraction > kMaximumRandomLossFraction)
    return std::nullopt;
  random_loss_fraction_ = measurement.loss_fraction;
  return onset.send_rate;
}

bool OverflowDetector::detect_overflow(const PathSample& sample) {
  const std::optional<PathMeasurement> measurement = window_.add_sample(sample);
  if (!measurement || !measurement->is_pacer_limited()) return false;
  if (!reference_ || measurement->service_rate < reference_->service_rate) reference_ = measurement;
  const double rate_increase = measurement->service_rate / reference_->service_rate - 1;
  const double uncertainty = measurement->get_loss_uncertainty() + reference_->get_loss_uncertainty();
  if (rate_increase < kMinimumRateIncrease + kRateIncreasePerUncertainty * uncertainty) return false;
  const double delivery_increase = measurement->get_delivery_rate() / reference_->get_delivery_rate() - 1;
  reference_ = measurement;
  return delivery_increase < rate_increase / 2;
}

void OverflowDetector::clear_samples() {
  window_.clear_samples();
  reference_.reset();
}

}  // namespace obt
