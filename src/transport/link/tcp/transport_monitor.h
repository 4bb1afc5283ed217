// Finds out what limits a TCP link: random loss, which needs another congestion control, or socket buffers.
//
// A loss-based congestion control shares a queue fairly, but collapses under random loss. BBR does not, but
// starves other flows in a short queue. journal/lossy-backhauls.md has the measurements.
#pragma once

#include "base/core/stream_socket.h"

namespace obt {

enum class TransportLimit { kNone, kCongestionControl, kSocketBuffers };

class TransportMonitor {
 public:
  void start_connection();  // What earlier connections showed of the path remains.
  // Samples `socket` if that is due, and selects its congestion control.
  void poll_socket(MonotonicTime now, StreamSocket& socket);

  TransportLimit get_limit(MonotonicTime now) const;
  // When data last arrived, even if it waits for the retransmission of earlier data.
  MonotonicTime get_segment_arrival_time() const { return connection_.segment_arrival_time; }
  Duration get_round_trip() const { return connection_.sample.round_trip; }  // It ends at a proxy.

 private:
  struct ConnectionState {
    TransportSample sample;  // The latest one.
    MonotonicTime next_sample_time = MonotonicTime::min();
    MonotonicTime segment_arrival_time = MonotonicTime::min();
    MonotonicTime loss_episode_end = MonotonicTime::min();
    MonotonicTime buffer_period_end = MonotonicTime::min();
    Duration buffer_limited_duration{};  // In that period.
    CongestionControl requested_control = CongestionControl::kHostDefault;
  };

  void classify_loss(MonotonicTime now, const TransportSample& previous);
  void measure_buffer_limit(MonotonicTime now, const TransportSample& previous);

  ConnectionState connection_;
  int random_episode_count_ = 0;  // Successive loss episodes without a queue.
  bool is_bbr_refused_ = false;
  MonotonicTime random_loss_expiry_ = MonotonicTime::min();
  MonotonicTime refusal_expiry_ = MonotonicTime::min();
  MonotonicTime buffer_limit_expiry_ = MonotonicTime::min();
};

}  // namespace obt
