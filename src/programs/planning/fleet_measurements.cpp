#include "programs/planning/fleet_measurements.h"

#include <algorithm>
#include <cmath>

namespace obt {
namespace {

constexpr double kPriorPassCount = 10;
constexpr std::size_t kMinimumCheckpointCount = 3;
constexpr std::size_t kMaximumCheckpointCount = 9;
// Files are one checkpoint if they follow each other within this fraction of the expected interval.
constexpr int kIntervalPerFileGap = 30;
// Smaller pushes, such as logs, are not checkpoints.
constexpr double kMinimumFractionOfLargest = 0.1;
constexpr double kMinimumFractionOfExpected = 0.01;
constexpr int kMaximumSilentIntervalCount = 3;  // After that, the job that pushed has probably ended.
constexpr double kDeviationPerMedianDeviation = 1.4826;  // For a normal distribution.

std::optional<double> compute_compression_ratio(std::span<const MeasuredTransfer> transfers) {
  double size_bytes = 0;
  double payload_bytes = 0;
  for (const MeasuredTransfer& transfer : transfers) {
    size_bytes += transfer.size_bytes;
    payload_bytes += transfer.payload_bytes;
  }
  return std::min(size_bytes, payload_bytes) > 0 ? std::optional(size_bytes / payload_bytes) : std::nullopt;
}

std::vector<MeasuredTransfer> list_recent_checkpoints(std::span<const MeasuredTransfer> pushes,
                                                      const NodeDemand& expected) {
  const Duration maximum_gap = expected.push_interval / kIntervalPerFileGap;
  double minimum_bytes = kMinimumFractionOfExpected * expected.push_bytes;
  std::vector<MeasuredTransfer> checkpoints;
  for (const MeasuredTransfer& push : pushes) {
    if (checkpoints.empty() || push.submit_time - checkpoints.back().submit_time > maximum_gap)
      checkpoints.push_back({push.submit_time});
    checkpoints.back().size_bytes += push.size_bytes;
    minimum_bytes = std::max(minimum_bytes, kMinimumFractionOfLargest * checkpoints.back().size_bytes);
  }
  std::erase_if(checkpoints,
                [&](const MeasuredTransfer& checkpoint) { return checkpoint.size_bytes < minimum_bytes; });
  return {checkpoints.end() - std::min(checkpoints.size(), kMaximumCheckpointCount), checkpoints.end()};
}

double compute_median(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

void apply_push_times(NodeDemand& demand, std::span<const MeasuredTransfer> checkpoints, WallTime now) {
  std::vector<double> intervals;
  std::vector<double> sizes;
  for (std::size_t index = 1; index < checkpoints.size(); ++index) {
    intervals.push_back(to_seconds(checkpoints[index].submit_time - checkpoints[index - 1].submit_time));
    sizes.push_back(checkpoints[index].size_bytes);
  }
  const double interval = compute_median(intervals);
  if (to_seconds(abs(now - checkpoints.back().submit_time)) > kMaximumSilentIntervalCount * interval) return;
  for (double& deviation : intervals) deviation = std::abs(deviation - interval);
  demand.push_interval = from_seconds(interval);
  demand.interval_jitter = from_seconds(kDeviationPerMedianDeviation * compute_median(intervals));
  demand.first_push = std::max(now, checkpoints.back().submit_time + demand.push_interval);
  demand.push_bytes = compute_median(sizes);
}

}  // namespace

void apply_compression_ratios(NodeDemand& demand, const NodeMeasurements& measurements) {
  demand.push_compression_ratio =
      compute_compression_ratio(measurements.pushes).value_or(demand.push_compression_ratio);
  demand.pull_compression_ratio =
      compute_compression_ratio(measurements.pulls).value_or(demand.pull_compression_ratio);
}

void apply_measurements(NodeDemand& demand, const NodeMeasurements& measurements, WallTime now) {
  apply_compression_ratios(demand, measurements);
  demand.push_backlog_bytes = measurements.push_backlog_bytes;
  demand.pull_backlog_bytes = measurements.pull_backlog_bytes;
  const std::vector<MeasuredTransfer> checkpoints = list_recent_checkpoints(measurements.pushes, demand);
  if (checkpoints.size() >= kMinimumCheckpointCount) apply_push_times(demand, checkpoints, now);
}

double estimate_failure_probability(double prior_probability, PassCounts counts) {
  return (prior_probability * kPriorPassCount + counts.missed_count) /
         (kPriorPassCount + counts.planned_count);
}

}  // namespace obt
