// Chooses the pacing rate of one contact. docs/link.md has its states, and journal/rate-control.md the
// reasons.
#pragma once

#include "transport/link/rate/delay_patterns.h"
#include "transport/link/rate/delivery_tracker.h"
#include "transport/link/rate/loss_classifier.h"
#include "transport/link/rate/pacer.h"

namespace obt {

enum class RateState {
  kBlind,          // There is no feedback, so the rate is the expected one.
  kProbing,        // There is no queue, so the rate rises in each round trip.
  kRegulating,     // The rate holds the queue at its target.
  kBackingOff,     // Ground links: a buffer overflows without delay, and other flows may share it.
  kShallowBuffer,  // Space links: a buffer overflows without delay, so a DeliveryTracker sets the rate.
};

class RateController {
 public:
  RateController(LinkKind kind, BitRate expected_rate);
  RateController(const RateController&) = delete;
  RateController& operator=(const RateController&) = delete;

  BitRate get_rate() const {
    return to_bit_rate(std::min(std::max(rate_, get_rate_floor()), get_rate_limit()));
  }
  BitRate get_capacity() const { return to_bit_rate(capacity_); }
  PacingPolicy get_pacing_policy() const;
  MonotonicTime get_step_time() const { return step_time_; }
  void set_expected_rate(MonotonicTime now, BitRate expected_rate);
  // On a link that several contacts share, the rate stays close to this contact's share.
  void set_share(MonotonicTime now, std::optional<BitRate> share);
  void restore_expected_rate(MonotonicTime now);  // After other senders have left the bottleneck.
  void start_probing(MonotonicTime now);
  // The reports of an overflow would then take seconds, so the rate rises only in small steps.
  void set_feedback_scarce(bool is_scarce) { is_feedback_scarce_ = is_scarce && is_space_link(); }
  void handle_sample(MonotonicTime now, const PathSample& sample, Duration report_interval);
  // For a shared bottleneck, whose queue says nothing about the rate of a sender that has no data.
  void handle_idle_sample(MonotonicTime now, const PathSample& sample);
  void record_send_lateness(Duration lateness) { queue_.record_send_lateness(lateness); }
  // Returns how long to pause so that the queue drains; mostly 0.
  Duration take_drain_duration(WallTime wall_time);
  // Until then only feedback is sent, because a deep buffer is full.
  MonotonicTime get_backlog_end_time() const { return backlog_end_time_; }
  // Returns the size of a padding packet to send before the next report, which tests a low capacity; mostly
  // 0.
  std::size_t take_probe_bytes(MonotonicTime now);

 private:
  bool is_space_link() const { return parameters_.kind == LinkKind::kSpace; }
  // A capacity far below this must be confirmed continually. Other flows pay for a ground link's excess.
  double get_plausible_capacity() const {
    return is_space_link() ? std::max(expected_rate_, peak_delivery_rate_) : peak_delivery_rate_;
  }
  double get_rate_floor() const;
  double get_rate_limit() const;
  void update_batch_interval();
  bool update_measurements(const PathSample& sample);  // Returns whether they are new.
  void discard_measurements(MonotonicTime now);

  // Each corrects an estimate that was wrong, and then sets the rate and returns true.
  bool correct_high_capacity(MonotonicTime now, const PathSample& sample);
  bool correct_low_capacity(MonotonicTime now, const PathSample& sample);
  bool correct_random_loss(MonotonicTime now);
  bool correct_base_delay(MonotonicTime now);

  void drain_shared_queue();
  bool detect_hidden_overflow(const PathSample& sample);
  RateState select_state() const;
  bool has_capacity_increased() const;
  void probe_upward(MonotonicTime now);
  void back_off(MonotonicTime now);
  void enter_shallow_buffer(MonotonicTime now);
  void track_delivery(MonotonicTime now, const PathSample& sample);
  void update_capacity();
  void regulate_queue(const PathSample& sample, Duration sample_age, Duration report_interval);
  void step_rate(MonotonicTime now, double rate);
  void raise_rate(MonotonicTime now, double base_rate, double increase);
  double clamp_rate(double rate) const;

  // Rates are in bytes per second, and delays in seconds.
  const RateParameters& parameters_;
  RateState state_ = RateState::kBlind;
  double expected_rate_;
  double rate_;
  double rate_limit_ = std::numeric_limits<double>::max();
  double share_ = 0;
  MonotonicTime share_confirmation_time_;  // When it last rose, or the capacity was close to it.
  bool is_share_plausible_ = false;
  bool has_zero_share_ = false;
  bool has_drained_shared_queue_ = false;
  double capacity_;
  double uncongested_capacity_ = 0;  // capacity_ when the queue was last below its target.
  double peak_delivery_rate_ = 0;    // Since expected_rate_ last changed.
  double probe_increase_;
  double target_bias_ = 0;
  bool is_plan_accurate_ = true;
  bool is_feedback_scarce_ = false;
  Duration batch_interval_{};
  bool is_batch_buffered_ = false;  // The bottleneck has been seen to hold a whole batch.
  MonotonicTime step_time_;         // Packets sent earlier do not show the effect of the last step_rate().
  MonotonicTime capacity_change_time_;  // Packets sent earlier are not measured.
  MonotonicTime backlog_end_time_;
  MonotonicTime next_padding_time_;
  Duration drain_duration_{};
  std::int64_t drain_period_index_ = 0;

  MeasurementWindow delay_window_;
  MeasurementWindow loss_window_;  // Longer on a slow link, because loss needs more packets to measure.
  PathMeasurement recent_;         // Over delay_window_.
  PathMeasurement sustained_;      // Over loss_window_.
  QueueEstimator queue_;
  LossClassifier loss_;
  OverflowDetector fast_overflow_;  // Of a probe.
  OverflowDetector slow_overflow_;  // Of a rate that drifts upward, because the target exceeds the buffer.
  PlateauDetector plateau_;
  BacklogDetector backlog_;
  TrainDetector train_;
  std::optional<DeliveryTracker> delivery_;  // In kShallowBuffer.
};

}  // namespace obt
