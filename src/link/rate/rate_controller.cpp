#include "link/rate/rate_controller.h"

#include <cmath>

namespace obt {
namespace {

constexpr double kMinimumRate = 20e3 / 8;
constexpr double kMaximumRate = 100e9 / 8;
constexpr std::uint64_t kPacketBytes = 1500;
constexpr double kInitialProbeIncrease = 0.25;
constexpr double kFirstGroundProbeIncrease = 0.7;
constexpr double kMinimumProbeIncrease = 0.2;
constexpr double kMaximumProbeIncrease = 1.1;
constexpr Duration kGroundBatchInterval = 2ms;
constexpr Duration kSpaceBatchInterval = 4ms;
constexpr Duration kLongBatchInterval = 8ms;
constexpr Duration kMinimumSpaceBurstMargin = 11ms;  // Beyond one batch.
constexpr Duration kDrainPeriod = 1s;
constexpr Duration kMinimumSpaceQueueMargin = 6ms;  // Beyond one batch.
constexpr double kMaximumSpaceTargetDelay = 0.024;
constexpr double kLatenessDecayPerSample = 0.997;
constexpr double kPlanTolerance = 0.15;
constexpr double kHighUtilization = 0.8;
constexpr double kMaximumRandomLossFraction = 0.55;

double to_bytes_per_second(BitRate rate) {
  return std::max(kMinimumRate, static_cast<double>(rate.bits_per_second) / 8);
}

Duration get_window_duration(LinkKind kind) { return kind == LinkKind::kSpace ? 35ms : 15ms; }

}  // namespace

RateController::RateController(LinkKind kind, BitRate expected_rate)
    : kind_(kind),
      batch_interval_(kind == LinkKind::kSpace ? kSpaceBatchInterval : kGroundBatchInterval),
      expected_rate_(to_bytes_per_second(expected_rate)),
      rate_(expected_rate_),
      capacity_(expected_rate_),
      probe_increase_(kind == LinkKind::kSpace ? kMaximumProbeIncrease : kFirstGroundProbeIncrease),
      delay_window_(get_window_duration(kind), 6 * kPacketBytes),
      loss_window_(get_window_duration(kind), 150 * kPacketBytes),
      base_loss_fraction_(kind == LinkKind::kSpace ? 0.08 : 0),
      drained_loss_fraction_(base_loss_fraction_) {}

BitRate RateController::get_rate() const { return {static_cast<std::uint64_t>(rate_ * 8)}; }

PacingPolicy RateController::get_pacing_policy() const {
  if (kind_ == LinkKind::kGround) return {get_rate(), batch_interval_, 2 * batch_interval_};
  // A stall of this process drains the standing queue, and one burst restores it before the next stall.
  return {get_rate(), batch_interval_,
          std::max(batch_interval_ + kMinimumSpaceBurstMargin, from_seconds(get_target_delay()))};
}

void RateController::use_long_batches() { batch_interval_ = kLongBatchInterval; }

void RateController::set_expected_rate(MonotonicTime now, BitRate expected_rate) {
  const double previous_rate = std::exchange(expected_rate_, to_bytes_per_second(expected_rate));
  if (!has_feedback_) {
    rate_ = capacity_ = expected_rate_;
    return;
  }
  // Sending too fast wastes little and too slowly wastes much, so a decrease needs a plan that has been
  // right.
  const bool is_increase = expected_rate_ > previous_rate;
  is_plan_accurate_ &= std::abs(capacity_ / previous_rate - 1) < kPlanTolerance;
  if (is_increase ? capacity_ >= expected_rate_ : !is_plan_accurate_) return;
  uncongested_capacity_ = capacity_ = std::min(expected_rate_, capacity_ * expected_rate_ / previous_rate);
  step_rate(now, capacity_ * (is_increase ? 1 + kMinimumProbeIncrease / 2 : 1));
  planned_change_time_ = now;
  probe_increase_ = kMaximumProbeIncrease;
  delay_window_.clear_samples();
  loss_window_.clear_samples();
  delay_plateau_.reset();
  excess_loss_onset_.reset();
}

void RateController::start_probing(MonotonicTime now) {
  has_feedback_ = is_probing_ = true;
  step_rate(now, rate_ * (kind_ == LinkKind::kSpace ? 1 + kInitialProbeIncrease : 1));
}

void RateController::handle_sample(MonotonicTime now, const PathSample& sample, Duration report_interval) {
  if (!add_sample(sample) || update_base_loss(now) || update_base_delay(now)) return;
  const double relative_delay = queue_delay_ / get_target_delay();
  if (recent_.start_time < step_time_ && relative_delay < 1.5) return;

  if (has_capacity_increased()) {
    probe_after_capacity_increase(now);
  } else if (relative_delay < (kind_ == LinkKind::kSpace ? 0.5 : 1) && has_excess_loss()) {
    reduce_after_overflow(now);
  } else if (is_queue_absent()) {
    probe_upward(now);
  } else {
    update_capacity();
    // The sample is a round trip old. Acting on it without this prediction makes the rate oscillate.
    const Duration sample_age = now - sample.send_time;
    const double predicted_delay = queue_delay_ + sample.later_bytes / capacity_ - to_seconds(sample_age);
    regulate_queue(std::max(0.0, predicted_delay), report_interval, sample_age);
  }
}

void RateController::record_send_lateness(Duration lateness) {
  peak_lateness_ = std::max(peak_lateness_, std::min(to_seconds(lateness), 1.5 * kMaximumSpaceTargetDelay));
}

Duration RateController::take_drain_duration(WallTime wall_time) {
  const std::int64_t period_index = wall_time.time_since_epoch() / kDrainPeriod;
  if (std::exchange(drain_period_index_, period_index) == period_index) return 0s;
  const double drain_delay = std::min(queue_delay_, 2 * get_target_delay());
  if (kind_ == LinkKind::kGround) {
    period_minimum_delays_ = {Duration::max(), period_minimum_delays_[0]};
    return is_queue_absent() || recent_.utilization < 0.2 ? 0s : from_seconds(1.25 * drain_delay);
  }
  // On a space link a pause costs capacity, so it needs a sign that base_delay_ hides an overflowing queue.
  const double loss_fraction =
      std::max(base_loss_fraction_, sustained_.loss_fraction - sustained_.get_loss_uncertainty() / 2);
  drained_loss_fraction_ += std::min(0.0, loss_fraction - drained_loss_fraction_) / 4;
  const bool matches_plan = std::abs(sustained_.service_rate / expected_rate_ - 1) < 0.02;
  if (matches_plan || sustained_.start_time < visible_overflow_time_ ||
      loss_fraction < drained_loss_fraction_ + 0.04)
    return 0s;
  drained_loss_fraction_ = loss_fraction;
  return from_seconds(drain_delay + 2 * get_target_delay());
}

bool RateController::add_sample(const PathSample& sample) {
  if (sample.send_time < planned_change_time_) return false;
  has_skipped_sample_ = !has_skipped_sample_ && is_delay_spike(sample);
  if (has_skipped_sample_) return false;
  expected_queue_delay_ = queue_delay_ + predict_delay_growth(sample);
  last_sample_ = sample;
  peak_lateness_ *= kLatenessDecayPerSample;
  period_minimum_delays_[0] = std::min(period_minimum_delays_[0], sample.one_way_delay);
  base_delay_ = kind_ == LinkKind::kGround ? std::ranges::min(period_minimum_delays_)
                                           : std::min(base_delay_, sample.one_way_delay);
  queue_delay_ = to_seconds(sample.one_way_delay - base_delay_);
  if (may_queue_overflow()) visible_overflow_time_ = sample.send_time;
  const std::optional<PathMeasurement> recent = delay_window_.add_sample(sample);
  const std::optional<PathMeasurement> sustained = loss_window_.add_sample(sample);
  if (!recent || !sustained) return false;
  recent_ = *recent;
  sustained_ = *sustained;
  return true;
}

double RateController::predict_delay_growth(const PathSample& sample) const {
  if (!last_sample_) return 0;
  return (sample.sent_bytes - last_sample_->sent_bytes) / capacity_ -
         to_seconds(sample.send_time - last_sample_->send_time);
}

// One sample that is later than the capacity explains is more often a scheduling stall than a queue.
bool RateController::is_delay_spike(const PathSample& sample) const {
  return last_sample_ && to_seconds(sample.one_way_delay - last_sample_->one_way_delay) >
                             std::max(0.0, predict_delay_growth(sample)) + get_target_delay() / 3;
}

// The queue has drained, although enough was sent to sustain it at the known capacity.
bool RateController::has_capacity_increased() const {
  return kind_ == LinkKind::kSpace && !is_probing_ && queue_delay_ < get_negligible_delay() &&
         expected_queue_delay_ - queue_delay_ > 0.5 * get_target_delay() &&
         recent_.utilization > kHighUtilization;
}

double RateController::get_target_delay() const {
  const double serialization_delay = 2 * kPacketBytes / capacity_;
  if (kind_ == LinkKind::kSpace)
    return std::clamp(1.2 * peak_lateness_, to_seconds(batch_interval_ + kMinimumSpaceQueueMargin),
                      kMaximumSpaceTargetDelay) +
           serialization_delay;
  // A slower flow tolerates a longer queue, so flows that share a bottleneck converge to equal rates.
  return std::clamp(0.006 * std::log(2e9 / 8 / capacity_), 0.008, 0.025) + serialization_delay;
}

double RateController::get_negligible_delay() const {
  return 0.15 * get_target_delay() + to_seconds(batch_interval_) + 0.7 * kPacketBytes / capacity_;
}

bool RateController::is_queue_absent() const {
  return std::max(queue_delay_, queue_delay_ - recent_.delay_growth) < get_negligible_delay() &&
         recent_.service_rate > 0.88 * recent_.send_rate;
}

bool RateController::may_queue_overflow() const {
  return kind_ == LinkKind::kGround ||
         queue_delay_ > std::max(std::min(0.034, get_target_delay() + 0.016), 5 * kPacketBytes / capacity_);
}

bool RateController::has_excess_loss() const {
  return sustained_.loss_fraction > base_loss_fraction_ + 0.04 + sustained_.get_loss_uncertainty();
}

bool RateController::update_base_loss(MonotonicTime now) {
  const bool is_loss_random = queue_delay_ > get_negligible_delay() && !may_queue_overflow();
  if (is_loss_random || sustained_.loss_fraction < base_loss_fraction_) {
    const double weight = std::min(1.0, recent_.packet_count / 100) / 16;
    base_loss_fraction_ +=
        (std::min(recent_.loss_fraction, kMaximumRandomLossFraction) - base_loss_fraction_) * weight;
  }
  base_loss_fraction_ =
      std::min(base_loss_fraction_, sustained_.loss_fraction + sustained_.get_loss_uncertainty());
  if (!has_excess_loss() || sustained_.utilization < kHighUtilization) {
    excess_loss_onset_.reset();
    return false;
  }
  if (!excess_loss_onset_) excess_loss_onset_ = sustained_;
  if (sustained_.send_rate > excess_loss_onset_->send_rate / 2) return false;

  // A saturated path still delivers as much at half the sending rate. Otherwise the loss is random.
  const PathMeasurement onset = *std::exchange(excess_loss_onset_, std::nullopt);
  if (sustained_.get_delivery_rate() > 0.6 * onset.get_delivery_rate() ||
      sustained_.loss_fraction < 0.75 * onset.loss_fraction ||
      sustained_.loss_fraction > kMaximumRandomLossFraction)
    return false;
  base_loss_fraction_ = sustained_.loss_fraction;
  step_rate(now, capacity_ = onset.send_rate);
  return true;
}

// A delay that stays constant while the rate changes is no queue, unless that queue is overflowing.
bool RateController::update_base_delay(MonotonicTime now) {
  if (kind_ == LinkKind::kGround) return false;  // There, other flows can hold the queue constant.
  if (queue_delay_ <= get_target_delay()) uncongested_capacity_ = capacity_;
  const bool is_overflow_likely =
      may_queue_overflow() ? sustained_.loss_fraction > base_loss_fraction_ + 0.07 : has_excess_loss();
  if (is_queue_absent() || is_overflow_likely || recent_.utilization < kHighUtilization) {
    delay_plateau_.reset();
    return false;
  }
  if (!delay_plateau_ || std::abs(queue_delay_ - delay_plateau_->queue_delay) > get_target_delay() / 3 ||
      to_seconds(now - delay_plateau_->start_time) > 50 * recent_.duration) {
    delay_plateau_ = {now, queue_delay_, recent_.send_rate, capacity_};
  }
  if (to_seconds(now - delay_plateau_->start_time) < 5 * recent_.duration) return false;
  constexpr double kSignificantRatio = 0.88;
  const auto [lower_ratio, higher_ratio] =
      std::minmax({recent_.send_rate / delay_plateau_->send_rate, capacity_ / delay_plateau_->capacity});
  if (higher_ratio > kSignificantRatio && lower_ratio < 1 / kSignificantRatio) return false;

  base_delay_ += from_seconds(queue_delay_);
  capacity_ = std::clamp(uncongested_capacity_, capacity_, 1.6 * capacity_);
  delay_plateau_.reset();
  step_rate(now, capacity_);
  return true;
}

void RateController::reduce_after_overflow(MonotonicTime now) {
  const double delivery_rate = sustained_.get_delivery_rate() / sustained_.utilization;
  const double lowest_rate = kind_ == LinkKind::kSpace
                                 ? std::min(expected_rate_, delivery_rate / (1 - kMaximumRandomLossFraction))
                                 : 0;
  capacity_ =
      std::max({lowest_rate, 0.6 * rate_, std::min(rate_, 0.95 * delivery_rate / (1 - base_loss_fraction_))});
  if (sustained_.send_rate < 1.03 * lowest_rate) {
    base_loss_fraction_ = std::min(sustained_.loss_fraction, kMaximumRandomLossFraction);
  } else if (kind_ == LinkKind::kSpace) {
    drain_period_index_ = 0;  // Makes take_drain_duration() decide at once.
  }
  is_probing_ = false;
  probe_increase_ = kMinimumProbeIncrease / 2;
  if (capacity_ != rate_) step_rate(now, capacity_);
}

void RateController::probe_upward(MonotonicTime now) {
  rate_ = std::max(rate_, capacity_);
  if (recent_.utilization < kHighUtilization || recent_.send_rate < kHighUtilization * rate_) return;
  capacity_ = std::max(capacity_, std::min(rate_, recent_.service_rate));
  is_probing_ = true;
  step_rate(now, capacity_ * (1 + probe_increase_));
  probe_increase_ = std::min(kMaximumProbeIncrease, probe_increase_ * 2.5);
}

// The size of the increase is unknown, and a rate that is too high wastes no capacity.
void RateController::probe_after_capacity_increase(MonotonicTime now) {
  is_probing_ = true;
  probe_increase_ = kMaximumProbeIncrease;
  step_rate(now, std::max(capacity_, recent_.get_delivery_rate()) * (1 + probe_increase_));
}

void RateController::update_capacity() {
  const double lowest_delay = std::min(queue_delay_, queue_delay_ - recent_.delay_growth);
  const bool was_saturated = (lowest_delay > get_negligible_delay() && recent_.utilization > 0.95) ||
                             (queue_delay_ > 1.5 * get_target_delay() && recent_.utilization > 0.5);
  if (may_queue_overflow() && has_excess_loss()) {
    capacity_ = std::max(capacity_ * 0.7, sustained_.get_delivery_rate() / (1 - base_loss_fraction_));
  } else if (is_probing_ && recent_.service_rate > capacity_) {
    capacity_ = recent_.service_rate;
  } else if (was_saturated || recent_.service_rate > capacity_) {
    capacity_ += (recent_.service_rate - capacity_) * std::clamp(recent_.duration / 0.12, 0.25, 0.8);
  }
  capacity_ = std::clamp(capacity_, kMinimumRate, kMaximumRate);
  if (recent_.start_time < planned_change_time_ + 150ms)
    is_plan_accurate_ &= capacity_ > (1 - kPlanTolerance) * expected_rate_;
  is_probing_ = false;
  probe_increase_ = kMinimumProbeIncrease;
}

void RateController::regulate_queue(double predicted_delay, Duration report_interval, Duration sample_age) {
  // The bias grows until the delay crosses its target, or until update_base_delay() finds that it cannot.
  const double target_delay = get_target_delay();
  const double bias_step = (queue_delay_ < target_delay ? target_delay : -target_delay) *
                           std::clamp(1.5 * to_seconds(report_interval), 0.01, 0.1);
  target_bias_ =
      bias_step * target_bias_ < 0 ? 0 : std::clamp(target_bias_ + bias_step, -target_delay, target_delay);

  // Packets beyond a full queue were dropped, and need not drain.
  if (has_excess_loss()) predicted_delay = std::min(predicted_delay, queue_delay_);
  const double response_time =
      std::max(2 * to_seconds(report_interval) + recent_.duration, to_seconds(sample_age));
  const double largest_change = std::min(0.25, std::max(queue_delay_, target_delay) / response_time);
  rate_ = capacity_ * (1 + std::clamp((target_delay + target_bias_ - predicted_delay) / response_time,
                                      -largest_change, largest_change));
}

void RateController::step_rate(MonotonicTime now, double rate) {
  rate_ = std::clamp(rate, kMinimumRate, kMaximumRate);
  step_time_ = now;
  target_bias_ = 0;
}

}  // namespace obt
