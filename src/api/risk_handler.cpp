// The request for the data that is at risk.
#include "api/fleet_queries.h"
#include "archive/files/vanished_file_monitor.h"

namespace obt {
namespace {

constexpr std::size_t kDefaultRiskRowCount = 100;

void add_risk_warning(std::string& warnings, const std::string& warning) {
  if (!warning.empty()) warnings += (warnings.empty() ? "" : "; ") + warning;
}

void add_pending_pushes_of_owners(const ApiCall& call, RiskSources& sources, std::string& warning) {
  using Results = FleetReader::Results<PendingPushQuery>;
  auto results = call.node.call_engine<Results>([](Engine& engine, const auto& callback) {
    engine.get_fleet_reader().query_all_gateways<PendingPushQuery>({}, callback);
  });
  std::map<NodeId, PendingPushQuery::NodeReportAge> reports;
  for (auto& [gateway, result] : results) {
    if (result.error || result.reply.is_catching_up) {
      add_risk_warning(warning, fmt::format("the pending pushes of the orbital nodes of {} are unknown: {}",
                                            call.get_name_lookup()(gateway),
                                            result.error ? result.error->what() : "it is catching up"));
    }
    for (const PendingPushQuery::NodeReportAge& report : result.reply.reports) reports[report.node] = report;
    std::ranges::move(result.reply.pushes, std::back_inserter(sources.pending_pushes));
  }
  for (RiskNode& node : sources.nodes) {
    const auto report = reports.find(node.id);
    if (report == reports.end()) continue;
    node.report_time = sources.time - report->second.age;
    node.push_backlog_bytes = report->second.push_backlog_bytes;
    node.is_pending_known = report->second.is_pending_known;
  }
}

// Monitoring must work while the catalog's disk fails, which is a listed problem.
void add_newest_pushes(const ApiCall& call, RiskSources& sources, std::string& warning) {
  try {
    sources.newest_pushes = sources.may_have_vanished_files
                                ? call.get_published_files().list_newest_stored_pushes()
                                : call.node.get_catalog().list_newest_pushes();
  } catch (const Error& error) {
    sources.is_catalog_complete = false;
    add_risk_warning(warning, fmt::format("the checkpoints are unknown: {}", error.what()));
  }
}

}  // namespace

RiskTable collect_risk_table(const ApiCall& call) {
  const FleetView fleet = collect_fleet_view(call);
  const NodeSnapshot& snapshot = fleet.snapshot;
  if (fleet.get_own_role() == Role::kStation)
    return {snapshot.time, {}, "a station does not know what is at risk: ask an archive node"};
  const bool is_archive = fleet.get_own_role() == Role::kArchive;
  RiskSources sources{
      .time = snapshot.time,
      .is_catalog_complete = !snapshot.is_catching_up,
      .is_archive = is_archive,
      .may_have_vanished_files = is_archive && snapshot.store_error.empty() &&
                                 std::ranges::count(snapshot.nodes.front().problems, kNewestFileVanished.name,
                                                    &ProblemGroup::kind) > 0,
      .stream_prefixes = call.token.stream_prefixes};
  std::string warning;
  if (snapshot.is_catching_up)
    warning = "newer checkpoints may exist: the node has not read all of the archive's records yet";
  // A push moves from the pending ones to the visible ones, so they are read in that order.
  if (is_archive) {
    for (const auto& [node, role] : fleet.roles) {
      if (role != Role::kOrbital) continue;
      sources.nodes.push_back({.id = node,
                               .name = fleet.get_node_name(node),
                               .is_out_of_service = snapshot.out_of_service_nodes.contains(node)});
    }
    add_pending_pushes_of_owners(call, sources, warning);
  } else {
    sources.nodes.push_back({.id = fleet.get_self(),
                             .name = call.node.get_self().name,
                             .report_time = snapshot.time,
                             .is_pending_known = true});
    sources.pending_pushes = sum_pending_pushes(call.node.get_catalog(), {fleet.get_self()}, Role::kOrbital);
  }
  add_newest_pushes(call, sources, warning);
  RiskTable table = build_risk_table(sources, call.get_published_files());
  add_risk_warning(table.warning, warning);
  return table;
}

HttpResponse list_risks(const ApiCall& call) {
  const RiskOrder order = call.query.contains("order")
                              ? parse_parameter(call.query, "order", parse_enum<RiskOrder, kRiskOrderNames>)
                              : RiskOrder::kRisk;
  const auto offset = get_integer_parameter<std::size_t>(call.query, "offset", 0);
  const auto limit = get_integer_parameter<std::size_t>(call.query, "limit", kDefaultRiskRowCount);
  const NodeId node = call.get_node_parameter();
  const std::optional<CatalogSearch> search = parse_search(call);
  RiskTable table = collect_risk_table(call);
  std::erase_if(table.rows, [&](const RiskRow& row) {
    const auto contains_text = [&](const std::string& name) {
      return to_lower_case(name).find(search->text) != std::string::npos;
    };
    return (node != kNoNode && row.node.id != node) ||
           (search && !search->nodes.contains(row.node.id) && !contains_text(row.stream) &&
            !contains_text(row.group) && !(row.checkpoint && contains_text(row.checkpoint->name)));
  });
  sort_risk_rows(table.rows, order, table.time);
  Json rows = Json::array();
  for (std::size_t index = offset; index < table.rows.size() && (limit == 0 || rows.size() < limit); ++index)
    rows.push_back(describe_risk_row(table.rows[index], table.time));
  return make_json_response(Json{{"time", table.time},
                                 {"row_count", table.rows.size()},
                                 {"warning", table.warning.empty() ? Json() : Json(table.warning)},
                                 {"is_token_restricted", call.token.is_restricted()},
                                 {"rows", rows}});
}

}  // namespace obt
