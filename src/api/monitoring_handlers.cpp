// Requests of monitoring systems and of the dashboard.
#include "api/handlers.h"
#include "api/prometheus_metrics.h"
#include "api/web_pages.h"
#include "config/removed_node.h"

namespace obt {
namespace {

constexpr std::ptrdiff_t kMaximumPastPassCount = 1500;
constexpr std::ptrdiff_t kMaximumFuturePassCount = 500;

// Only an archive node knows the passes of other nodes.
std::vector<TimelinePass> list_passes(const ApiCall& call, const NodeSnapshot& snapshot, NodeId participant) {
  const NodeConfig& self = call.node.get_self();
  return build_timeline(snapshot, std::max(call.node.get_start_time(), snapshot.pass_history_start),
                        self.role == Role::kArchive ? participant : self.id);
}

std::span<const TimelinePass> select_nearest_passes(const Overview& overview) {
  const std::vector<TimelinePass>& passes = overview.passes;
  const auto next = std::ranges::upper_bound(passes, overview.snapshot.time, {}, &TimelinePass::get_start);
  return {std::ranges::prev(next, kMaximumPastPassCount, passes.begin()),
          std::ranges::next(next, kMaximumFuturePassCount, passes.end())};
}

// An archive node also lists the nodes that have not reported.
Json describe_nodes(const ApiCall& call, const NodeSnapshot& snapshot) {
  const NodeConfig& self = call.node.get_self();
  std::map<NodeId, const NodeSummary*> summaries;
  for (const NodeSummary& summary : snapshot.nodes) summaries.emplace(summary.node, &summary);
  const auto configs = call.node.read_cluster([&](const ClusterConfig& cluster) {
    return self.role == Role::kArchive ? cluster.nodes : std::vector{self};
  });
  Json nodes = Json::array();
  for (const NodeConfig& config : configs) {
    if (is_removed_node(config)) continue;
    Json& node = nodes.emplace_back(Json{{"name", config.name}, {"role", to_string(config.role)}});
    if (const NodeSummary* summary = summaries[config.id]) {
      node.update({{"report_time", summary->update_time},
                   {"version", summary->version.empty() ? Json() : Json(summary->version)},
                   {"key_id", summary->key_id == KeyId{} ? Json() : Json(format_hex(summary->key_id))},
                   {"plan_version", summary->plan_version},
                   {"has_current_plan", summary->plan_version == snapshot.plan->get_version()},
                   {"capacity_bytes", summary->capacity_bytes},
                   {"used_bytes", summary->used_bytes},
                   {"evictable_bytes", summary->evictable_bytes},
                   {"push_backlog_bytes", summary->push_backlog_bytes},
                   {"pull_backlog_bytes", summary->pull_backlog_bytes}});
    }
  }
  return nodes;
}

}  // namespace

Overview collect_overview(const ApiCall& call) {
  NodeSnapshot snapshot = call.get_snapshot();
  std::vector<TimelinePass> passes = list_passes(call, snapshot, kNoNode);
  return build_overview(std::move(snapshot), std::move(passes), call.node.get_catalog(),
                        call.get_name_lookup());
}

HttpResponse check_health(const ApiCall& call) {
  call.node.run_on_engine([](Engine&) {});  // A stalled loop fails the check by timeout.
  const NodeConfig& self = call.node.get_self();
  return make_json_response({{"status", "ok"}, {"node", self.name}, {"role", to_string(self.role)}});
}

HttpResponse show_metrics(const ApiCall& call) {
  return {.content_type = "text/plain; version=0.0.4",
          .body = format_prometheus_metrics(collect_overview(call), call.get_name_lookup())};
}

HttpResponse show_dashboard(const ApiCall&) {
  return {.content_type = "text/html; charset=utf-8", .body = format_dashboard_page()};
}

HttpResponse show_openapi_description(const ApiCall&) {
  return {.content_type = "application/yaml", .body = std::string(get_openapi_description())};
}

HttpResponse show_overview(const ApiCall& call) {
  Overview overview = collect_overview(call);
  if (const NodeId node = call.get_node_parameter();
      node != kNoNode)  // It selects passes, and hides no problem.
    overview.passes = list_passes(call, overview.snapshot, node);
  return make_json_response(
      {{"node", call.node.get_self().name},
       {"role", to_string(call.node.get_self().role)},
       {"time", overview.snapshot.time},
       {"counts", describe_state_counts(overview.counts)},
       {"single_copy_bytes", overview.single_copy_bytes},
       {"problems", describe_problems(overview.problems, call.get_name_lookup())},
       {"nodes", describe_nodes(call, overview.snapshot)},
       {"passes", describe_passes(select_nearest_passes(overview), call.get_name_lookup())}});
}

HttpResponse list_links(const ApiCall& call) {
  constexpr std::array kStateNames = {"closed", "blind", "open"};
  const NodeSnapshot snapshot = call.get_snapshot();
  Json links = Json::array();
  for (const LinkStatus& link : snapshot.links) {
    links.push_back({{"peer", call.get_name_lookup()(link.peer)},
                     {"state", kStateNames.at(static_cast<std::size_t>(link.state))},
                     {"send_mbps", link.send_rate.to_mbps()},
                     {"receive_mbps", link.receive_rate.to_mbps()},
                     {"round_trip_s", to_seconds(link.round_trip_time)},
                     {"loss_fraction", link.loss_fraction},
                     {"sent_bytes", link.sent_bytes},
                     {"sent_feedback_bytes", link.sent_feedback_bytes},
                     {"received_bytes", link.received_bytes}});
  }
  return make_json_response({{"links", links}, {"counters", snapshot.counters}});
}

}  // namespace obt
