// Matches the peer's path reports with the packets sent, to measure delay and loss.
#pragma once

#include <deque>

#include "transport/link/session/packet_format.h"

namespace obt {

// The state of the path as one packet crossed it. Counts are totals up to and including that packet.
struct PathSample {
  MonotonicTime send_time;
  Duration one_way_delay{};  // Includes the constant offset between the two monotonic clocks.
  Duration round_trip_time{};
  std::uint64_t sent_bytes = 0;
  std::uint64_t train_bytes = 0;  // The part of sent_bytes that left at send_time.
  double unused_bytes = 0;        // See Pacer::get_unused_bytes().
  std::uint64_t sent_count = 0;
  std::uint64_t received_count = 0;
  std::uint64_t later_bytes = 0;  // Sent between that packet and the arrival of its report.
};

class PathMonitor {
 public:
  PathMonitor(Duration assumed_round_trip_time, double assumed_loss_fraction);

  // Call it for consecutive packet numbers.
  void record_sent_packet(MonotonicTime now, std::uint64_t packet_number, std::size_t size_bytes,
                          double unused_bytes);
  // Returns nullopt if the report names no packet that is newer than the previous sample's.
  std::optional<PathSample> handle_report(MonotonicTime now, const PathReport& report);

  Duration get_round_trip_time() const { return round_trip_time_; }
  Duration get_minimum_round_trip_time() const { return minimum_round_trip_time_; }
  double get_loss_fraction() const { return std::max(0.0, lost_weight_ / sent_weight_); }

 private:
  // Packets of equal size that were sent at the same time.
  struct SentBurst {
    Range packet_numbers;
    MonotonicTime time;
    std::size_t packet_bytes = 0;
    std::uint64_t preceding_bytes = 0;
    std::uint64_t train_start_bytes = 0;  // Sent before `time`.
    double unused_bytes = 0;
  };

  Duration compute_one_way_delay(MonotonicTime send_time, std::uint16_t arrival_tick,
                                 Duration round_trip_time) const;
  void update_loss_fraction(const PathSample& previous, const PathSample& sample);

  std::deque<SentBurst> bursts_;
  std::uint64_t sent_bytes_ = 0;
  std::optional<PathSample> previous_sample_;
  Duration round_trip_time_;
  Duration minimum_round_trip_time_ = round_trip_time_;  // The assumption, until the first sample.
  double sent_weight_;
  double lost_weight_;
};

}  // namespace obt
