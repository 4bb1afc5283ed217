// A token bucket, counted in IP packet bytes.
#pragma once

#include <algorithm>

#include "base/core/units.h"

namespace obt {

// For a bottleneck that may buffer as little as 1 ms.
inline constexpr Duration kFineBatchInterval = 500us;
inline constexpr Duration kFineBurstDuration = 2ms;

struct PacingPolicy {
  BitRate rate;
  // Packets leave in batches, because a wake-up costs as much as sending 100 of them (journal/data-path.md).
  Duration batch_interval{};
  Duration burst_duration{};  // After a pause of the sender, up to this much unused time is made up.
};

class Pacer {
 public:
  Pacer(MonotonicTime now, std::size_t socket_buffer_bytes)
      : update_time_(now),
        batch_deadline_(now),
        socket_buffer_bytes_(socket_buffer_bytes),
        batch_bytes_(std::min(0.9 * socket_buffer_bytes, compute_burst_bytes() / 2)) {}

  void add_credit(MonotonicTime now, const PacingPolicy& policy) {
    bytes_per_second_ = static_cast<double>(policy.rate.bits_per_second) / 8;
    const double unlimited_credit_bytes = credit_bytes_ + bytes_per_second_ * to_seconds(now - update_time_);
    credit_bytes_ = std::min({unlimited_credit_bytes, bytes_per_second_ * to_seconds(policy.burst_duration),
                              compute_burst_bytes()});
    unused_bytes_ += unlimited_credit_bytes - credit_bytes_;
    update_time_ = now;
    batch_deadline_ = now + policy.batch_interval;
  }
  void consume_credit(std::size_t size_bytes) { credit_bytes_ -= static_cast<double>(size_bytes); }
  bool has_credit() const { return credit_bytes_ >= 0; }
  double get_unused_bytes() const { return unused_bytes_; }  // The total of credit that expired.

  // When the credit reaches size_bytes, which may be negative.
  MonotonicTime get_credit_time(double size_bytes) const {
    if (credit_bytes_ >= size_bytes) return update_time_;
    return update_time_ + from_seconds((size_bytes - credit_bytes_) / bytes_per_second_) + 1ns;
  }
  // When to send again after the credit ran out. Waiting for a batch saves wake-ups and system calls.
  MonotonicTime get_next_batch_time() const {
    return std::clamp(batch_deadline_, get_credit_time(0), get_credit_time(batch_bytes_));
  }

 private:
  // Well below a receiver's socket buffer, and enough for a short stall of a link faster than 3 Gbit/s.
  double compute_burst_bytes() const {
    return std::clamp<double>(0.4 * socket_buffer_bytes_, 1.5 * kMebibyte,
                              std::max<double>(3 * kMebibyte, bytes_per_second_ * to_seconds(8ms)));
  }

  MonotonicTime update_time_;
  MonotonicTime batch_deadline_;
  double socket_buffer_bytes_;
  double bytes_per_second_ = 1;
  double batch_bytes_;
  double credit_bytes_ = 0;
  double unused_bytes_ = 0;
};

}  // namespace obt
