#include "transport/link/rate/delay_patterns.h"

namespace obt {
namespace {

constexpr double kPlateauTargetFraction = 1.0 / 3;  // The delay may vary by this much.
constexpr double kMinimumPlateauMeasurementCount = 5;
constexpr double kMaximumPlateauMeasurementCount = 50;
constexpr Duration kMinimumBacklogGrowth = 20ms;
constexpr std::size_t kBacklogSampleCount = 5;
constexpr double kDelayUncertainty = 0.002;
constexpr double kRefutingCapacityRatio = 2;
constexpr double kQueueFreeUtilization = 0.5;

}  // namespace

bool PlateauDetector::detect_plateau(MonotonicTime now, const QueueEstimator& queue,
                                     const PathMeasurement& recent, double capacity) {
  if (!start_ ||
      std::abs(queue.get_delay() - start_->queue_delay) > kPlateauTargetFraction * queue.get_target_delay() ||
      to_seconds(now - start_->time) > kMaximumPlateauMeasurementCount * recent.duration) {
    start_ = {now, queue.get_delay(), recent.send_rate, capacity};
  }
  if (to_seconds(now - start_->time) < kMinimumPlateauMeasurementCount * recent.duration) return false;
  const auto [lower_ratio, higher_ratio] =
      std::minmax({recent.send_rate / start_->send_rate, capacity / start_->capacity});
  if (higher_ratio > kSignificantRateRatio && lower_ratio < 1 / kSignificantRateRatio) return false;
  reset_plateau();
  return true;
}

std::optional<double> BacklogDetector::detect_capacity(const PathSample& sample) {
  if (!samples_.empty() && sample.one_way_delay - samples_.back().one_way_delay <
                               std::max(kMinimumBacklogGrowth, sample.send_time - samples_.back().send_time))
    samples_.clear();
  samples_.push_back(sample);
  if (samples_.size() < kBacklogSampleCount) return std::nullopt;
  const PathSample first = std::exchange(samples_, {}).front();
  return (sample.sent_bytes - first.sent_bytes) /
         to_seconds(sample.send_time - first.send_time + sample.one_way_delay - first.one_way_delay);
}

std::optional<double> TrainDetector::detect_higher_capacity(const PathSample& sample, double capacity) {
  const std::optional<PathSample> previous = std::exchange(previous_sample_, sample);
  if (!previous) {
    empty_queue_delay_ = sample.one_way_delay;
    return std::nullopt;
  }
  const PathMeasurement latest = measure_path(*previous, sample);
  loss_free_packet_count_ =
      latest.loss_fraction > 0 ? 0 : loss_free_packet_count_ + sample.sent_count - previous->sent_count;

  const double extra_delay = to_seconds(sample.one_way_delay - empty_queue_delay_);
  const double extra_bytes = sample.train_bytes - kReportPacketBytes;
  const bool is_queue_empty = latest.send_rate < kQueueFreeUtilization * capacity &&
                              std::abs(latest.delay_growth) < kDelayUncertainty && extra_bytes <= 0;
  if (extra_delay < 0 || is_queue_empty) empty_queue_delay_ = sample.one_way_delay;
  if (extra_bytes <= kRefutingCapacityRatio * capacity * (std::abs(extra_delay) + kDelayUncertainty))
    return std::nullopt;
  return extra_delay > kDelayUncertainty ? extra_bytes / (extra_delay - kDelayUncertainty) : INFINITY;
}

}  // namespace obt
