#include "transport/link/rate/packet_size_selector.h"

#include <cmath>

namespace obt {
namespace {

constexpr Duration kMaximumPacketDuration = 150ms;
constexpr std::size_t kSmallestPacketLimit = kMinimumDatagramBytes + kIpv4UdpHeaderBytes;
constexpr double kOverheadBytes = kIpv4UdpHeaderBytes + kPacketOverheadBytes;
constexpr double kAveragedPacketCount = 50'000;
constexpr double kMinimumPacketCount = 200;
// Bit errors change with the elevation, so jumbo frames are tried again, at doubling intervals.
constexpr Duration kFirstLimitDuration = 30s;
constexpr Duration kMaximumLimitDuration = 120s;

}  // namespace

std::size_t compute_largest_packet_bytes(BitRate rate) {
  return std::max(kSmallestPacketLimit, compute_capacity_bytes(rate, kMaximumPacketDuration));
}

double PacketSizeSelector::SizeClass::compute_efficiency() const {
  return get_delivered_fraction() * (1 - kOverheadBytes / get_packet_bytes());
}

double PacketSizeSelector::SizeClass::compute_uncertainty() const { return 1 / std::sqrt(sent_count); }

void PacketSizeSelector::add_sample(MonotonicTime now, const PathSample& sample) {
  const std::optional<PathSample> previous = std::exchange(previous_sample_, sample);
  if (!previous) return;
  const double sent_count = sample.sent_count - previous->sent_count;
  const double sent_bytes = sample.sent_bytes - previous->sent_bytes;
  const bool is_jumbo = sent_bytes > sent_count * kStandardMtu;
  if (is_jumbo && now < limit_end_time_) return;

  SizeClass& totals = is_jumbo ? jumbo_ : standard_;
  const double decay = std::exp(-sent_count / kAveragedPacketCount);
  totals = {totals.sent_count * decay + sent_count,
            totals.received_count * decay + sample.received_count - previous->received_count,
            totals.sent_bytes * decay + sent_bytes};
  if (std::min(jumbo_.sent_count, standard_.sent_count) >= kMinimumPacketCount &&
      jumbo_.compute_efficiency() + jumbo_.compute_uncertainty() <
          standard_.compute_efficiency() - standard_.compute_uncertainty())
    limit_packet_size(now);
}

// (1 - overhead / size) * exp(-loss_per_byte * size) is highest near sqrt(overhead / loss_per_byte).
void PacketSizeSelector::limit_packet_size(MonotonicTime now) {
  const double loss_per_byte =
      std::log(standard_.get_delivered_fraction() / jumbo_.get_delivered_fraction()) /
      (jumbo_.get_packet_bytes() - standard_.get_packet_bytes());
  const double best_bytes = loss_per_byte > 0 ? std::sqrt(kOverheadBytes / loss_per_byte) : kStandardMtu;
  limit_bytes_ = std::clamp<double>(best_bytes, kSafeMtu, kJumboMtu);
  limit_duration_ = std::clamp(2 * limit_duration_, kFirstLimitDuration, kMaximumLimitDuration);
  limit_end_time_ = now + limit_duration_;
  jumbo_ = {};
}

}  // namespace obt
