// Measures a stream's capacity and round trip from the peer's acknowledgments. The kernel's own figures would
// end at a proxy.
#pragma once

#include <deque>

#include "base/core/units.h"

namespace obt {

class DeliveryEstimator {
 public:
  DeliveryEstimator(MonotonicTime now, BitRate initial_rate, Duration initial_round_trip)
      : rates_{initial_rate}, round_trip_(initial_round_trip), sample_start_time_(now) {}

  void record_sent(MonotonicTime now, std::uint64_t end_offset) { marks_.push_back({end_offset, now}); }
  void record_idle();  // The sender has nothing further to send.
  void record_acknowledgment(MonotonicTime now, std::uint64_t offset, Duration hold_time);

  BitRate get_rate() const;
  Duration get_round_trip() const { return round_trip_; }

 private:
  struct SentMark {
    std::uint64_t end_offset = 0;
    MonotonicTime time;
    bool is_idle = false;
  };

  std::deque<SentMark> marks_;
  std::deque<BitRate> rates_;  // The latest samples.
  Duration round_trip_;
  MonotonicTime sample_start_time_;
  std::uint64_t sample_start_offset_ = 0;
  bool was_idle_in_sample_ = true;
};

}  // namespace obt
