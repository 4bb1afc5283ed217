#include "base/simulation/channel.h"

#include <algorithm>
#include <cmath>

namespace obt {
namespace {

constexpr std::size_t kMinimumQueuePackets = 8;
constexpr std::size_t kMinimumShallowQueuePackets = 2;

}  // namespace

ChannelCounters& ChannelCounters::operator+=(const ChannelCounters& other) {
  offered_bytes += other.offered_bytes;
  closed_packets += other.closed_packets;
  oversized_packets += other.oversized_packets;
  queue_dropped_packets += other.queue_dropped_packets;
  serialized_packets += other.serialized_packets;
  serialized_bytes += other.serialized_bytes;
  delivered_packets += other.delivered_packets;
  delivered_bytes += other.delivered_bytes;
  return *this;
}

Channel::Channel(std::vector<ChannelWindow> windows, std::size_t mtu, std::uint64_t seed,
                 std::size_t header_bytes)
    : windows_(std::move(windows)), mtu_(mtu), header_bytes_(header_bytes), random_(seed) {
  std::erase_if(windows_, [](const ChannelWindow& window) {
    return window.rate.bits_per_second == 0 || window.end <= window.start;
  });
  std::ranges::sort(windows_, {}, &ChannelWindow::start);
}

std::optional<Duration> Channel::transmit_datagram(Duration now, std::size_t payload_bytes) {
  const std::size_t packet_bytes = payload_bytes + header_bytes_;
  counters_.offered_bytes += packet_bytes;
  while (window_index_ < windows_.size() && windows_[window_index_].end <= now) ++window_index_;
  if (window_index_ == windows_.size() || now < windows_[window_index_].start) {
    ++counters_.closed_packets;
    return std::nullopt;
  }
  if (packet_bytes > mtu_) {
    ++counters_.oversized_packets;
    return std::nullopt;
  }
  busy_until_ = std::max(busy_until_, now);
  if (is_limiter_full(busy_until_ - now, packet_bytes)) {
    ++counters_.queue_dropped_packets;
    return std::nullopt;
  }
  const ChannelWindow* window = serialize_packet(packet_bytes);
  if (window == nullptr) {
    ++counters_.closed_packets;
    return std::nullopt;
  }
  ++counters_.serialized_packets;
  counters_.serialized_bytes += packet_bytes;
  if (draw_loss(*window) || draw_bit_error(*window, packet_bytes)) return std::nullopt;
  ++counters_.delivered_packets;
  counters_.delivered_bytes += packet_bytes;
  const Duration departure_time = window->limiter.kind == LimiterKind::kPolicer ? now : busy_until_;
  last_arrival_time_ = std::max(last_arrival_time_, departure_time + window->delay);
  return last_arrival_time_;
}

bool Channel::is_limiter_full(Duration backlog, std::size_t packet_bytes) const {
  const ChannelWindow& window = windows_[window_index_];
  const std::size_t minimum_packet_count =
      window.limiter.depth < kDefaultLimiterDepth ? kMinimumShallowQueuePackets : kMinimumQueuePackets;
  const std::size_t full_packet_bytes = std::max(packet_bytes, std::min(mtu_, kDefaultMtu));
  if (backlog < window.limiter.depth) return false;
  std::uint64_t queued_bytes = 0;
  for (std::size_t index = window_index_; index < windows_.size() && windows_[index].start < busy_until_;
       ++index) {
    const ChannelWindow& part = windows_[index];
    queued_bytes += compute_capacity_bytes(
        part.rate, std::min(part.end, busy_until_) - std::max(part.start, busy_until_ - backlog));
  }
  return queued_bytes >= minimum_packet_count * full_packet_bytes;
}

const ChannelWindow* Channel::serialize_packet(std::size_t packet_bytes) {
  std::uint64_t remaining_bytes = packet_bytes;
  for (std::size_t index = window_index_; index < windows_.size(); ++index) {
    const ChannelWindow& window = windows_[index];
    if (window.start > busy_until_) break;
    if (window.end <= busy_until_) continue;
    const Duration end_time = busy_until_ + *compute_transmission_time(remaining_bytes, window.rate);
    if (end_time <= window.end) {
      busy_until_ = end_time;
      return &window;
    }
    remaining_bytes -= compute_capacity_bytes(window.rate, window.end - busy_until_);
    busy_until_ = window.end;
  }
  return nullptr;
}

bool Channel::draw_loss(const ChannelWindow& window) {
  double probability = window.loss_fraction;
  if (window.burst_packets > 1 && window.loss_fraction > 0 && window.loss_fraction < 1) {
    // Every burst is followed by a delivered packet, so a high loss_fraction needs longer bursts.
    const double loss_odds = window.loss_fraction / (1 - window.loss_fraction);
    const double recovery_probability = 1 / std::max(window.burst_packets, loss_odds);
    probability = is_previous_packet_lost_ ? 1 - recovery_probability : recovery_probability * loss_odds;
  }
  is_previous_packet_lost_ = random_.draw_fraction() < probability;
  return is_previous_packet_lost_;
}

bool Channel::draw_bit_error(const ChannelWindow& window, std::size_t packet_bytes) {
  return window.bit_error_rate > 0 &&
         random_.draw_fraction() >= std::pow(1 - window.bit_error_rate, 8 * packet_bytes);
}

}  // namespace obt
