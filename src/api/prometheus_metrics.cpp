#include "api/prometheus_metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace obt {
namespace {

class MetricSet {
 public:
  void add_gauge(const std::string& name, const std::string& help, double value,
                 const prometheus::Labels& labels = {}) {
    prometheus::BuildGauge().Name("obt_" + name).Help(help).Register(registry_).Add(labels).Set(value);
  }
  void add_counter(const std::string& name, const std::string& help, double value,
                   const prometheus::Labels& labels = {}) {
    prometheus::BuildCounter()
        .Name("obt_" + name + "_total")
        .Help(help)
        .Register(registry_)
        .Add(labels)
        .Increment(value);
  }
  std::string format_text() const { return prometheus::TextSerializer().Serialize(registry_.Collect()); }

 private:
  prometheus::Registry registry_;
};

void add_transfer_metrics(MetricSet& metrics, const Overview& overview) {
  const Json counts = describe_state_counts(overview.counts);
  for (const auto& [state, count] : counts.items())
    metrics.add_gauge("transfers", "Transfers on record.", count, {{"state", state}});
  metrics.add_gauge("blocked_streams", "Streams that hold a failed transfer.",
                    overview.problems.count_problems(kBlockedStream));
  metrics.add_gauge("deadlines_at_risk", "Unfinished transfers that are infeasible or late.",
                    overview.problems.count_problems(kDeadlineAtRisk));
  metrics.add_gauge("single_copy_bytes", "Pushed bytes that exist on one machine only.",
                    overview.single_copy_bytes);
  metrics.add_gauge("single_copy_age_seconds", "Age of the oldest push with such bytes.",
                    to_seconds(overview.oldest_single_copy_age));
}

// /metrics needs no token, so it shows no message, and no subject but the name of a blocked stream.
void add_problem_metrics(MetricSet& metrics, const Overview& overview) {
  for (const ProblemGroup& group : overview.problems.get_groups()) {
    const bool is_blocked_stream = group.kind == kBlockedStream.name;
    for (const Problem& problem : group.examples) {
      const std::string node = overview.get_node_name(problem.node);
      metrics.add_gauge("problem", "1 for each kind of problem that a node has.", 1,
                        {{"kind", group.kind},
                         {"severity", std::string(to_string(group.severity))},
                         {"node", node},
                         {"stream", is_blocked_stream ? problem.subject : ""}});
      if (!is_blocked_stream || overview.get_own_role() != Role::kArchive) continue;
      metrics.add_gauge("blocked_stream_info", "The transfer to abandon, and an archive node that can.", 1,
                        {{"node", node},
                         {"stream", problem.subject},
                         {"transfer", problem.transfer_id},
                         {"archive", overview.get_node_name(overview.find_reachable_gateway())}});
    }
  }
}

// Rows whose names are hidden have equal labels, and yield the highest age and the sum of the bytes.
void add_risk_metrics(MetricSet& metrics, std::span<const RiskRow> rows, WallTime now) {
  std::map<prometheus::Labels, double> ages;
  std::map<prometheus::Labels, double> sizes;
  for (const RiskRow& row : rows) {
    if (row.node.is_out_of_service && row.pending_count == 0) continue;
    const prometheus::Labels labels{{"node", row.node.name}, {"stream", row.stream}, {"group", row.group}};
    if (row.checkpoint) ages[labels] = std::max(ages[labels], to_seconds(now - row.checkpoint->time));
    if (row.lacks_checkpoint()) ages[labels] = std::numeric_limits<double>::infinity();
    if (row.node.is_pending_known || row.pending_count > 0)
      sizes[labels] += row.single_copy_bytes + row.unknown_bytes;
  }
  for (const auto& [labels, age] : ages)
    metrics.add_gauge("checkpoint_age_seconds", "Age of the newest checkpoint on the ground.", age, labels);
  for (const auto& [labels, size_bytes] : sizes)
    metrics.add_gauge("at_risk_bytes", "Pushed bytes without a known second copy.", size_bytes, labels);
}

void add_pass_metrics(MetricSet& metrics, std::span<const PassRecord> passes,
                      const NodeNameLookup& get_node_name) {
  std::map<std::pair<NodeId, PassCause>, std::pair<std::uint64_t, std::uint64_t>> totals;
  for (const PassRecord& pass : passes) {
    auto& [count, lost_bytes] = totals[{pass.station, find_cause(pass)}];
    ++count;
    lost_bytes += pass.get_lost_bytes();
  }
  for (const auto& [key, total] : totals) {
    const prometheus::Labels labels{{"station", get_node_name(key.first)},
                                    {"cause", std::string(to_string(key.second))}};
    metrics.add_gauge("passes", "Passes of the last 6 hours.", total.first, labels);
    metrics.add_gauge("pass_lost_bytes", "The capacity that they lost.", total.second, labels);
  }
  metrics.add_gauge("missed_passes", "Planned passes of the last 6 hours without a reported contact.",
                    std::ranges::count_if(passes, &PassRecord::is_missed));
}

void add_node_metrics(MetricSet& metrics, const NodeSummary& node, const Overview& overview) {
  const std::string name = overview.get_node_name(node.node);
  const prometheus::Labels labels = {{"node", name}};
  metrics.add_gauge("node_info", "What the node last reported that it uses.", 1,
                    {{"node", name},
                     {"version", node.version},
                     {"key_id", node.version.empty() ? "" : format_hex(node.key_id)},
                     {"plan_version", std::to_string(node.plan_version)}});
  metrics.add_gauge("report_age_seconds", "Time since the node's last report.",
                    std::max(0.0, to_seconds(overview.snapshot.time - node.update_time)), labels);
  if (node.clock_offset)
    metrics.add_gauge("clock_offset_seconds", "Ahead of this node's clock.", to_seconds(*node.clock_offset),
                      labels);
  if (const std::optional<WallTime> full_time = predict_full_time(node)) {
    metrics.add_gauge("storage_full_seconds", "Time until the storage is full, at its measured growth.",
                      std::max(0.0, to_seconds(*full_time - overview.snapshot.time)), labels);
  }
}

void add_storage_metrics(MetricSet& metrics, const NodeSummary& node, const std::string& name) {
  const prometheus::Labels labels = {{"node", name}};
  metrics.add_gauge("storage_capacity_bytes", "The storage limit.", node.capacity_bytes, labels);
  metrics.add_gauge("storage_used_bytes", "Storage in use.", node.used_bytes, labels);
  metrics.add_gauge("storage_evictable_bytes", "Used storage that is freed on demand.", node.evictable_bytes,
                    labels);
  for (const auto& [direction, bytes] :
       {std::pair{"push", node.push_backlog_bytes}, {"pull", node.pull_backlog_bytes}}) {
    metrics.add_gauge("backlog_bytes", "Bytes that wait at the node.", bytes,
                      {{"node", name}, {"direction", direction}});
  }
}

void add_link_metrics(MetricSet& metrics, const LinkStatus& link, const prometheus::Labels& labels) {
  metrics.add_gauge("link_open", "1 while the peer is heard.", link.state == ContactState::kOpen, labels);
  metrics.add_gauge("link_pacing_bytes_per_second", "The pacing rate.", link.send_rate.bits_per_second / 8.0,
                    labels);
  metrics.add_gauge("link_loss_ratio", "The loss of sent packets.", link.loss_fraction, labels);
  metrics.add_gauge("link_round_trip_seconds", "The round-trip time.", to_seconds(link.round_trip_time),
                    labels);
  metrics.add_counter("link_sent_bytes", "IP packet bytes sent.", link.sent_bytes, labels);
  metrics.add_counter("link_sent_feedback_bytes", "Beacon, report and control bytes sent.",
                      link.sent_feedback_bytes, labels);
  metrics.add_counter("link_received_bytes", "IP packet bytes received.", link.received_bytes, labels);
}

void add_relay_metrics(MetricSet& metrics, const RelayStatus& relay, const NodeNameLookup& get_node_name) {
  for (const LinkStatus& link : relay.crosslinks)
    add_link_metrics(metrics, link, {{"peer", get_node_name(link.peer)}});
  for (const RouteStatus& route : relay.routes) {
    for (const auto& [direction, share] :
         {std::pair("downlink", route.downlink_share), std::pair("uplink", route.uplink_share)}) {
      metrics.add_gauge("route_share_bytes_per_second",
                        "The rate that a route over crosslinks gives this node.", share.bits_per_second / 8.0,
                        {{"station", get_node_name(route.station)},
                         {"first_hop", get_node_name(route.hops.front())},
                         {"pass_holder", get_node_name(route.hops.back())},
                         {"direction", direction}});
    }
  }
  for (const auto& [source, bytes] : relay.relayed_totals) {
    for (const auto& [direction, size_bytes] :
         {std::pair("downlink", bytes.downlink), std::pair("uplink", bytes.uplink)}) {
      metrics.add_counter("relayed_bytes",
                          "What this node's passes carried for a source other than their holder.", size_bytes,
                          {{"source", get_node_name(source)}, {"direction", direction}});
    }
  }
}

void add_rejection_metrics(MetricSet& metrics, const RejectedPacketCounts& counts) {
  for (const auto& [cause, count] : {std::pair{"malformed", counts.malformed},
                                     {"unauthenticated", counts.unauthenticated},
                                     {"replayed", counts.replayed}}) {
    metrics.add_counter("rejected_packets", "Packets that were discarded unprocessed.", count,
                        {{"cause", cause}});
  }
}

}  // namespace

std::string format_prometheus_metrics(const Overview& overview, std::span<const PassRecord> recent_passes,
                                      std::span<const RiskRow> risks) {
  const NodeSnapshot& snapshot = overview.snapshot;
  const NodeNameLookup& get_node_name = overview.get_node_name;
  MetricSet metrics;
  add_transfer_metrics(metrics, overview);
  add_problem_metrics(metrics, overview);
  for (const NodeSummary& node : snapshot.nodes) {
    add_node_metrics(metrics, node, overview);
    add_storage_metrics(metrics, node, get_node_name(node.node));
  }
  add_risk_metrics(metrics, risks, snapshot.time);
  add_pass_metrics(metrics, recent_passes, get_node_name);
  metrics.add_gauge("plan_remaining_seconds", "Time until the last planned contact ends.",
                    to_seconds(overview.plan_remaining));
  metrics.add_gauge("plan_info", "The plan in use.", 1,
                    {{"version", std::to_string(snapshot.plan->get_version())}});
  for (const LinkStatus& link : snapshot.links)
    add_link_metrics(metrics, link, {{"peer", get_node_name(link.peer)}});
  add_relay_metrics(metrics, snapshot.relay, get_node_name);
  add_rejection_metrics(metrics, snapshot.rejected_packets);
  for (const auto& [name, value] : snapshot.counters) metrics.add_counter(name, "A protocol counter.", value);
  return metrics.format_text();
}

}  // namespace obt
