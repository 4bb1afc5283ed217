// Measures the rate at which other ground nodes acknowledge a station's backlog. No I/O.
#pragma once

#include "base/core/units.h"

namespace obt {

class ForwardingMeter {
 public:
  // Call it when a backlog appears, because the idle time before it says nothing about the rate.
  void record_backlog_start(MonotonicTime now);
  void record_acknowledgment(MonotonicTime now, std::uint64_t size_bytes);
  // Uses the rate over the last 0.5 s to 1 s of acknowledgments and the time since.
  // Before the first acknowledgment, this assumes that one segment is about to be acknowledged.
  Duration estimate_delay(MonotonicTime now, std::uint64_t backlog_bytes) const;
  // The time since the last acknowledgment or the start of the backlog.
  Duration get_stall_time(MonotonicTime now) const { return now - progress_time_; }

 private:
  struct Window {
    MonotonicTime start_time;
    std::uint64_t size_bytes = 0;
  };

  Window previous_;
  Window current_;
  MonotonicTime progress_time_;
};

// Decides whether a backlog moves at less than a minimum rate. Idle time and latency do not count against it.
class SlowForwardingDetector {
 public:
  // The current measurement ends once target_bytes are acknowledged, or delivered. Nobody acknowledges what
  // was on its way when another station delivered the file.
  void start_measurement(MonotonicTime now, std::uint64_t target_bytes);
  void record_acknowledgment(MonotonicTime now, std::uint64_t size_bytes);
  void record_delivery(MonotonicTime now, std::uint64_t size_bytes);
  bool is_measuring() const { return unacknowledged_bytes_ > 0 && undelivered_bytes_ > 0; }
  // Whether the last or the current measurement exceeds kRateMeasurementTime.
  bool is_slow(MonotonicTime now) const;

 private:
  void record_progress(MonotonicTime now, std::uint64_t& remaining_bytes, std::uint64_t size_bytes);

  MonotonicTime start_time_;
  std::uint64_t unacknowledged_bytes_ = 0;
  std::uint64_t undelivered_bytes_ = 0;
  bool was_slow_ = false;
};

inline constexpr Duration kRateMeasurementTime = 4s;
inline constexpr Duration kMaximumForwardingDelay = 24h;

}  // namespace obt
