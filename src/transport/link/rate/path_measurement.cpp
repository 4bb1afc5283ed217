#include "transport/link/rate/path_measurement.h"

namespace obt {
namespace {

constexpr std::uint64_t kMinimumBytes = 8000;
constexpr std::size_t kMaximumSampleCount = 64;
constexpr double kMinimumArrivalCompression = 0.7;  // Bounds the error from a stall at the window's start.

}  // namespace

std::optional<PathMeasurement> MeasurementWindow::add_sample(const PathSample& sample) {
  const auto is_old_enough = [&](const PathSample& start, std::uint64_t size_bytes) {
    return sample.send_time - start.send_time >= minimum_duration_ &&
           sample.sent_bytes - start.sent_bytes >= size_bytes;
  };
  if (samples_.size() == kMaximumSampleCount) samples_.pop_front();
  samples_.push_back(sample);
  if (!is_old_enough(samples_.front(), kMinimumBytes)) return std::nullopt;
  while (is_old_enough(samples_[1], preferred_bytes_)) samples_.pop_front();
  return measure_path(samples_.front(), sample);
}

PathMeasurement measure_path(const PathSample& start, const PathSample& end) {
  const double duration = to_seconds(end.send_time - start.send_time);
  const double delay_growth = to_seconds(end.one_way_delay - start.one_way_delay);
  const double sent_bytes = end.sent_bytes - start.sent_bytes;
  const double packet_count = end.sent_count - start.sent_count;
  return PathMeasurement{
      .start_time = start.send_time,
      .duration = duration,
      .packet_count = packet_count,
      .send_rate = sent_bytes / duration,
      .service_rate = sent_bytes / std::max(duration + delay_growth, duration * kMinimumArrivalCompression),
      .loss_fraction = std::clamp(1 - (end.received_count - start.received_count) / packet_count, 0.0, 0.99),
      .utilization = sent_bytes / (sent_bytes + end.unused_bytes - start.unused_bytes),
      .delay_growth = delay_growth};
}

}  // namespace obt
