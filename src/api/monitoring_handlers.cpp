// Requests of monitoring systems and of the dashboard.
#include <future>
#include <ranges>

#include "api/fleet_queries.h"
#include "api/node_json.h"
#include "api/pass_json.h"
#include "api/prometheus_metrics.h"
#include "api/upload_queue.h"
#include "api/web_pages.h"

namespace obt {
namespace {

constexpr Duration kRecentPassDuration = 6h;
constexpr std::size_t kTimelinePassCount = 1500;
constexpr std::size_t kDefaultPassCount = 1000;
constexpr std::array<std::string_view, 2> kPassOrderNames = {"newest", "lost"};

std::vector<PassRecord> query_passes(const ApiCall& call, const PassQuery& query) {
  return call.node.call_engine<std::vector<PassRecord>>([query](Engine& engine, const auto& callback) {
    callback(engine.get_pass_history().list_passes(query));
  });
}

std::map<NodeId, StationPassCounts> count_station_passes(const ApiCall& call, WallTime now) {
  return call.node.call_engine<std::map<NodeId, StationPassCounts>>(
      [now](Engine& engine, const auto& callback) {
        callback(engine.get_pass_history().count_recent_passes(now - 24h));
      });
}

// From `node` and `search`.
std::optional<std::set<NodeId>> parse_participants(const ApiCall& call) {
  if (const NodeId node = call.get_node_parameter(); node != kNoNode) return std::set{node};
  const std::optional<CatalogSearch> search = parse_search(call);
  if (!search) return std::nullopt;
  const auto nodes = std::views::keys(search->nodes);
  return std::set<NodeId>(nodes.begin(), nodes.end());
}

PassRecord find_pass(const ApiCall& call) {
  const PassId id = parse_parameter(call.query, "pass", parse_pass_id);
  return call.node.call_engine<PassRecord>(
      [id, name = call.node.get_self().name](Engine& engine, const auto& callback) {
        const PassHistory::Records& records = engine.get_pass_history().get_records();
        if (!records.contains(id))
          throw Error(ErrorCode::kNotFound, "node {} has no record of pass {}", name, format_pass_id(id));
        callback(records.at(id));
      });
}

}  // namespace

FleetView collect_fleet_view(const ApiCall& call) {
  return {call.get_snapshot(), call.node.read_cluster(list_roles), call.get_name_lookup()};
}

Overview collect_overview(const ApiCall& call) {
  Overview overview = collect_fleet_overview(call);
  if (call.token.is_restricted()) overview.problems.erase_details();
  return overview;
}

std::optional<CatalogSearch> parse_search(const ApiCall& call) {
  CatalogSearch search{to_lower_case(trim_whitespace(get_parameter(call.query, "search")))};
  if (search.text.empty()) return std::nullopt;
  call.node.read_cluster([&](const ClusterConfig& cluster) {
    for (const NodeConfig& node : cluster.nodes) {
      const std::string name = to_lower_case(node.name);
      if (name == search.text) {  // "sat-1" must not select sat-10.
        search.nodes = {{node.id, node.name}};
        break;
      }
      if (name.find(search.text) != std::string::npos) search.nodes[node.id] = node.name;
    }
  });
  return search;
}

// The response is 200 whenever the loop runs, because a restart would resolve none of the problems.
HttpResponse check_health(const ApiCall& call) {
  const Overview overview = collect_local_overview(call);
  const NodeConfig& self = call.node.get_self();
  bool is_critical = false;
  Json problems = Json::array();
  for (const ProblemGroup& group : overview.problems.get_groups()) {
    std::set<std::string> nodes;
    for (const Problem& problem : group.examples) nodes.insert(overview.get_node_name(problem.node));
    is_critical |= group.severity == Severity::kCritical && nodes.contains(self.name);
    problems.push_back({{"kind", group.kind}, {"severity", to_string(group.severity)}, {"nodes", nodes}});
  }
  return make_json_response({{"status", is_critical ? "critical" : "ok"},
                             {"node", self.name},
                             {"role", to_string(self.role)},
                             {"has_queued_uploads", has_queued_uploads()},
                             {"problems", problems}});
}

// Only a token for all streams sees their names.
HttpResponse show_metrics(const ApiCall& call) {
  // Each query waits 5 s for a gateway that hangs, and a scrape usually has a timeout of 10 s.
  auto future_risks =
      std::async(std::launch::async | std::launch::deferred, collect_risk_table, std::cref(call));
  Overview overview = collect_fleet_overview(call);
  RiskTable risks = future_risks.get();
  if (call.token.name.empty() || call.token.is_restricted()) {
    overview.problems.erase_details();
    for (RiskRow& row : risks.rows) row.stream = row.group = "";
  }
  return {
      .content_type = "text/plain; version=0.0.4",
      .body = format_prometheus_metrics(
          overview, query_passes(call, {.since = overview.snapshot.time - kRecentPassDuration}), risks.rows)};
}

HttpResponse show_dashboard(const ApiCall&) {
  return {.content_type = "text/html; charset=utf-8", .body = format_dashboard_page()};
}

HttpResponse show_openapi_description(const ApiCall&) {
  return {.content_type = "application/yaml", .body = std::string(get_openapi_description())};
}

// The parameters select passes, and hide no problem.
HttpResponse show_overview(const ApiCall& call) {
  const Overview overview = collect_overview(call);
  const NodeSnapshot& snapshot = overview.snapshot;
  const NodeConfig& self = call.node.get_self();
  const PassQuery query{.participants = parse_participants(call),
                        .since = snapshot.time - kRecentPassDuration,
                        .limit = kTimelinePassCount};
  return make_json_response({{"node", self.name},
                             {"role", to_string(self.role)},
                             {"time", snapshot.time},
                             {"counts", describe_state_counts(overview.counts)},
                             {"deleted_count", overview.counts.deleted_count},
                             {"warning", overview.warning.empty() ? Json() : Json(overview.warning)},
                             {"is_token_restricted", call.token.is_restricted()},
                             {"single_copy_bytes", overview.single_copy_bytes},
                             {"problems", describe_problems(overview.problems, overview.get_node_name)},
                             {"nodes", describe_nodes(overview, count_station_passes(call, snapshot.time))},
                             {"passes", describe_timeline(overview, query, query_passes(call, query))}});
}

HttpResponse list_passes(const ApiCall& call) {
  const WallTime now = call.get_snapshot().time;
  Json passes = Json::array();
  if (call.query.contains("pass")) {
    const PassRecord pass = find_pass(call);
    passes.emplace_back(describe_pass(pass, call.get_name_lookup()))["samples"] = describe_samples(pass);
    return make_json_response({{"time", now}, {"passes", passes}});
  }
  PassQuery query{.participants = parse_participants(call),
                  .limit = get_integer_parameter<std::size_t>(call.query, "limit", kDefaultPassCount)};
  if (query.limit == 0) query.limit = SIZE_MAX;
  if (call.query.contains("within"))
    query.since = now - parse_parameter(call.query, "within", parse_duration);
  if (call.query.contains("order"))
    query.order = parse_parameter(call.query, "order", parse_enum<PassOrder, kPassOrderNames>);
  for (const PassRecord& pass : query_passes(call, query))
    passes.push_back(describe_pass(pass, call.get_name_lookup()));
  return make_json_response({{"time", now}, {"passes", passes}});
}

HttpResponse list_links(const ApiCall& call) {
  constexpr std::array kStateNames = {"closed", "blind", "open"};
  const NodeSnapshot snapshot = call.get_snapshot();
  const auto describe_link = [&](const LinkStatus& link) {
    return Json({{"peer", call.get_name_lookup()(link.peer)},
                 {"state", kStateNames.at(static_cast<std::size_t>(link.state))},
                 {"pass_holder",
                  link.pass_holder == kNoNode ? Json() : Json(call.get_name_lookup()(link.pass_holder))},
                 {"send_mbps", link.send_rate.to_mbps()},
                 {"receive_mbps", link.receive_rate.to_mbps()},
                 {"round_trip_s", to_seconds(link.round_trip_time)},
                 {"loss_fraction", link.loss_fraction},
                 {"sent_bytes", link.sent_bytes},
                 {"sent_feedback_bytes", link.sent_feedback_bytes},
                 {"received_bytes", link.received_bytes}});
  };
  Json links = Json::array();
  for (const LinkStatus& link : snapshot.links) links.push_back(describe_link(link));
  Json crosslinks = Json::array();
  for (const LinkStatus& link : snapshot.relay.crosslinks) crosslinks.push_back(describe_link(link));
  Json routes = Json::array();
  for (const RouteStatus& route : snapshot.relay.routes) {
    Json hops = Json::array();
    for (const NodeId hop : route.hops) hops.push_back(call.get_name_lookup()(hop));
    routes.push_back({{"station", call.get_name_lookup()(route.station)},
                      {"hops", hops},
                      {"downlink_mbps", route.downlink_share.to_mbps()},
                      {"uplink_mbps", route.uplink_share.to_mbps()}});
  }
  return make_json_response(
      {{"links", links}, {"crosslinks", crosslinks}, {"routes", routes}, {"counters", snapshot.counters}});
}

}  // namespace obt
