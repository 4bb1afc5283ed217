#include "roles/station/push/forwarding_meter.h"

#include "format/manifest/fragment.h"

namespace obt {
namespace {

constexpr Duration kWindowTime = 500ms;

}  // namespace

void ForwardingMeter::record_backlog_start(MonotonicTime now) {
  if (get_stall_time(now) >= kWindowTime) previous_ = current_ = {now};
  progress_time_ = now;
}

void ForwardingMeter::record_acknowledgment(MonotonicTime now, std::uint64_t size_bytes) {
  progress_time_ = now;
  current_.size_bytes += size_bytes;
  if (now - current_.start_time >= kWindowTime) previous_ = std::exchange(current_, {now});
}

Duration ForwardingMeter::estimate_delay(MonotonicTime now, std::uint64_t backlog_bytes) const {
  std::uint64_t acknowledged_bytes = previous_.size_bytes + current_.size_bytes;
  if (acknowledged_bytes == 0)
    acknowledged_bytes = std::clamp<std::uint64_t>(backlog_bytes, 1, kMinimumSegmentBytes);
  const double seconds = to_seconds(now - previous_.start_time) * backlog_bytes / acknowledged_bytes;
  return from_seconds(std::min(seconds, to_seconds(kMaximumForwardingDelay)));
}

void SlowForwardingDetector::start_measurement(MonotonicTime now, std::uint64_t target_bytes) {
  start_time_ = now;
  unacknowledged_bytes_ = undelivered_bytes_ = target_bytes;
}

void SlowForwardingDetector::record_acknowledgment(MonotonicTime now, std::uint64_t size_bytes) {
  record_progress(now, unacknowledged_bytes_, size_bytes);
}

void SlowForwardingDetector::record_delivery(MonotonicTime now, std::uint64_t size_bytes) {
  record_progress(now, undelivered_bytes_, size_bytes);
}

void SlowForwardingDetector::record_progress(MonotonicTime now, std::uint64_t& remaining_bytes,
                                             std::uint64_t size_bytes) {
  if (!is_measuring()) return;
  remaining_bytes -= std::min(remaining_bytes, size_bytes);
  if (!is_measuring()) was_slow_ = now - start_time_ > kRateMeasurementTime;
}

bool SlowForwardingDetector::is_slow(MonotonicTime now) const {
  return was_slow_ || (is_measuring() && now - start_time_ > kRateMeasurementTime);
}

}  // namespace obt
