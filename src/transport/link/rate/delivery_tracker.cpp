#include "transport/link/rate/delivery_tracker.h"

#include "transport/link/rate/rate_parameters.h"

namespace obt {
namespace {

constexpr double kExcessRateFraction = 0.04;
constexpr double kPlausibleDeliveryRatio = 0.6;
constexpr double kAssumedLossFraction = kSpaceRateParameters.assumed_loss_fraction;
constexpr double kFirstDeliveryProbeIncrease = 0.25;
constexpr double kRepeatedProbeIncrease = 0.7;
constexpr int kHoldingPhasesPerProbe = 3;
constexpr Duration kMinimumPhaseDuration = 50ms;
constexpr Duration kMaximumPhaseDuration = 500ms;
constexpr std::uint64_t kPhasePacketCount = 400;
// Far below the plausible capacity, probes are larger and more frequent.
constexpr double kFadedCapacityRatio = 0.35;
constexpr double kFadedProbeIncrease = 2;
constexpr Duration kMaximumFadedPhaseDuration = 200ms;

// What the path would have delivered if the sender had used all of its pacer's credit.
double compute_full_delivery_rate(const PathMeasurement& measurement) {
  return measurement.get_delivery_rate() / measurement.utilization;
}

}  // namespace

DeliveryTracker::DeliveryTracker(MonotonicTime now, const PathMeasurement& overflowing, double planned_rate)
    : delivery_rate_(
          std::max(compute_full_delivery_rate(overflowing), planned_rate * (1 - kAssumedLossFraction))),
      random_loss_fraction_(kAssumedLossFraction),
      phase_start_time_(now) {}

// The rate falls below the plan only if far too little arrives for the plan to be right.
double DeliveryTracker::get_rate(double planned_rate) const {
  const double lowest_rate = delivery_rate_ > kPlausibleDeliveryRatio * planned_rate ? planned_rate : 0;
  return std::max(get_capacity(), lowest_rate) * (1 + kExcessRateFraction) * (1 + probe_increase_);
}

void DeliveryTracker::add_sample(MonotonicTime now, const PathSample& sample, double plausible_capacity) {
  plausible_capacity_ = plausible_capacity;
  if (sample.send_time <= phase_start_time_) return;
  if (!first_sample_) first_sample_ = sample;
  const Duration duration = sample.send_time - first_sample_->send_time;
  const bool has_enough_packets = sample.sent_count - first_sample_->sent_count >= kPhasePacketCount;
  const Duration maximum_duration = is_faded() ? kMaximumFadedPhaseDuration : kMaximumPhaseDuration;
  if (duration < (has_enough_packets ? kMinimumPhaseDuration : maximum_duration)) return;

  const PathMeasurement measurement = measure_path(*std::exchange(first_sample_, std::nullopt), sample);
  phase_start_time_ = now;
  if (!measurement.is_pacer_limited()) {
    probe_increase_ = 0;
    return;
  }
  if (probe_increase_ > 0) {
    finish_probing_phase(measurement);
  } else {
    finish_holding_phase(measurement);
  }
  previous_phase_ = measurement;
}

// It at most halves, so that a fade is forgotten quickly.
double DeliveryTracker::update_delivery_rate(const PathMeasurement& measurement) {
  return std::exchange(delivery_rate_, std::max(delivery_rate_ / 2, compute_full_delivery_rate(measurement)));
}

bool DeliveryTracker::is_faded() const { return get_capacity() < kFadedCapacityRatio * plausible_capacity_; }

// A path that delivers more again has probably left a fade, so the next probe covers its earlier rate.
double DeliveryTracker::compute_repeated_increase() const {
  return std::max(kRepeatedProbeIncrease, plausible_capacity_ / get_capacity() - 1);
}

void DeliveryTracker::finish_holding_phase(const PathMeasurement& measurement) {
  const double previous_rate = update_delivery_rate(measurement);
  // A probe shows whether the capacity has fallen or the random loss has risen.
  const bool has_fallen = delivery_rate_ < kSignificantRateRatio * previous_rate;
  random_loss_fraction_ =
      std::min(random_loss_fraction_, measurement.loss_fraction + measurement.get_loss_uncertainty());
  const bool has_risen = kSignificantRateRatio * delivery_rate_ > previous_rate;
  if (--remaining_holding_count_ > 0 && !has_fallen && !has_risen && !is_faded()) return;
  remaining_holding_count_ = kHoldingPhasesPerProbe;
  probe_increase_ = is_faded() ? kFadedProbeIncrease : kFirstDeliveryProbeIncrease;
  if (has_risen) probe_increase_ = compute_repeated_increase();
}

// If a higher rate delivered more, the previous phase had not filled the link, so all of its loss was random.
void DeliveryTracker::finish_probing_phase(const PathMeasurement& measurement) {
  const double previous_rate = update_delivery_rate(measurement);
  const double uncertainty = measurement.get_loss_uncertainty() + previous_phase_.get_loss_uncertainty();
  const bool has_gained = delivery_rate_ > previous_rate * (1 + std::min(uncertainty, probe_increase_ / 2));
  if (has_gained) random_loss_fraction_ = std::min(previous_phase_.loss_fraction, kMaximumRandomLossFraction);
  // Without a gain, nothing confirms that a high loss is still random.
  if (!has_gained && random_loss_fraction_ > kAssumedLossFraction)
    random_loss_fraction_ =
        std::max(kAssumedLossFraction, 1 - (1 - random_loss_fraction_) * (1 + kExcessRateFraction));
  // A gain beyond the probe means that the path has changed, so the previous phase says nothing about it.
  if (kSignificantRateRatio * delivery_rate_ > previous_rate * (1 + probe_increase_ + uncertainty))
    random_loss_fraction_ = kAssumedLossFraction;
  probe_increase_ = has_gained ? compute_repeated_increase() : 0;
}

}  // namespace obt
