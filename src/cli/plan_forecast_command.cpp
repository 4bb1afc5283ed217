// `obt plan forecast`.
#include <set>

#include "cli/commands.h"
#include "cli/plan_output.h"
#include "cli/standard_output.h"
#include "cli/text_format.h"
#include "config/csv_table.h"
#include "config/text_values.h"
#include "routing/capacity_model.h"
#include "routing/forecast.h"

namespace obt {
namespace {

struct ForecastArguments {
  Path plan_path;
  Path demand_path;
  std::string push_per_day = "320GB";
  std::string pull_per_day = "200GB";
  double loss_percent = kTypicalLossFraction * 100;
};

std::map<NodeId, DailyDemand> read_demands(const ForecastArguments& arguments, const ClusterConfig& cluster) {
  const DailyDemand default_demand{
      static_cast<double>(parse_option("--push-per-day", arguments.push_per_day, parse_byte_size)),
      static_cast<double>(parse_option("--pull-per-day", arguments.pull_per_day, parse_byte_size))};
  std::map<NodeId, DailyDemand> demands;
  for (const NodeId node : cluster.list_nodes(Role::kOrbital)) demands[node] = default_demand;
  if (arguments.demand_path.empty()) return demands;
  std::set<NodeId> listed_nodes;
  read_csv_table(arguments.demand_path, {"node", "push_per_day", "pull_per_day"}, [&](const CsvRow& row) {
    const NodeConfig& node = cluster.get_node(row.get_required_text("node"));
    if (node.role != Role::kOrbital)
      throw Error(ErrorCode::kInvalidArgument, "{} is not an orbital node", node.name);
    if (!listed_nodes.insert(node.id).second)
      throw Error(ErrorCode::kInvalidArgument, "{} has two rows", node.name);
    demands[node.id].push_bytes = row.parse_field("push_per_day", parse_byte_size);
    demands[node.id].pull_bytes = row.parse_field("pull_per_day", parse_byte_size);
  });
  return demands;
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

Json describe_direction(const DirectionForecast& direction) {
  return {{"demand_bytes_per_day", std::llround(direction.demand_bytes)},
          {"capacity_bytes_per_day", std::llround(direction.capacity_bytes)},
          {"shortfall_bytes_per_day", std::llround(direction.get_shortfall_bytes())},
          {"fits", direction.get_shortfall_bytes() == 0}};
}

Json describe_forecast(const Forecast& forecast, const ClusterConfig& cluster) {
  Json nodes = Json::array();
  for (const NodeForecast& node : forecast.nodes) {
    nodes.push_back({{"node", cluster.get_node(node.node).name},
                     {"passes_per_day", node.passes_per_day},
                     {"push", describe_direction(node.push)},
                     {"pull", describe_direction(node.pull)},
                     {"days_until_full", node.days_until_full},
                     {"days_until_full_keeping_pulls", node.days_until_full_keeping_pulls},
                     {"days_until_full_without_releases", node.days_until_full_without_releases}});
  }
  return {{"period_s", to_seconds(forecast.period)}, {"nodes", nodes}};
}

void print_forecast(const Forecast& forecast, const ClusterConfig& cluster) {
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
      "Demand and capacity per day, averaged over {}, and the time until storage_bytes is "
      "full:\n{}\n{}\n{}\n",
      format_duration(forecast.period), format_table(table),
      format_shortfall(forecast, &NodeForecast::push, "Pushes"),
      format_shortfall(forecast, &NodeForecast::pull, "Pulled shards"));
}

ExitStatus run_forecast(const ForecastArguments& arguments, const GlobalOptions& global) {
  const ClusterConfig cluster = global.load_cluster();
  const ContactPlan plan =
      read_plan_file(arguments.plan_path.empty() ? cluster.plan : arguments.plan_path, cluster);
  const Forecast forecast =
      compute_forecast(cluster, plan, read_demands(arguments, cluster), arguments.loss_percent / 100);
  global.use_json ? print_json(describe_forecast(forecast, cluster)) : print_forecast(forecast, cluster);
  return ExitStatus::kSuccess;
}

}  // namespace

void register_plan_forecast_command(Command plan) {
  auto arguments = std::make_shared<ForecastArguments>();
  Command command =
      plan.add_subcommand("forecast", "Compare each orbital node's contact capacity with its demand");
  command.add_option("file", &arguments->plan_path, "A plan.csv; by default that of the cluster file");
  command.add_option("--push-per-day", &arguments->push_per_day, "What each node pushes")
      .set_value_name("SIZE")
      .show_default();
  command.add_option("--pull-per-day", &arguments->pull_per_day, "What each node pulls")
      .set_value_name("SIZE")
      .show_default();
  command
      .add_option("--demand", &arguments->demand_path,
                  "Nodes that differ: a CSV table with node,push_per_day,pull_per_day")
      .set_value_name("FILE");
  command.add_option("--loss-percent", &arguments->loss_percent, "Packet loss on space links")
      .set_range(0, 100)
      .show_default();
  command.set_action([arguments](const GlobalOptions& global) { return run_forecast(*arguments, global); });
}

}  // namespace obt
