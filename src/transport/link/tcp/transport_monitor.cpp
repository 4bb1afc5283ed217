#include "transport/link/tcp/transport_monitor.h"

#include <algorithm>
#include <utility>

namespace obt {
namespace {

constexpr Duration kSampleInterval = 5ms;

constexpr Duration kMinimumRoundTrip = 5ms;  // Below it, any congestion control recovers from a loss quickly.
constexpr Duration kMinimumCongestionDelay = 4ms;
constexpr int kRoundTripsPerCongestionDelay = 40;  // On a long path, the flow's own bursts queue this long.
constexpr int kRandomEpisodeCount = 3;
// BBR causes losses itself, so only the host's congestion control can show whether they are still random.
// That takes a few round trips.
constexpr int kBbrRoundTripCount = 400;
constexpr Duration kMinimumBbrDuration = 10s;

constexpr Duration kBufferPeriod = 10s;
constexpr std::uint64_t kMinimumFullBufferBytes = kMebibyte;  // A smaller window means a busy receiver.
constexpr Duration kLimitLifetime = 60s;

bool has_queue(const TransportSample& sample) {
  // Jitter and delayed acknowledgments raise the deviation as well; a queue does not.
  return sample.round_trip - 2 * sample.round_trip_deviation - sample.minimum_round_trip >
         std::max(kMinimumCongestionDelay, sample.minimum_round_trip / kRoundTripsPerCongestionDelay);
}

}  // namespace

void TransportMonitor::start_connection() { connection_ = {}; }

void TransportMonitor::poll_socket(MonotonicTime now, StreamSocket& socket) {
  if (now < connection_.next_sample_time) return;
  connection_.next_sample_time = now + kSampleInterval;
  const TransportSample previous = std::exchange(connection_.sample, socket.sample_transport());
  if (connection_.sample.received_segment_count != previous.received_segment_count)
    connection_.segment_arrival_time = now - connection_.sample.silence_duration;
  if (connection_.sample.minimum_round_trip < kMinimumRoundTrip) return;
  if (connection_.requested_control == CongestionControl::kHostDefault || is_bbr_refused_)
    classify_loss(now, previous);
  measure_buffer_limit(now, previous);

  const CongestionControl control =
      now < random_loss_expiry_ ? CongestionControl::kBbr : CongestionControl::kHostDefault;
  if (std::exchange(connection_.requested_control, control) == control) return;
  const bool is_accepted = socket.set_congestion_control(control);
  if (control == CongestionControl::kHostDefault) return;
  is_bbr_refused_ = !is_accepted;
  refusal_expiry_ = is_accepted ? MonotonicTime::min() : now + kLimitLifetime;
}

void TransportMonitor::classify_loss(MonotonicTime now, const TransportSample& previous) {
  const TransportSample& sample = connection_.sample;
  if (sample.retransmitted_segment_count == previous.retransmitted_segment_count ||
      now < connection_.loss_episode_end) {
    return;
  }
  // The sender reacts to an overflow a round trip late, and repairs its losses in the next one.
  connection_.loss_episode_end = now + 2 * sample.round_trip;
  if (has_queue(previous) || has_queue(sample)) {
    random_episode_count_ = 0;
  } else if (sample.has_unsent_bytes && ++random_episode_count_ == kRandomEpisodeCount) {
    random_episode_count_ = 0;
    random_loss_expiry_ = now + std::max(kMinimumBbrDuration, kBbrRoundTripCount * sample.minimum_round_trip);
    connection_.requested_control = CongestionControl::kHostDefault;  // A refused request is repeated.
  }
}

void TransportMonitor::measure_buffer_limit(MonotonicTime now, const TransportSample& previous) {
  const TransportSample& sample = connection_.sample;
  if (now >= connection_.buffer_period_end) {
    connection_.buffer_period_end = now + kBufferPeriod;
    connection_.buffer_limited_duration = 0s;
  }
  if (std::max(sample.unacknowledged_bytes, previous.unacknowledged_bytes) < kMinimumFullBufferBytes) return;
  connection_.buffer_limited_duration += sample.buffer_limited_duration - previous.buffer_limited_duration;
  if (connection_.buffer_limited_duration > kBufferPeriod / 3) buffer_limit_expiry_ = now + kLimitLifetime;
}

TransportLimit TransportMonitor::get_limit(MonotonicTime now) const {
  if (now < refusal_expiry_) return TransportLimit::kCongestionControl;
  return now < buffer_limit_expiry_ ? TransportLimit::kSocketBuffers : TransportLimit::kNone;
}

}  // namespace obt
