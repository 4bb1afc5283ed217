#include "transport/link/rate/rate_controller.h"

namespace obt {
namespace {

constexpr BitRate kMaximumRate = BitRate::from_mbps(100'000);
constexpr std::uint64_t kDelayWindowBytes = 6 * kStandardMtu;
constexpr std::uint64_t kLossWindowBytes = 150 * kStandardMtu;
constexpr std::uint64_t kDriftWindowBytes = 1500 * kStandardMtu;
constexpr Duration kDriftWindowDuration = 200ms;
constexpr double kOverlongQueueRatio = 1.5;  // Of the target.

// Pacing.
constexpr Duration kGroundBatchInterval = 2ms;
constexpr Duration kMinimumSpaceBatchInterval = 4ms;
constexpr Duration kMaximumSpaceBatchInterval = 8ms;
constexpr BitRate kRateOfMaximumBatchInterval = BitRate::from_mbps(200);
constexpr Duration kSpaceBurstBeyondBatch = 11ms;

// Planned changes of the rate.
constexpr double kPlanTolerance = 0.15;
constexpr double kWithinPlanRatio = 1.03;
constexpr double kPlannedIncreaseExcess = 0.1;
constexpr Duration kPlanVerificationDuration = 150ms;

// A share of a link.
constexpr double kRateLimitPerShare = 1.08;  // The excess keeps a queue at the bottleneck.
constexpr double kRateFloorPerShare = 0.98;
constexpr double kFloorlessQueueRatio = 1.8;  // Of the target.
// Without a share, for the last packets and repairs.
constexpr double kUnsharedLimitPerExpectedRate = 0.8;
constexpr double kUnsharedFloorPerExpectedRate = 0.04;
constexpr double kCongestedLossFraction = 0.3;
constexpr double kPlausibleCapacityPerShare = 0.8;
constexpr double kSuspectSharedLossFraction = 0.08;
constexpr Duration kSharedQueueDrainDuration = 60ms;
constexpr Duration kShareConfirmationTimeout = 600ms;

// kProbing.
constexpr double kFirstProbeIncrease = 0.2;  // After kRegulating.
constexpr double kMaximumProbeIncrease = 1.1;
constexpr double kScarceFeedbackIncrease = 0.04;
constexpr double kProbeIncreaseGrowth = 2.5;
constexpr double kUnexpectedDrainRatio = 0.5;  // Of the target.

// kRegulating.
constexpr double kSaturatingUtilization = 0.95;
constexpr double kOverlongQueueUtilization = 0.5;
constexpr double kLowestCapacityRatio = 0.7;  // In one step.
constexpr double kCapacityAveragingDuration = 0.12;
constexpr double kMinimumCapacityWeight = 0.25;
constexpr double kMaximumCapacityWeight = 0.8;
constexpr double kMaximumRateCorrection = 0.25;
constexpr double kBiasPerSecond = 1.5;  // Of the target, as are the next two.
constexpr double kMinimumBiasStep = 0.01;
constexpr double kMaximumBiasStep = 0.1;
constexpr double kMaximumRestoredCapacityRatio = 1.6;
constexpr double kCollapsedCapacityRatio = 0.25;

// A capacity far below the plausible one.
constexpr double kDoubtfulCapacityRatio = 0.5;
constexpr BitRate kHighestPaddedCapacity = BitRate::from_mbps(1);
constexpr Duration kPaddingInterval = 400ms;
constexpr double kPaddingDuration = 0.02;
constexpr std::uint64_t kUncongestedPacketCount = 8;  // On the ground, these must arrive in succession.

// kBackingOff.
constexpr double kLowestBackOffRatio = 0.6;
constexpr double kBackOffCapacityShare = 0.95;
constexpr double kBackOffProbeIncrease = 0.1;

// kShallowBuffer.
constexpr double kLostProbeRatio = 2;         // Of the plausible capacity.
constexpr double kHiddenQueueDrainRatio = 2;  // Of the target.

// Ground links pause at whole seconds of wall time, so flows that share a bottleneck drain it together.
constexpr Duration kGroundDrainPeriod = 1s;
constexpr double kGroundDrainMargin = 1.25;
constexpr double kGroundDrainUtilization = 0.2;

}  // namespace

RateController::RateController(LinkKind kind, BitRate expected_rate)
    : parameters_(kind == LinkKind::kSpace ? kSpaceRateParameters : kGroundRateParameters),
      expected_rate_(clamp_rate(to_bytes_per_second(expected_rate))),
      rate_(expected_rate_),
      capacity_(expected_rate_),
      probe_increase_(parameters_.first_probe_increase),
      delay_window_(parameters_.measurement_duration, kDelayWindowBytes),
      loss_window_(parameters_.measurement_duration, kLossWindowBytes),
      queue_(kind, capacity_),
      loss_(parameters_.assumed_loss_fraction),
      fast_overflow_(parameters_.measurement_duration, kLossWindowBytes),
      slow_overflow_(kDriftWindowDuration, kDriftWindowBytes) {
  update_batch_interval();
}

// A longer batch saves CPU time, which only a fast link needs, and lengthens the queue.
void RateController::update_batch_interval() {
  const double rate_fraction =
      std::min(1.0, expected_rate_ / to_bytes_per_second(kRateOfMaximumBatchInterval));
  const Duration space_interval =
      std::max({batch_interval_, kMinimumSpaceBatchInterval,
                from_seconds(rate_fraction * to_seconds(kMaximumSpaceBatchInterval))});
  batch_interval_ = is_space_link() ? space_interval : kGroundBatchInterval;
  queue_.set_batch_interval(batch_interval_);
}

PacingPolicy RateController::get_pacing_policy() const {
  if (!is_space_link()) return {get_rate(), batch_interval_, 2 * batch_interval_};
  if (!is_batch_buffered_)
    return {get_rate(), kFineBatchInterval,
            std::max(kFineBurstDuration, from_seconds(queue_.get_stall_allowance()))};
  // A stall of this process drains the standing queue, and one burst restores it before the next stall.
  return {get_rate(), batch_interval_,
          std::max(batch_interval_ + kSpaceBurstBeyondBatch, from_seconds(queue_.get_target_delay()))};
}

void RateController::set_expected_rate(MonotonicTime now, BitRate expected_rate) {
  const double previous_rate = std::exchange(expected_rate_, clamp_rate(to_bytes_per_second(expected_rate)));
  update_batch_interval();
  peak_delivery_rate_ = 0;
  if (state_ == RateState::kBlind) {
    rate_ = capacity_ = expected_rate_;
    return;
  }
  if (state_ == RateState::kShallowBuffer) return step_rate(now, delivery_->get_rate(expected_rate_));
  // Sending too fast wastes little and too slowly wastes much, so a decrease needs a plan that has been
  // right.
  const bool is_increase = expected_rate_ > previous_rate;
  is_plan_accurate_ &= std::abs(capacity_ / previous_rate - 1) < kPlanTolerance;
  if (is_increase ? capacity_ >= expected_rate_ : !is_plan_accurate_) return;
  uncongested_capacity_ = capacity_ = std::min(expected_rate_, capacity_ * expected_rate_ / previous_rate);
  raise_rate(now, capacity_, is_increase ? kPlannedIncreaseExcess : 0);
  probe_increase_ = kMaximumProbeIncrease;
  discard_measurements(now);
}

void RateController::set_share(MonotonicTime now, std::optional<BitRate> share) {
  const double previous_share = std::exchange(share_, to_bytes_per_second(share.value_or(BitRate())));
  has_zero_share_ = share == BitRate{};
  if (!has_zero_share_) {
    rate_limit_ = share ? clamp_rate(kRateLimitPerShare * share_) : to_bytes_per_second(kMaximumRate);
  } else {
    rate_limit_ = clamp_rate(kUnsharedLimitPerExpectedRate * expected_rate_);
  }
  if (std::min(capacity_, previous_share) >= kPlausibleCapacityPerShare * share_ ||
      previous_share < kPlausibleCapacityPerShare * share_)
    share_confirmation_time_ = now;
  is_share_plausible_ = now < share_confirmation_time_ + kShareConfirmationTimeout;
}

// Each contact would drain a common queue as if it alone had built it, and together they would leave the link
// idle. The shares fit the link, unless its plan is wrong.
double RateController::get_rate_floor() const {
  const bool has_long_queue = queue_.get_delay() > kFloorlessQueueRatio * queue_.get_target_delay();
  if (has_zero_share_) {
    const bool is_congested = has_long_queue || sustained_.loss_fraction > kCongestedLossFraction;
    return (is_congested ? kUnsharedFloorPerExpectedRate : kUnsharedLimitPerExpectedRate) * expected_rate_;
  }
  return is_share_plausible_ && !has_long_queue ? kRateFloorPerShare * share_ : 0;
}

// A contact without a share may have started behind a full queue, and then sees the overflow only as loss.
double RateController::get_rate_limit() const {
  const bool is_overflowing = has_zero_share_ && sustained_.loss_fraction > kCongestedLossFraction;
  return is_overflowing ? clamp_rate(rate_limit_ * (1 - sustained_.loss_fraction)) : rate_limit_;
}

// A contact that starts behind the full queue of another takes that delay for the path's. It then sees only
// loss, and its limit prevents the probe that would show the overflow.
void RateController::drain_shared_queue() {
  if (share_ == 0 || has_drained_shared_queue_ || queue_.get_delay() > queue_.get_target_delay() ||
      sustained_.loss_fraction < kSuspectSharedLossFraction + sustained_.get_loss_uncertainty())
    return;
  has_drained_shared_queue_ = true;
  drain_duration_ = kSharedQueueDrainDuration;
}

void RateController::restore_expected_rate(MonotonicTime now) {
  if (state_ == RateState::kBlind || capacity_ >= expected_rate_) return;
  state_ = RateState::kProbing;
  step_rate(now, uncongested_capacity_ = capacity_ = expected_rate_);
  discard_measurements(now);
}

void RateController::start_probing(MonotonicTime now) {
  state_ = RateState::kProbing;
  raise_rate(now, rate_, parameters_.startup_increase);
}

void RateController::handle_sample(MonotonicTime now, const PathSample& sample, Duration report_interval) {
  if (sample.send_time < capacity_change_time_) return;
  backlog_end_time_ = {};  // This packet was behind the backlog.
  if (correct_high_capacity(now, sample) || correct_low_capacity(now, sample) || !update_measurements(sample))
    return;
  drain_shared_queue();
  if (state_ == RateState::kShallowBuffer) return track_delivery(now, sample);
  if (detect_hidden_overflow(sample)) return enter_shallow_buffer(now);
  if (correct_random_loss(now) || correct_base_delay(now)) return;
  if (recent_.start_time < step_time_ && queue_.get_delay() < kOverlongQueueRatio * queue_.get_target_delay())
    return;

  switch (select_state()) {
    case RateState::kProbing:
      return probe_upward(now);
    case RateState::kBackingOff:
      return back_off(now);
    default:
      update_capacity();
      return regulate_queue(sample, now - sample.send_time, report_interval);
  }
}

void RateController::handle_idle_sample(MonotonicTime now, const PathSample& sample) {
  queue_.add_sample(sample);
  discard_measurements(now);
}

bool RateController::detect_hidden_overflow(const PathSample& sample) {
  if (!queue_.may_overflow()) {
    // The detectors compare delivery rates, which are mostly noise once almost nothing arrives.
    const bool is_probe_lost = sustained_.send_rate > kLostProbeRatio * get_plausible_capacity() &&
                               sustained_.loss_fraction > kMaximumRandomLossFraction;
    return is_probe_lost || fast_overflow_.detect_overflow(sample) || slow_overflow_.detect_overflow(sample);
  }
  fast_overflow_.clear_samples();
  slow_overflow_.clear_samples();
  return false;
}

RateState RateController::select_state() const {
  if (!is_space_link() && queue_.get_delay() < queue_.get_target_delay() && loss_.has_excess_loss(sustained_))
    return RateState::kBackingOff;
  return has_capacity_increased() || queue_.is_queue_absent(recent_) ? RateState::kProbing
                                                                     : RateState::kRegulating;
}

Duration RateController::take_drain_duration(WallTime wall_time) {
  if (is_space_link()) return std::exchange(drain_duration_, 0s);
  const std::int64_t period_index = wall_time.time_since_epoch() / kGroundDrainPeriod;
  if (std::exchange(drain_period_index_, period_index) == period_index) return 0s;
  queue_.start_base_period();
  if (queue_.is_queue_absent(recent_) || recent_.utilization < kGroundDrainUtilization) return 0s;
  return from_seconds(kGroundDrainMargin * std::min(queue_.get_delay(), 2 * queue_.get_target_delay()));
}

std::size_t RateController::take_probe_bytes(MonotonicTime now) {
  if (now < next_padding_time_ || state_ == RateState::kShallowBuffer ||
      capacity_ > std::min(kDoubtfulCapacityRatio * get_plausible_capacity(),
                           to_bytes_per_second(kHighestPaddedCapacity)))
    return 0;
  next_padding_time_ = now + kPaddingInterval;
  return static_cast<std::size_t>(TrainDetector::kReportPacketBytes / 2 + kPaddingDuration * capacity_);
}

bool RateController::update_measurements(const PathSample& sample) {
  if (!queue_.add_sample(sample)) return false;
  const std::optional<PathMeasurement> recent = delay_window_.add_sample(sample);
  const std::optional<PathMeasurement> sustained = loss_window_.add_sample(sample);
  if (!recent || !sustained) return false;
  recent_ = *recent;
  sustained_ = *sustained;
  peak_delivery_rate_ = std::max(peak_delivery_rate_, std::min(sustained_.get_delivery_rate(), capacity_));
  return true;
}

void RateController::discard_measurements(MonotonicTime now) {
  capacity_change_time_ = now;
  delay_window_.clear_samples();
  loss_window_.clear_samples();
  plateau_.reset_plateau();
  loss_.reset_onset();
  fast_overflow_.clear_samples();
  slow_overflow_.clear_samples();
}

bool RateController::correct_high_capacity(MonotonicTime now, const PathSample& sample) {
  const std::optional<double> capacity = is_space_link() ? backlog_.detect_capacity(sample) : std::nullopt;
  if (!capacity || *capacity > kCollapsedCapacityRatio * capacity_) return false;
  state_ = RateState::kRegulating;
  uncongested_capacity_ = capacity_ = clamp_rate(*capacity);
  backlog_end_time_ = now + from_seconds(sample.later_bytes / capacity_);
  step_rate(now, capacity_);
  discard_measurements(now);
  return true;
}

bool RateController::correct_low_capacity(MonotonicTime now, const PathSample& sample) {
  const std::optional<double> capacity = train_.detect_higher_capacity(sample, capacity_);
  // A policer passes a train without delay.
  const bool may_be_policed = is_space_link() ? state_ == RateState::kShallowBuffer
                                              : train_.get_loss_free_packet_count() < kUncongestedPacketCount;
  if (!capacity || may_be_policed || capacity_ > kDoubtfulCapacityRatio * get_plausible_capacity())
    return false;
  state_ = RateState::kProbing;
  uncongested_capacity_ = capacity_ = std::min(*capacity, get_plausible_capacity());
  probe_increase_ = parameters_.first_probe_increase;
  step_rate(now, capacity_);
  discard_measurements(now);
  return true;
}

bool RateController::correct_random_loss(MonotonicTime now) {
  loss_.update_random_loss(recent_, sustained_,
                           queue_.get_delay() > queue_.get_negligible_delay() && !queue_.may_overflow());
  const bool is_within_plan = is_space_link() && sustained_.send_rate < kWithinPlanRatio * expected_rate_;
  if (is_within_plan && queue_.get_delay() < queue_.get_target_delay() / 2 &&
      loss_.has_excess_loss(sustained_))
    loss_.set_random_loss_fraction(std::min(sustained_.loss_fraction, kMaximumRandomLossFraction));
  const std::optional<double> earlier_rate = loss_.detect_needless_reduction(sustained_);
  if (earlier_rate) step_rate(now, capacity_ = *earlier_rate);
  return earlier_rate.has_value();
}

bool RateController::correct_base_delay(MonotonicTime now) {
  if (!is_space_link()) return false;  // On the ground, other flows can hold the queue constant.
  if (queue_.get_delay() <= queue_.get_target_delay()) uncongested_capacity_ = capacity_;
  // An overflowing queue is constant too.
  const bool is_overflow_likely =
      queue_.may_overflow() ? loss_.has_elevated_loss(sustained_) : loss_.has_excess_loss(sustained_);
  if (queue_.is_queue_absent(recent_) || is_overflow_likely || !recent_.is_pacer_limited()) {
    plateau_.reset_plateau();
    return false;
  }
  if (!plateau_.detect_plateau(now, queue_, recent_, capacity_)) return false;
  queue_.adopt_delay_as_base();
  capacity_ = std::clamp(uncongested_capacity_, capacity_, kMaximumRestoredCapacityRatio * capacity_);
  step_rate(now, capacity_);
  return true;
}

// The queue has drained, although enough was sent to sustain it at the known capacity.
bool RateController::has_capacity_increased() const {
  return is_space_link() && state_ == RateState::kRegulating &&
         queue_.get_delay() < queue_.get_negligible_delay() &&
         queue_.get_expected_delay() - queue_.get_delay() >
             kUnexpectedDrainRatio * queue_.get_target_delay() &&
         recent_.is_pacer_limited();
}

void RateController::probe_upward(MonotonicTime now) {
  if (has_capacity_increased()) {  // By an unknown factor, and a rate that is too high wastes no capacity.
    state_ = RateState::kProbing;
    probe_increase_ = kMaximumProbeIncrease;
    return raise_rate(now, std::max(capacity_, recent_.get_delivery_rate()), probe_increase_);
  }
  rate_ = std::max(rate_, capacity_);
  if (!recent_.is_pacer_limited() || recent_.send_rate < kPacerLimitedUtilization * rate_) return;
  state_ = RateState::kProbing;
  capacity_ = std::max(capacity_, std::min(rate_, recent_.service_rate));
  raise_rate(now, capacity_, probe_increase_);
  probe_increase_ = std::min(kMaximumProbeIncrease, probe_increase_ * kProbeIncreaseGrowth);
}

void RateController::back_off(MonotonicTime now) {
  state_ = RateState::kBackingOff;
  const double capacity =
      kBackOffCapacityShare * loss_.estimate_capacity(sustained_) / sustained_.utilization;
  capacity_ = std::max(kLowestBackOffRatio * rate_, std::min(rate_, capacity));
  probe_increase_ = kBackOffProbeIncrease;
  if (capacity_ != rate_) step_rate(now, capacity_);
}

void RateController::enter_shallow_buffer(MonotonicTime now) {
  state_ = RateState::kShallowBuffer;
  delivery_.emplace(now, sustained_, expected_rate_);
  capacity_ = clamp_rate(delivery_->get_capacity());
  step_rate(now, delivery_->get_rate(expected_rate_));
  // A deep queue that was already full at the first sample also shows no delay, until it has drained once.
  if (!std::exchange(is_batch_buffered_, false))
    drain_duration_ = from_seconds(kHiddenQueueDrainRatio * queue_.get_target_delay());
}

void RateController::track_delivery(MonotonicTime now, const PathSample& sample) {
  delivery_->add_sample(now, sample, get_plausible_capacity());
  capacity_ = clamp_rate(delivery_->get_capacity());
  rate_ = clamp_rate(delivery_->get_rate(expected_rate_));
  if (!queue_.may_overflow() || !queue_.is_queue_persistent(recent_)) return;
  state_ = RateState::kRegulating;  // The buffer is deep after all.
  loss_.set_random_loss_fraction(delivery_->get_random_loss_fraction());
}

void RateController::update_capacity() {
  const bool is_queue_persistent = queue_.is_queue_persistent(recent_);
  const bool is_queue_overlong = queue_.get_delay() > kOverlongQueueRatio * queue_.get_target_delay();
  const bool was_saturated = (is_queue_persistent && recent_.utilization > kSaturatingUtilization) ||
                             (is_queue_overlong && recent_.utilization > kOverlongQueueUtilization);
  if (queue_.may_overflow() && loss_.has_excess_loss(sustained_)) {
    capacity_ = std::max(capacity_ * kLowestCapacityRatio, loss_.estimate_capacity(sustained_));
  } else if (state_ == RateState::kProbing && recent_.service_rate > capacity_) {
    capacity_ = recent_.service_rate;
  } else if (was_saturated || recent_.service_rate > capacity_) {
    capacity_ +=
        (recent_.service_rate - capacity_) * std::clamp(recent_.duration / kCapacityAveragingDuration,
                                                        kMinimumCapacityWeight, kMaximumCapacityWeight);
  }
  capacity_ = clamp_rate(capacity_);
  is_batch_buffered_ |= is_queue_persistent;
  if (recent_.start_time < capacity_change_time_ + kPlanVerificationDuration)
    is_plan_accurate_ &= capacity_ > (1 - kPlanTolerance) * expected_rate_;
}

void RateController::regulate_queue(const PathSample& sample, Duration sample_age, Duration report_interval) {
  state_ = RateState::kRegulating;
  probe_increase_ = kFirstProbeIncrease;
  // The bias grows until the delay crosses its target, or until correct_base_delay() finds that it cannot.
  const double delay = queue_.get_delay();
  const double target_delay = queue_.get_target_delay();
  const double bias_step =
      (delay < target_delay ? target_delay : -target_delay) *
      std::clamp(kBiasPerSecond * to_seconds(report_interval), kMinimumBiasStep, kMaximumBiasStep);
  target_bias_ =
      bias_step * target_bias_ < 0 ? 0 : std::clamp(target_bias_ + bias_step, -target_delay, target_delay);

  // The sample is a round trip old. Acting on it without this prediction makes the rate oscillate.
  double predicted_delay = std::max(0.0, delay + sample.later_bytes / capacity_ - to_seconds(sample_age));
  // Packets beyond a full queue were dropped, and need not drain.
  if (loss_.has_excess_loss(sustained_)) predicted_delay = std::min(predicted_delay, delay);
  const double response_time =
      std::max(2 * to_seconds(report_interval) + recent_.duration, to_seconds(sample_age));
  const double largest_change =
      std::min(kMaximumRateCorrection, std::max(delay, target_delay) / response_time);
  rate_ = capacity_ * (1 + std::clamp((target_delay + target_bias_ - predicted_delay) / response_time,
                                      -largest_change, largest_change));
}

void RateController::step_rate(MonotonicTime now, double rate) {
  rate_ = clamp_rate(rate);
  step_time_ = now;
  target_bias_ = 0;
}

void RateController::raise_rate(MonotonicTime now, double base_rate, double increase) {
  step_rate(now,
            base_rate * (1 + (is_feedback_scarce_ ? std::min(increase, kScarceFeedbackIncrease) : increase)));
}

double RateController::clamp_rate(double rate) const {
  return std::clamp(rate, to_bytes_per_second(parameters_.minimum_rate), to_bytes_per_second(kMaximumRate));
}

}  // namespace obt
