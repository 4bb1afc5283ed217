#include "programs/cli/plan_inputs.h"

#include "format/plan/crosslink_plan.h"
#include "programs/cli/client_session.h"

namespace obt {
namespace {

ClusterConfig infer_cluster(std::span<const PlanRow> rows) {
  ClusterConfig cluster;
  NameIndex names;
  for (const PlanRow& row : rows) {
    for (const auto& [name, role] :
         {std::pair(row.node, Role::kOrbital), std::pair(row.station, Role::kStation)}) {
      const NodeId id = names.add_name(name) + 1;
      if (id > cluster.nodes.size()) cluster.nodes.push_back({name, id, role});
    }
  }
  return cluster;
}

SelectedPlan fetch_live_plan(const GlobalOptions& global) {
  ClientSession session(global);
  const ContactPlan plan = session.client.get_plan();
  ClusterConfig cluster = session.cluster;
  if (session.node.role == Role::kOrbital) {
    std::erase_if(cluster.nodes, [&](const NodeConfig& node) {
      return node.id != session.node.id && plan.list_upcoming_contacts(node.id, WallTime::min(), 1).empty();
    });
  }
  std::vector<PlanRow> rows = to_plan_rows(plan.get_contacts(), cluster);
  for (std::size_t line_number = 1; PlanRow & row : rows)
    row.line_number = ++line_number;  // As `show --csv` prints.
  return {"the plan of " + session.node.name, plan.get_version(), std::move(rows), cluster,
          session.node.role == Role::kArchive ? plan.get_relay_plan() : RelayPlan()};
}

// Adds the orbital nodes that have only crosslinks to an inferred cluster.
std::vector<Crosslink> read_inferred_crosslinks(const Path& path, ClusterConfig& cluster) {
  NameIndex names;
  for (const NodeConfig& node : cluster.nodes) names.add_name(node.name);
  return read_crosslink_table(path, [&](std::string_view name) {
    const NodeId id = names.add_name(name) + 1;
    if (id > cluster.nodes.size()) cluster.nodes.push_back({std::string(name), id, Role::kOrbital});
    if (cluster.nodes[id - 1].role != Role::kOrbital)
      throw Error(ErrorCode::kInvalidArgument, "'{}' is a station", name);
    return id;
  });
}

}  // namespace

void PlanningTables::add_options(Command command) {
  command.add_option("--stations", &stations_path, "A CSV table with station,antenna_count,setup_s")
      .set_value_name("FILE");
  command
      .add_option("--unavailable", &unavailable_path,
                  "When stations cannot be booked: a CSV table with station,start,end")
      .set_value_name("FILE");
  command
      .add_option("--demand", &demand_path,
                  "A CSV table with node,first_push,push_interval,push_bytes,pull_per_day")
      .set_value_name("FILE");
  command
      .add_option("--crosslinks", &crosslinks_path,
                  "A CSV table with node,peer,start,end,mbps; by default the fleet's crosslinks")
      .set_value_name("FILE");
}

std::vector<Station> PlanningTables::read_stations(const Station& defaults,
                                                   std::vector<std::string>* warnings) const {
  if (stations_path.empty()) {
    if (!unavailable_path.empty()) throw UsageError("--unavailable requires --stations");
    return {};
  }
  std::vector<Station> stations =
      read_station_table(stations_path, StationColumns::kAntennas, defaults, warnings);
  if (!unavailable_path.empty()) read_unavailable_periods(unavailable_path, stations);
  return stations;
}

SelectedPlan select_contacts(const Path& path, const GlobalOptions& global) {
  if (path.empty() && !global.node_name.empty()) return fetch_live_plan(global);
  if (!path.empty() && global.cluster_path.empty()) {
    SelectedPlan plan{.label = path.string(), .rows = read_plan_rows(path)};
    plan.cluster = infer_cluster(plan.rows);
    return plan;
  }
  const ClusterConfig cluster = global.load_cluster();
  const Path& selected_path = path.empty() ? cluster.plan : path;
  const std::string text = read_text_file(selected_path);  // The file may be a pipe.
  read_plan_file({selected_path, text}, cluster);          // Validates names and roles.
  return {.label = selected_path.string(), .rows = read_plan_rows({selected_path, text}), .cluster = cluster};
}

SelectedPlan select_plan(const Path& path, const Path& crosslinks_path, const GlobalOptions& global) {
  SelectedPlan plan = select_contacts(path, global);
  std::vector<Crosslink>& crosslinks = plan.relay_plan.crosslinks;
  if (!crosslinks_path.empty()) {
    crosslinks = global.cluster_path.empty() && !path.empty()
                     ? read_inferred_crosslinks(crosslinks_path, plan.cluster)
                     : read_crosslink_file(crosslinks_path, global.load_cluster());
  } else if (!plan.live_version && plan.cluster.has_crosslinks()) {
    crosslinks = global.node_name.empty()
                     ? read_crosslink_file(plan.cluster.crosslink_plan, plan.cluster)
                     : ClientSession(global).client.get_plan().get_relay_plan().crosslinks;
  }
  return plan;
}

std::vector<NodeDemand> select_demands(const Path& demand_path, const SelectedPlan& plan,
                                       const GlobalOptions& global, const NodeDemand& defaults) {
  const ClusterConfig fleet = global.cluster_path.empty() ? plan.cluster : global.load_cluster();
  const auto validate_node = [&](const std::string& name) {
    const auto node = std::ranges::find(fleet.nodes, to_lower_case(name),
                                        [](const NodeConfig& config) { return to_lower_case(config.name); });
    if (node != fleet.nodes.end() && node->role == Role::kOrbital) return;
    throw Error(ErrorCode::kInvalidArgument, "{} is not an orbital node of {}", name,
                global.cluster_path.empty() ? plan.label : global.cluster_path.string());
  };
  std::map<std::string, NodeDemand> rows;
  if (!demand_path.empty()) {
    for (const NodeDemand& demand : read_demand_table(demand_path, validate_node))
      rows[to_lower_case(demand.node)] = demand;
    if (rows.empty())
      throw Error(ErrorCode::kInvalidArgument, "{} has no row for a node", demand_path.string());
  }
  std::vector<NodeDemand> demands;
  for (const NodeConfig& node : plan.cluster.nodes) {
    if (node.role == Role::kOrbital)
      demands.emplace_back(rows.try_emplace(to_lower_case(node.name), defaults).first->second).node =
          node.name;
  }
  return demands;
}

Forecast forecast_plan(const SelectedPlan& plan, std::span<const PlanRow> rows,
                       std::span<const NodeDemand> demands, double loss_fraction, double shared_fraction) {
  const ClusterConfig& cluster = plan.cluster;
  std::unordered_map<std::string, NodeId> ids;
  for (const NodeConfig& node : cluster.nodes) ids[to_lower_case(node.name)] = node.id;
  std::vector<Contact> contacts;
  contacts.reserve(rows.size());
  for (const PlanRow& row : rows)
    contacts.push_back({ids.at(to_lower_case(row.node)), ids.at(to_lower_case(row.station)), row.start,
                        row.end, row.downlink, row.uplink});
  std::map<NodeId, DailyDemand> payloads;
  for (const NodeDemand& demand : demands)
    payloads[ids.at(to_lower_case(demand.node))] = {demand.compute_daily_push_payload(),
                                                    demand.compute_daily_pull_payload()};
  return compute_forecast(cluster, {0, std::move(contacts), plan.relay_plan}, payloads, loss_fraction,
                          shared_fraction);
}

}  // namespace obt
