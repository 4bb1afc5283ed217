#include "roles/orbital/neighbors/read_window.h"

namespace obt {
namespace {

// The target covers the holder's disk and the receiver's, and a repair round on each hop.
constexpr Duration kBaseTargetLatency = 250ms;
constexpr int kTargetRoundTripsPerHop = 3;
constexpr Duration kInitialWindowDuration = 50ms;
constexpr std::uint64_t kMinimumReadWindowBytes = 2 * std::uint64_t{kMinimumSegmentBytes};
// Each relay stores a whole read before it forwards it, so a longer route gets smaller ones.
constexpr std::uint64_t kBaseReadCount = 8;
constexpr std::uint64_t kReadCountPerHop = 4;
constexpr Duration kBaseReadTimeout = 2s;
constexpr int kLatenciesPerTimeout = 3;
constexpr int kLatencySmoothingCount = 8;
constexpr Duration kMinimumBackoff = 1s;
constexpr Duration kMaximumBackoff = 60s;

}  // namespace

void ReadWindow::set_route(std::size_t hop_count, BitRate rate, Duration round_trip_time) {
  hop_count_ = hop_count;
  first_hop_rate_ = rate;
  target_latency_ =
      kBaseTargetLatency + kTargetRoundTripsPerHop * static_cast<int>(hop_count) * round_trip_time;
  if (window_bytes_ == 0) {
    window_bytes_ = std::clamp(compute_capacity_bytes(rate, kInitialWindowDuration), kMinimumReadWindowBytes,
                               kMaximumReadWindowBytes);
  }
}

std::uint64_t ReadWindow::compute_read_bytes(std::uint32_t segment_bytes) const {
  if (outstanding_bytes_ >= window_bytes_) return 0;
  const std::uint64_t size_bytes =
      std::min(window_bytes_ / (kBaseReadCount + kReadCountPerHop * hop_count_), kMaximumReadBytes);
  return std::max<std::uint64_t>(size_bytes / segment_bytes, 1) * segment_bytes;
}

void ReadWindow::add_read(std::uint64_t number, const Read& read) {
  reads_.emplace(number, read);
  outstanding_bytes_ += read.range.size();
}

// The window doubles in each round trip until a read is late, and then changes more slowly.
std::optional<ReadWindow::Read> ReadWindow::take_answered_read(std::uint64_t number, MonotonicTime now) {
  const auto entry = reads_.extract(number);
  if (!entry) return std::nullopt;
  const Read& read = entry.mapped();
  const Duration latency = now - read.send_time;
  latency_ = latency_ == 0s ? latency : latency_ + (latency - latency_) / kLatencySmoothingCount;
  if (latency > target_latency_) {
    has_found_limit_ = true;
    window_bytes_ -= std::min(read.range.size() / 3, window_bytes_ - kMinimumReadWindowBytes);
  } else if (2 * outstanding_bytes_ >= window_bytes_) {
    const bool is_near_limit = has_found_limit_ && 2 * latency > target_latency_;
    window_bytes_ =
        std::min(window_bytes_ + read.range.size() / (is_near_limit ? 4 : 1), kMaximumReadWindowBytes);
  }
  outstanding_bytes_ -= read.range.size();
  return read;
}

std::vector<ReadWindow::Read> ReadWindow::take_all_reads() {
  std::vector<Read> reads;
  reads.reserve(reads_.size());
  for (const auto& [number, read] : std::exchange(reads_, {})) reads.push_back(read);
  outstanding_bytes_ = 0;
  return reads;
}

bool ReadWindow::has_timed_out(MonotonicTime now) const {
  return !reads_.empty() && now - reads_.begin()->second.send_time >
                                kBaseReadTimeout + kLatenciesPerTimeout * std::max(latency_, target_latency_);
}

void ReadWindow::back_off(MonotonicTime now) {
  backoff_ = now > retry_time_ + kMaximumBackoff ? kMinimumBackoff : std::min(2 * backoff_, kMaximumBackoff);
  retry_time_ = now + backoff_;
  window_bytes_ = kMinimumReadWindowBytes;
  latency_ = std::max(latency_, kBaseReadTimeout);
  has_found_limit_ = true;
}

BitRate ReadWindow::estimate_rate() const {
  if (!has_found_limit_) return first_hop_rate_;
  return {static_cast<std::uint64_t>(8.0 * window_bytes_ / to_seconds(std::max<Duration>(latency_, 1ms)))};
}

}  // namespace obt
