// Chooses a packet size below the path MTU where that delivers more, or sooner. Sizes are of IP packets.
#pragma once

#include "transport/link/rate/path_monitor.h"

namespace obt {

// A longer packet would keep a very slow link silent until the peer times out.
std::size_t compute_largest_packet_bytes(BitRate rate);

// With bit errors, loss grows with the packet size, and can cost jumbo frames more than their headers save.
class PacketSizeSelector {
 public:
  void add_sample(MonotonicTime now, const PathSample& sample);
  std::size_t get_limit_bytes(MonotonicTime now) const {
    return now < limit_end_time_ ? limit_bytes_ : SIZE_MAX;
  }

 private:
  // Exponentially weighted totals.
  struct SizeClass {
    double sent_count = 0;
    double received_count = 0;
    double sent_bytes = 0;

    double get_packet_bytes() const { return sent_bytes / sent_count; }
    double get_delivered_fraction() const { return received_count / sent_count; }
    double compute_efficiency() const;
    double compute_uncertainty() const;
  };

  void limit_packet_size(MonotonicTime now);

  std::optional<PathSample> previous_sample_;
  SizeClass standard_;
  SizeClass jumbo_;
  std::size_t limit_bytes_ = 0;
  Duration limit_duration_{};
  MonotonicTime limit_end_time_ = MonotonicTime::min();
};

}  // namespace obt
