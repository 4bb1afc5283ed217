#include "programs/lab/analysis/metrics.h"

#include <numeric>

#include "programs/lab/analysis/link_usage.h"

namespace obt {
namespace {

std::optional<double> compute_ratio(double numerator, double denominator) {
  return denominator > 0 ? std::optional(numerator / denominator) : std::nullopt;
}

// Without the station's report, packet headers and retransmissions count as feedback: an upper bound.
std::optional<double> compute_feedback_fraction(const RunIndex& run, const std::vector<PassMetrics>& passes) {
  const Observation& observation = run.observation;
  struct UplinkTraffic {
    std::uint64_t payload_bytes = 0;
    std::uint64_t serialized_bytes = 0;
    ReportedTraffic reported;
  };
  // With crosslinks, a station reports by destination, whereas the emulator counts by pass holder.
  const auto get_key = [&](NodePair pair) {
    return NodePair(pair.first, run.scenario.has_crosslinks() ? kNoNode : pair.second);
  };
  std::map<NodePair, UplinkTraffic> uplinks;
  for (const PassMetrics& pass : passes)
    uplinks[get_key({pass.station, pass.node})].payload_bytes += pass.uplink.sent_bytes;
  for (const auto& [pair, counters] : observation.space_channels) {
    if (!run.is_orbital(pair.first)) uplinks[get_key(pair)].serialized_bytes += counters.serialized_bytes;
  }
  for (const auto& [pair, traffic] : observation.reported_traffic) {
    if (!run.is_orbital(pair.second)) continue;
    uplinks[get_key(pair)].reported.sent_bytes += traffic.sent_bytes;
    uplinks[get_key(pair)].reported.sent_feedback_bytes += traffic.sent_feedback_bytes;
  }
  double feedback_bytes = 0;
  for (const auto& [pair, uplink] : uplinks) {
    const std::optional<double> fraction =
        compute_ratio(uplink.reported.sent_feedback_bytes, uplink.reported.sent_bytes);
    feedback_bytes += uplink.payload_bytes > 0 && fraction
                          ? *fraction * uplink.serialized_bytes
                          : uplink.serialized_bytes - std::min(uplink.serialized_bytes, uplink.payload_bytes);
  }
  double capacity_bytes = 0;
  for (const ScenarioContact& contact : run.scenario.contacts) {
    capacity_bytes +=
        compute_capacity_bytes(contact.uplink, std::min(contact.end, observation.end_time) - contact.start);
  }
  return compute_ratio(feedback_bytes, capacity_bytes);
}

void add_pass_metrics(const RunIndex& run, std::vector<PassMetrics> passes, Metrics& metrics) {
  std::vector<Duration> startup_times;
  for (const PassMetrics& pass : passes) {
    metrics.downlink += pass.downlink;
    metrics.uplink += pass.uplink;
    if (pass.startup_time) startup_times.push_back(*pass.startup_time);
  }
  metrics.startup_time = compute_percentiles(std::move(startup_times));
  metrics.duplicate_fraction =
      compute_ratio(metrics.downlink.duplicate_bytes + metrics.uplink.duplicate_bytes,
                    metrics.downlink.new_bytes + metrics.uplink.new_bytes);
  metrics.feedback_fraction = compute_feedback_fraction(run, passes);
  std::ranges::stable_sort(passes, {}, &PassMetrics::start);
  metrics.passes = std::move(passes);
}

void add_row_metrics(const RunIndex& run, const std::vector<std::optional<Duration>>& crossing_times,
                     Metrics& metrics) {
  std::map<Direction, std::vector<Duration>> latencies;
  std::vector<Duration> publication_delays;
  for (std::size_t index = 0; index < run.rows.size(); ++index) {
    const ScenarioTransfer& transfer = run.scenario.transfers[index];
    const RowOutcome& outcome = run.rows[index].outcome;
    if (!is_measured(outcome)) continue;
    const Duration end_time = outcome.visible_time.value_or(run.observation.end_time);
    latencies[transfer.direction].push_back(end_time - transfer.time);
    if (!outcome.visible_time && transfer.direction == Direction::kPush) ++metrics.pending_push_count;
    if (outcome.visible_time) metrics.delivered_bytes += transfer.size_bytes;
    if (outcome.visible_time && crossing_times[index])
      publication_delays.push_back(end_time - *crossing_times[index]);
    const std::optional<TransferStatus>& reply = run.observation.transfers[index].reply;
    if (transfer.deadline && reply && reply->deadline_status == DeadlineStatus::kOnTrack) {
      ++metrics.admitted_deadline_count;
      if (end_time > *transfer.deadline) ++metrics.missed_admitted_deadline_count;
    }
  }
  metrics.push_latency = compute_percentiles(std::move(latencies[Direction::kPush]));
  metrics.pull_latency = compute_percentiles(std::move(latencies[Direction::kPull]));
  metrics.last_byte_to_visible = compute_percentiles(std::move(publication_delays));
}

void add_control_traffic(const RunIndex& run, Metrics& metrics) {
  for (const auto& [pair, traffic] : run.observation.reported_traffic)
    metrics.control_bytes[run.scenario.get_node(pair.first).role] += traffic.sent_feedback_bytes;
}

void add_role_usage(const RunIndex& run, Metrics& metrics) {
  for (const auto& [node, usage] : run.observation.resource_usage) {
    RoleUsage& total = metrics.role_usage[run.scenario.get_node(node).role];
    total.cpu_seconds += usage.cpu_seconds;
    total.cpu_seconds_per_gb = metrics.compute_cost_per_gb(total.cpu_seconds);
    total.peak_rss_bytes = std::max(total.peak_rss_bytes, usage.peak_rss_bytes);
  }
}

}  // namespace

std::optional<Percentiles> compute_percentiles(std::vector<Duration> samples) {
  if (samples.empty()) return std::nullopt;
  std::ranges::sort(samples);
  const auto get_percentile = [&](std::size_t percent) {
    return samples[(samples.size() * percent + 99) / 100 - 1];
  };
  return Percentiles{get_percentile(50), get_percentile(99), samples.back(),
                     std::reduce(samples.begin(), samples.end()) / std::ssize(samples)};
}

std::optional<double> LinkUsage::get_efficiency() const { return compute_ratio(new_bytes, capacity_bytes); }

std::optional<double> LinkUsage::get_file_efficiency() const {
  return compute_ratio(new_file_bytes, capacity_bytes);
}

std::optional<double> LinkUsage::get_compression_ratio() const {
  return compute_ratio(new_file_bytes, new_bytes);
}

std::optional<double> LinkUsage::get_duplicate_fraction() const {
  return compute_ratio(duplicate_bytes, new_bytes);
}

LinkUsage& LinkUsage::operator+=(const LinkUsage& other) {
  capacity_bytes += other.capacity_bytes;
  new_bytes += other.new_bytes;
  duplicate_bytes += other.duplicate_bytes;
  sent_bytes += other.sent_bytes;
  repair_bytes += other.repair_bytes;
  new_file_bytes += other.new_file_bytes;
  return *this;
}

std::optional<double> Metrics::compute_cost_per_gb(double cost) const {
  return compute_ratio(cost, (downlink.new_bytes + uplink.new_bytes) / 1e9);
}

Metrics compute_metrics(const RunIndex& run) {
  Metrics metrics{.end_time = run.observation.end_time,
                  .emulator_overrun_count = run.observation.emulator_overrun_count};
  SpaceLinkUsage usage = measure_space_links(run);
  add_pass_metrics(run, std::move(usage.passes), metrics);
  add_row_metrics(run, usage.crossing_times, metrics);
  add_role_usage(run, metrics);
  add_control_traffic(run, metrics);
  metrics.ideal_push_latency =
      compute_percentiles(compute_ideal_push_latencies(run, OutageModel::kIgnoreCrashes));
  if (run.scenario.has_crosslinks())
    metrics.ideal_push_latency_without_crosslinks =
        compute_percentiles(compute_ideal_push_latencies(run, OutageModel::kExcludeCrosslinks));
  metrics.ideal_push_latency_with_outages =
      compute_percentiles(compute_ideal_push_latencies(run, OutageModel::kExcludeCrashedNodes));
  return metrics;
}

}  // namespace obt
