#include "transport/link/rate/queue_estimator.h"

#include "transport/link/rate/packet_size_selector.h"

namespace obt {
namespace {

// The target on a space link.
constexpr double kTargetBeyondBatch = 0.006;
constexpr double kMaximumStallAllowance = 0.024;
constexpr double kStallAllowancePerLateness = 1.2;
constexpr double kMaximumLateness = 0.036;
constexpr double kLatenessDecayPerSample = 0.997;
// The target on a ground link.
constexpr double kMinimumGroundTarget = 0.008;
constexpr double kMaximumGroundTarget = 0.025;
constexpr double kGroundTargetPerLogRate = 0.006;
constexpr double kGroundRateOfZeroTarget = 2e9 / 8;

constexpr double kTargetPacketCount = 2;
constexpr double kNegligiblePacketCount = 0.7;
constexpr double kNegligibleTargetFraction = 0.15;
constexpr double kOutlierTargetFraction = 1.0 / 3;
// A queue of this length may be full.
constexpr double kOverflowBeyondTarget = 0.016;
constexpr double kMaximumOverflowDelay = 0.034;
constexpr double kOverflowPacketCount = 5;

}  // namespace

bool QueueEstimator::add_sample(const PathSample& sample) {
  has_skipped_sample_ = !has_skipped_sample_ && is_outlier(sample);
  if (has_skipped_sample_) return false;
  expected_delay_ = delay_ + predict_growth(sample);
  last_sample_ = sample;
  peak_lateness_ *= kLatenessDecayPerSample;
  period_minimum_delays_[0] = std::min(period_minimum_delays_[0], sample.one_way_delay);
  base_delay_ = kind_ == LinkKind::kGround ? std::ranges::min(period_minimum_delays_)
                                           : std::min(base_delay_, sample.one_way_delay);
  // No packet waits longer than its round trip.
  base_delay_ = std::max(base_delay_, sample.one_way_delay - sample.round_trip_time);
  delay_ = to_seconds(sample.one_way_delay - base_delay_);
  return true;
}

void QueueEstimator::record_send_lateness(Duration lateness) {
  peak_lateness_ = std::max(peak_lateness_, std::min(to_seconds(lateness), kMaximumLateness));
}

void QueueEstimator::start_base_period() {
  period_minimum_delays_ = {Duration::max(), period_minimum_delays_[0]};
}

double QueueEstimator::get_packet_delay() const {
  return std::min(kStandardMtu, compute_largest_packet_bytes(to_bit_rate(capacity_))) / capacity_;
}

double QueueEstimator::predict_growth(const PathSample& sample) const {
  if (!last_sample_) return 0;
  return (sample.sent_bytes - last_sample_->sent_bytes) / capacity_ -
         to_seconds(sample.send_time - last_sample_->send_time);
}

// One sample that is later than the capacity explains is more often a scheduling stall than a queue.
bool QueueEstimator::is_outlier(const PathSample& sample) const {
  return last_sample_ &&
         to_seconds(sample.one_way_delay - last_sample_->one_way_delay) >
             std::max(0.0, predict_growth(sample)) + kOutlierTargetFraction * get_target_delay();
}

double QueueEstimator::get_stall_allowance() const {
  return std::min(kStallAllowancePerLateness * peak_lateness_, kMaximumStallAllowance);
}

double QueueEstimator::get_target_delay() const {
  const double serialization_delay = kTargetPacketCount * get_packet_delay();
  if (kind_ == LinkKind::kSpace)
    return std::max(get_stall_allowance(), batch_interval_ + kTargetBeyondBatch) + serialization_delay;
  // A slower flow tolerates a longer queue, so flows that share a bottleneck converge to equal rates.
  return std::clamp(kGroundTargetPerLogRate * std::log(kGroundRateOfZeroTarget / capacity_),
                    kMinimumGroundTarget, kMaximumGroundTarget) +
         serialization_delay;
}

double QueueEstimator::get_negligible_delay() const {
  return kNegligibleTargetFraction * get_target_delay() + batch_interval_ +
         kNegligiblePacketCount * get_packet_delay();
}

bool QueueEstimator::may_overflow() const {
  return kind_ == LinkKind::kGround ||
         delay_ > std::max(std::min(kMaximumOverflowDelay, get_target_delay() + kOverflowBeyondTarget),
                           kOverflowPacketCount * get_packet_delay());
}

bool QueueEstimator::is_queue_absent(const PathMeasurement& measurement) const {
  return std::max(delay_, delay_ - measurement.delay_growth) < get_negligible_delay() &&
         measurement.service_rate > kSignificantRateRatio * measurement.send_rate;
}

bool QueueEstimator::is_queue_persistent(const PathMeasurement& measurement) const {
  return std::min(delay_, delay_ - measurement.delay_growth) > get_negligible_delay();
}

}  // namespace obt
