// Measures the rate at which other ground nodes acknowledge a station's backlog. No I/O.
#pragma once

#include "core/units.h"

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

inline constexpr Duration kMaximumForwardingDelay = 24h;

}  // namespace obt
