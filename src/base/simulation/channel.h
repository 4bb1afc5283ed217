// The model of one link direction, without I/O. It applies, in order: window, MTU, a rate limiter,
// Gilbert loss, bit errors, and one-way delay. Times are offsets from any one origin.
#pragma once

#include <vector>

#include "base/core/datagram_socket.h"
#include "base/core/split_mix.h"

namespace obt {

inline constexpr std::size_t kDefaultMtu = 1500;
inline constexpr std::size_t kUnlimitedMtu = 65535;
inline constexpr BitRate kUnlimitedRate{1'000'000'000'000'000};
inline constexpr Duration kUnlimitedDuration = std::chrono::years(100);

inline constexpr Duration kDefaultLimiterDepth = 50ms;

enum class LimiterKind {
  kQueue,    // Drop-tail, followed by serialization at the rate.
  kPolicer,  // A token bucket: a packet passes at once, or is dropped.
};
inline constexpr std::array<std::string_view, 2> kLimiterKindNames = {"queue", "policer"};

struct RateLimiter {
  // Of the queue or the bucket, at the rate. It holds at least 8 packets, or 2 if it is below the default.
  Duration depth = kDefaultLimiterDepth;
  LimiterKind kind = LimiterKind::kQueue;

  bool operator==(const RateLimiter&) const = default;
};

struct ChannelWindow {
  Duration start{};
  Duration end = kUnlimitedDuration;
  BitRate rate = kUnlimitedRate;  // Of whole IP packets. 0 is a dead direction.
  double loss_fraction = 0;
  Duration delay{};
  double burst_packets = 1;  // The mean length of a loss burst; 1 means independent loss.
  RateLimiter limiter;
  double bit_error_rate = 0;  // A packet with any bit error is lost.
};

// Byte counts are of whole IP packets.
struct ChannelCounters {
  std::uint64_t offered_bytes = 0;
  std::uint64_t closed_packets = 0;  // Offered outside every window, or cut off by the end of one.
  std::uint64_t oversized_packets = 0;
  std::uint64_t queue_dropped_packets = 0;
  std::uint64_t serialized_packets = 0;  // They used the link, whether or not they were then lost.
  std::uint64_t serialized_bytes = 0;
  std::uint64_t delivered_packets = 0;
  std::uint64_t delivered_bytes = 0;

  ChannelCounters& operator+=(const ChannelCounters& other);
};

class Channel {
 public:
  // `windows` must not overlap. Queued packets carry over from one window to an adjacent one.
  Channel(std::vector<ChannelWindow> windows, std::size_t mtu, std::uint64_t seed,
          std::size_t header_bytes = kIpv4UdpHeaderBytes);

  // Offers one UDP datagram. Returns its arrival time, or nullopt if it is lost. Datagrams are queued
  // in the order of the calls, and their arrival times do not decrease.
  std::optional<Duration> transmit_datagram(Duration now, std::size_t payload_bytes);
  const ChannelCounters& get_counters() const { return counters_; }

 private:
  // Advances busy_until_ by one packet. Returns the window in which it ends, or null if it is cut off.
  const ChannelWindow* serialize_packet(std::size_t packet_bytes);
  bool is_limiter_full(Duration backlog, std::size_t packet_bytes) const;
  bool draw_loss(const ChannelWindow& window);
  bool draw_bit_error(const ChannelWindow& window, std::size_t packet_bytes);

  std::vector<ChannelWindow> windows_;
  std::size_t mtu_;
  std::size_t header_bytes_;
  SplitMix64 random_;
  std::size_t window_index_ = 0;  // Of the first window that ends after the latest `now`.
  Duration busy_until_ = Duration::min();
  Duration last_arrival_time_ = Duration::min();
  bool is_previous_packet_lost_ = false;
  ChannelCounters counters_;
};

}  // namespace obt
