// Chooses the pacing rate of one contact. See journal/rate-control.md.
//
// It holds a short standing queue at the bottleneck, measured by one-way delay, and probes upward whenever
// that queue is absent. Random loss has no effect. Loss that rises with the rate is a buffer too small to
// show delay; it undoes probing, but never takes a space link below its planned rate.
#pragma once

#include "link/rate/pacer.h"
#include "link/rate/path_expectation.h"
#include "link/rate/path_measurement.h"

namespace obt {

class RateController {
 public:
  RateController(LinkKind kind, BitRate expected_rate);

  BitRate get_rate() const;
  PacingPolicy get_pacing_policy() const;
  MonotonicTime get_step_time() const { return step_time_; }
  void set_expected_rate(MonotonicTime now, BitRate expected_rate);
  // Saves wake-ups. The longer queue costs a little capacity at the end of the pass.
  void use_long_batches();
  void start_probing(MonotonicTime now);  // Until then the rate equals the expected rate.
  void handle_sample(MonotonicTime now, const PathSample& sample, Duration report_interval);

  // The sender ran this late. The standing queue grows to keep a space link busy through such stalls.
  void record_send_lateness(Duration lateness);
  // Returns how long to pause so that the queue drains and the base delay can be measured again; mostly 0.
  // Pauses start at whole seconds of wall time, so flows that share a bottleneck pause together.
  Duration take_drain_duration(WallTime wall_time);

 private:
  // The start of a period of constant queueing delay.
  struct DelayPlateau {
    MonotonicTime start_time;
    double queue_delay = 0;
    double send_rate = 0;
    double capacity = 0;
  };

  bool add_sample(const PathSample& sample);                    // Returns whether the measurements are new.
  double predict_delay_growth(const PathSample& sample) const;  // Since last_sample_.
  bool has_capacity_increased() const;
  bool is_delay_spike(const PathSample& sample) const;
  double get_target_delay() const;
  double get_negligible_delay() const;
  bool is_queue_absent() const;
  bool may_queue_overflow() const;
  bool has_excess_loss() const;

  bool update_base_loss(MonotonicTime now);  // Both return true if they also set the rate.
  bool update_base_delay(MonotonicTime now);
  void reduce_after_overflow(MonotonicTime now);
  void probe_upward(MonotonicTime now);
  void probe_after_capacity_increase(MonotonicTime now);
  void update_capacity();
  void regulate_queue(double predicted_delay, Duration report_interval, Duration sample_age);
  void step_rate(MonotonicTime now, double rate);

  // Rates are in bytes per second, and delays in seconds.
  LinkKind kind_;
  Duration batch_interval_;
  double expected_rate_;
  double rate_;
  double capacity_;
  double uncongested_capacity_ = 0;  // capacity_ when the queue was last below its target.
  bool has_feedback_ = false;
  bool is_probing_ = false;
  double probe_increase_;
  MonotonicTime step_time_;  // Packets sent earlier do not show the effect of the last step_rate().
  MonotonicTime planned_change_time_;
  bool is_plan_accurate_ = true;
  double target_bias_ = 0;
  double peak_lateness_ = 0;
  std::int64_t drain_period_index_ = 0;

  MeasurementWindow delay_window_;
  MeasurementWindow loss_window_;  // Longer on a slow link, because loss needs more packets to measure.
  PathMeasurement recent_;         // Over delay_window_.
  PathMeasurement sustained_;      // Over loss_window_.
  std::optional<PathSample> last_sample_;
  bool has_skipped_sample_ = false;
  double queue_delay_ = 0;
  double expected_queue_delay_ = 0;      // What capacity_ and the previous sample predicted for queue_delay_.
  MonotonicTime visible_overflow_time_;  // When queue_delay_ was last long enough to explain loss.

  Duration base_delay_ = Duration::max();
  std::array<Duration, 2> period_minimum_delays_{Duration::max(), Duration::max()};  // Current, previous.
  double base_loss_fraction_;
  double drained_loss_fraction_;  // The loss that the last drain has already examined.
  std::optional<DelayPlateau> delay_plateau_;
  std::optional<PathMeasurement> excess_loss_onset_;
};

}  // namespace obt
