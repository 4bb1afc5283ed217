// `obt plan forecast`.
#include "programs/cli/client_session.h"
#include "programs/cli/commands.h"
#include "programs/cli/plan_inputs.h"
#include "programs/cli/plan_measurements.h"
#include "programs/cli/text_format.h"
#include "programs/planning/antenna_limits.h"
#include "transport/routing/capacity_model.h"
#include "transport/routing/forecast.h"

namespace obt {
namespace {

struct ForecastArguments {
  Path plan_path;
  PlanningTables tables;
  std::string push_per_day = "320GB";
  std::string pull_per_day = "200GB";
  double loss_percent = kTypicalLossFraction * 100;
  double shared_percent = 0;
};

// Whether satellites can serve the pulls to one another.
struct PullSharing {
  bool has_crosslinks = false;
  double shared_percent = 0;

  std::string_view get_case_name() const {
    if (!has_crosslinks) return "no_crosslinks";
    return shared_percent == 0 ? "distinct" : shared_percent < 100 ? "partly_shared" : "shared";
  }
};

std::vector<NodeDemand> collect_demands(const ForecastArguments& arguments, const SelectedPlan& plan,
                                        const GlobalOptions& global) {
  NodeDemand defaults{.push_interval = 24h};
  defaults.push_bytes = parse_option("--push-per-day", arguments.push_per_day, parse_byte_size);
  defaults.pull_bytes_per_day = parse_option("--pull-per-day", arguments.pull_per_day, parse_byte_size);
  std::vector<NodeDemand> demands = select_demands(arguments.tables.demand_path, plan, global, defaults);
  if (global.node_name.empty()) return demands;
  ClientSession session(global);
  for (NodeDemand& demand : demands)
    apply_compression_ratios(demand, fetch_transfer_measurements(session.client, demand.node));
  return demands;
}

std::vector<PlanRow> select_served_rows(const SelectedPlan& plan, std::span<const Station> stations) {
  if (stations.empty()) return plan.rows;
  PassNames names{.stations = index_station_names(stations)};
  const AntennaCheck check = check_antennas(names.index_passes(plan.rows), stations, names, 0s);
  if (!check.errors.empty())
    fmt::print(stderr,
               "warning: {} contacts lack an antenna, and count only while they have one; `obt plan check` "
               "lists them\n",
               check.errors.size());
  return names.to_plan_rows(check.served_passes);
}

std::string format_shortfall(const Forecast& forecast, DirectionForecast NodeForecast::*direction,
                             std::string_view name) {
  DirectionForecast overloaded;
  std::size_t overloaded_count = 0;
  for (const NodeForecast& node : forecast.nodes) {
    if ((node.*direction).get_shortfall_bytes() == 0) continue;
    ++overloaded_count;
    overloaded.demand_bytes += (node.*direction).demand_bytes;
    overloaded.capacity_bytes += (node.*direction).capacity_bytes;
  }
  if (overloaded_count == 0) return fmt::format("{} fit on every node.", name);
  return fmt::format(
      "{} do not fit on {} of {} nodes: on average they need {} a day, the plan carries {}, and the "
      "shortfall is {}.",
      name, overloaded_count, forecast.nodes.size(), format_bytes(overloaded.demand_bytes / overloaded_count),
      format_bytes(overloaded.capacity_bytes / overloaded_count),
      format_bytes(overloaded.get_shortfall_bytes() / overloaded_count));
}

std::string format_pull_sharing(const Forecast& forecast, const PullSharing& sharing) {
  if (!sharing.has_crosslinks)
    return "The plan has no crosslinks, so a shard crosses an uplink once for each node.";
  if (sharing.shared_percent == 100)
    return "The shards count as shared: each crosses an uplink once for all nodes that crosslinks connect.";
  double shared_bytes = 0;
  for (const NodeForecast& node : forecast.nodes)
    shared_bytes += node.shared_pull_capacity_bytes / forecast.nodes.size();
  return fmt::format(
      "{:g}% of the shards count as distinct, and gain nothing from crosslinks. If connected nodes pull the "
      "same "
      "shards (--shared-percent 100), the plan carries {} a day for each on average.",
      100 - sharing.shared_percent, format_bytes(shared_bytes));
}

Json describe_direction(const DirectionForecast& direction) {
  return {{"demand_bytes_per_day", std::llround(direction.demand_bytes)},
          {"capacity_bytes_per_day", std::llround(direction.capacity_bytes)},
          {"shortfall_bytes_per_day", std::llround(direction.get_shortfall_bytes())},
          {"fits", direction.get_shortfall_bytes() == 0}};
}

Json describe_forecast(const Forecast& forecast, const ClusterConfig& cluster, const PullSharing& sharing) {
  Json nodes = Json::array();
  for (const NodeForecast& node : forecast.nodes) {
    nodes.push_back({{"node", cluster.get_node(node.node).name},
                     {"passes_per_day", node.passes_per_day},
                     {"push", describe_direction(node.push)},
                     {"pull", describe_direction(node.pull)},
                     {"shared_pull_capacity_bytes_per_day", std::llround(node.shared_pull_capacity_bytes)},
                     {"days_until_full", node.days_until_full},
                     {"days_until_full_keeping_pulls", node.days_until_full_keeping_pulls},
                     {"days_until_full_without_releases", node.days_until_full_without_releases}});
  }
  return {
      {"period_s", to_seconds(forecast.period)}, {"pull_sharing", sharing.get_case_name()}, {"nodes", nodes}};
}

void print_forecast(const Forecast& forecast, const ClusterConfig& cluster, const PullSharing& sharing) {
  std::vector<TableRow> table = {{"NODE", "PASSES", "PUSH", "DOWNLINK", "PULL", "UPLINK", "FULL IN",
                                  "KEEPING PULLS", "WITHOUT RELEASES"}};
  for (const NodeForecast& node : forecast.nodes) {
    const NodeConfig& config = cluster.get_node(node.node);
    const auto format_days = [&](std::optional<double> days) -> std::string {
      if (!config.storage_bytes) return "unknown";
      return days ? fmt::format("{:.1f} days", *days) : "never";
    };
    table.push_back({config.name, fmt::format("{:.1f}", node.passes_per_day),
                     format_bytes(node.push.demand_bytes), format_bytes(node.push.capacity_bytes),
                     format_bytes(node.pull.demand_bytes), format_bytes(node.pull.capacity_bytes),
                     format_days(node.days_until_full), format_days(node.days_until_full_keeping_pulls),
                     format_days(node.days_until_full_without_releases)});
  }
  fmt::print(
      "Compressed demand and capacity per day, averaged over {}, and the time until storage_bytes is "
      "full:\n{}\n{}\n{}\n{}\n",
      format_duration(forecast.period), format_table(table),
      format_shortfall(forecast, &NodeForecast::push, "Pushes"),
      format_shortfall(forecast, &NodeForecast::pull, "Pulled shards"),
      format_pull_sharing(forecast, sharing));
}

ExitStatus run_forecast(const ForecastArguments& arguments, const GlobalOptions& global) {
  const SelectedPlan plan = select_plan(arguments.plan_path, arguments.tables.crosslinks_path, global);
  const std::vector<PlanRow> rows = select_served_rows(plan, arguments.tables.read_stations());
  const Forecast forecast = forecast_plan(plan, rows, collect_demands(arguments, plan, global),
                                          arguments.loss_percent / 100, arguments.shared_percent / 100);
  const PullSharing sharing{!plan.relay_plan.crosslinks.empty(), arguments.shared_percent};
  global.use_json ? print_json(describe_forecast(forecast, plan.cluster, sharing))
                  : print_forecast(forecast, plan.cluster, sharing);
  return ExitStatus::kSuccess;
}

}  // namespace

void register_plan_forecast_command(Command plan) {
  auto arguments = std::make_shared<ForecastArguments>();
  Command command =
      plan.add_subcommand("forecast", "Compare each orbital node's contact capacity with its demand");
  command.add_option("file", &arguments->plan_path, kSelectedPlanHelp);
  command.add_option("--push-per-day", &arguments->push_per_day, "What each node pushes")
      .set_value_name("SIZE")
      .show_default();
  command.add_option("--pull-per-day", &arguments->pull_per_day, "What each node pulls")
      .set_value_name("SIZE")
      .show_default();
  command
      .add_option("--shared-percent", &arguments->shared_percent,
                  "The part of those pulls that all nodes have in common")
      .set_range(0, 100)
      .show_default();
  arguments->tables.add_options(command);
  command.add_option("--loss-percent", &arguments->loss_percent, "Packet loss on space links")
      .set_range(0, 100)
      .show_default();
  command.set_footer("With --node, the demand is compressed by the ratios of each node's latest transfers.");
  command.set_action([arguments](const GlobalOptions& global) { return run_forecast(*arguments, global); });
}

}  // namespace obt
