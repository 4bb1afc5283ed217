// The reads that are outstanding at one neighbor. Their total follows their latency, which bounds the queues
// of all relays on the route without a message from any of them.
#pragma once

#include "roles/orbital/neighbors/neighbor_messages.h"

namespace obt {

class ReadWindow {
 public:
  struct Read {
    TransferId pull_id;
    Encoding encoding = Encoding::kPayload;
    Range range;
    MonotonicTime send_time;
  };

  // The rate and the round trip time are those of the first hop.
  void set_route(std::size_t hop_count, BitRate rate, Duration round_trip_time);

  // The size of the next read, a multiple of segment_bytes. 0 while the window is full.
  std::uint64_t compute_read_bytes(std::uint32_t segment_bytes) const;
  void add_read(std::uint64_t number, const Read& read);
  std::optional<Read> take_answered_read(std::uint64_t number, MonotonicTime now);
  std::vector<Read> take_all_reads();

  bool has_timed_out(MonotonicTime now) const;
  void back_off(MonotonicTime now);  // After a timeout or wrong data.
  bool is_backing_off(MonotonicTime now) const { return now < retry_time_; }
  std::uint64_t get_window_bytes() const { return window_bytes_; }
  BitRate estimate_rate() const;

 private:
  std::map<std::uint64_t, Read> reads_;  // By number, which ascends.
  std::uint64_t outstanding_bytes_ = 0;
  std::uint64_t window_bytes_ = 0;
  std::size_t hop_count_ = 1;
  BitRate first_hop_rate_;
  Duration target_latency_{};
  Duration latency_{};            // Smoothed.
  bool has_found_limit_ = false;  // A read has exceeded target_latency_.
  Duration backoff_{};
  MonotonicTime retry_time_ = MonotonicTime::min();
};

}  // namespace obt
