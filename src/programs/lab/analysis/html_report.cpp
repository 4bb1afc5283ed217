#include "programs/lab/analysis/html_report.h"

#include "api/pass_json.h"
#include "api/web_pages.h"
#include "programs/lab/output_file.h"
#include "programs/lab/scenario_file.h"

namespace obt {
namespace {

constexpr double kGoodEfficiency = 0.8;

// Scenario time 0 is the wall clock's epoch.
std::multimap<std::pair<NodeId, NodeId>, Pass> index_planned_passes(const Scenario& scenario) {
  std::vector<Contact> rows;
  rows.reserve(scenario.plan.size());
  for (const ScenarioContact& row : scenario.plan)
    rows.push_back({row.node, row.station, WallTime(row.start), WallTime(row.end), row.downlink, row.uplink});
  std::multimap<std::pair<NodeId, NodeId>, Pass> passes;
  for (const Pass& pass : group_passes(ContactPlan(0, rows)))
    passes.insert({{pass.node, pass.station}, pass});
  return passes;
}

// The emulator knows the actual capacity, and counts it only while data was waiting.
Json describe_actual_pass(PassRecord record, const PassMetrics& pass, const NodeNameLookup& get_node_name) {
  const std::optional<double> efficiency =
      std::max(pass.downlink.get_efficiency(), pass.uplink.get_efficiency());
  if (efficiency.value_or(1) < kGoodEfficiency) record.failure = PassCause::kLowRate;
  Json document = describe_pass(record, get_node_name);
  document.update({{"downlink_efficiency", pass.downlink.get_efficiency()},
                   {"uplink_efficiency", pass.uplink.get_efficiency()}});
  for (const char* key : {"lost_bytes", "downlink_lost_bytes", "uplink_lost_bytes"}) document.erase(key);
  return document;
}

Json describe_run_timeline(const Scenario& scenario, const Metrics& metrics) {
  const auto get_node_name = [&](NodeId id) { return scenario.get_node(id).name; };
  const auto planned_passes = index_planned_passes(scenario);
  std::set<const Pass*> matched_passes;
  Json documents = Json::array();
  for (const PassMetrics& pass : metrics.passes) {
    PassRecord record{.node = pass.node,
                      .station = pass.station,
                      .start = WallTime(pass.start),
                      .end = WallTime(pass.end),
                      .downlink_bytes = pass.downlink.new_bytes,
                      .uplink_bytes = pass.uplink.new_bytes};
    for (auto [item, end] = planned_passes.equal_range({pass.node, pass.station}); item != end; ++item) {
      const Pass& planned = item->second;
      if (planned.start > record.end || planned.end < record.start) continue;
      matched_passes.insert(&planned);
      record.planned = {record.planned ? record.planned->start : planned.start, planned.end};
    }
    documents.push_back(describe_actual_pass(record, pass, get_node_name));
  }
  for (const auto& [pair, planned] : planned_passes) {
    if (!matched_passes.contains(&planned) && planned.end <= WallTime(metrics.end_time))
      documents.push_back(describe_pass(create_missed_pass(planned, PassCause::kNoSignal), get_node_name));
  }
  return documents;
}

std::string describe_argument(const ScenarioEvent& event) {
  switch (event.action) {
    case EventAction::kRollback:
      return fmt::format("to its disk of {} s", to_seconds(event.snapshot_time));
    case EventAction::kClockSkew:
      return fmt::format("by {} s", to_seconds(event.clock_offset));
    case EventAction::kAbandon:
      return fmt::format("row {}", event.transfer_index + 1);
    default:
      return event.plan_file;
  }
}

Json describe_seconds(std::optional<Duration> duration) {
  return duration ? Json(to_seconds(*duration)) : Json();
}

Json describe_events(const Scenario& scenario, Duration end_time) {
  Json documents = Json::array();
  for (const ScenarioEvent& event : scenario.events) {
    if (event.time > end_time) break;
    documents.push_back({{"time_s", to_seconds(event.time)},
                         {"action", to_string(event.action)},
                         {"target", event.target == kNoNode ? "" : scenario.get_node(event.target).name},
                         {"duration_s", describe_seconds(event.duration)},
                         {"argument", describe_argument(event)}});
  }
  return documents;
}

// report.json counts the wait of an unfinished transfer, as a lower bound. The page lists those separately.
Json describe_finished_latency(const Scenario& scenario, const Report& report, Direction direction) {
  std::vector<Duration> latencies;
  for (std::size_t index = 0; index < report.rows.size(); ++index) {
    const ScenarioTransfer& transfer = scenario.transfers[index];
    if (transfer.direction == direction && report.rows[index].visible_time)
      latencies.push_back(*report.rows[index].visible_time - transfer.time);
  }
  const Percentiles values = compute_percentiles(std::move(latencies)).value_or(Percentiles{});
  return {
      {"p50", to_seconds(values.p50)}, {"p99", to_seconds(values.p99)}, {"max", to_seconds(values.maximum)}};
}

}  // namespace

void write_html_report(const Scenario& scenario, const Report& report, const Path& output_directory) {
  Json document = format_report_json(scenario, report);
  document.erase("passes");
  document["timeline"] = describe_run_timeline(scenario, report.metrics);
  document["events"] = describe_events(scenario, report.metrics.end_time);
  document["push_latency_s"] = describe_finished_latency(scenario, report, Direction::kPush);
  document["pull_latency_s"] = describe_finished_latency(scenario, report, Direction::kPull);
  for (std::size_t index = 0; index < report.rows.size(); ++index) {
    const ScenarioTransfer& transfer = scenario.transfers[index];
    document["rows"][index].update({{"node", scenario.get_node(transfer.node).name},
                                    {"direction", to_string(transfer.direction)},
                                    {"size_bytes", transfer.size_bytes},
                                    {"submit_s", to_seconds(transfer.time)},
                                    {"deadline_s", describe_seconds(transfer.deadline)}});
  }
  write_output_file(output_directory / "report.html", format_report_page(document));
}

}  // namespace obt
