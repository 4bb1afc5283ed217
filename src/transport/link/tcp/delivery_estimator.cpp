#include "transport/link/tcp/delivery_estimator.h"

#include <algorithm>

namespace obt {
namespace {

constexpr Duration kMinimumSampleDuration = 250ms;
constexpr std::size_t kSampleCount = 4;  // Their maximum outlasts a slow start or a retransmission timeout.
constexpr int kRoundTripSmoothingDivisor = 8;

}  // namespace

void DeliveryEstimator::record_idle() {
  if (!marks_.empty()) marks_.back().is_idle = true;
}

void DeliveryEstimator::record_acknowledgment(MonotonicTime now, std::uint64_t offset, Duration hold_time) {
  std::optional<SentMark> mark;
  for (; !marks_.empty() && marks_.front().end_offset <= offset; marks_.pop_front()) {
    mark = marks_.front();
    was_idle_in_sample_ |= mark->is_idle;
  }
  if (!mark) return;
  round_trip_ +=
      (std::max<Duration>(now - mark->time - hold_time, 0s) - round_trip_) / kRoundTripSmoothingDivisor;

  const Duration duration = now - sample_start_time_;
  // A retransmission holds back the acknowledgments of a round trip, and then releases them at once.
  if (duration < std::max(kMinimumSampleDuration, round_trip_)) return;
  const BitRate rate{
      static_cast<std::uint64_t>(8.0 * (offset - sample_start_offset_) / to_seconds(duration))};
  // A sender that was idle has measured only a lower bound.
  if (!was_idle_in_sample_ || rate > get_rate()) rates_.push_back(rate);
  if (rates_.size() > kSampleCount) rates_.pop_front();
  sample_start_time_ = now;
  sample_start_offset_ = offset;
  was_idle_in_sample_ = mark->is_idle;
}

BitRate DeliveryEstimator::get_rate() const { return std::ranges::max(rates_); }

}  // namespace obt
