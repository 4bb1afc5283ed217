// obt plan check, show and load.
#include "base/config/text_values.h"
#include "format/plan/plan_check.h"
#include "format/plan/plan_limits.h"
#include "programs/cli/client_session.h"
#include "programs/cli/commands.h"
#include "programs/cli/plan_inputs.h"
#include "programs/cli/plan_output.h"
#include "programs/cli/text_format.h"
#include "programs/planning/antenna_limits.h"
#include "programs/planning/scheduling_problem.h"

namespace obt {
namespace {

struct CheckArguments {
  Path path;
  PlanningTables tables;
  std::string slew = fmt::format("{}s", kDefaultSlew / 1s);
};

void append_demand_warnings(const Forecast& forecast, const ClusterConfig& cluster,
                            std::vector<std::string>& warnings) {
  for (const NodeForecast& node : forecast.nodes) {
    if (node.push.get_shortfall_bytes() == 0) continue;
    warnings.push_back(fmt::format("{} pushes {} a day, but its contacts carry {}",
                                   cluster.get_node(node.node).name, format_bytes(node.push.demand_bytes),
                                   format_bytes(node.push.capacity_bytes)));
  }
  const auto short_count =
      std::ranges::count_if(forecast.nodes, &DirectionForecast::get_shortfall_bytes, &NodeForecast::pull);
  if (short_count > 0)
    warnings.push_back(fmt::format(
        "the pulls of {} nodes exceed their uplinks; `obt plan forecast` lists them", short_count));
}

ExitStatus run_check(const CheckArguments& arguments, const GlobalOptions& global) {
  const SelectedPlan plan = select_plan(arguments.path, arguments.tables.crosslinks_path, global);
  std::vector<std::string> warnings =
      list_plan_warnings(plan.rows, plan.relay_plan.crosslinks, plan.cluster.nodes, WallTime::clock::now());
  if (const Path& path = arguments.tables.demand_path; !path.empty())
    append_demand_warnings(
        forecast_plan(plan, plan.rows, select_demands(path, plan, global, {}), kTypicalLossFraction),
        plan.cluster, warnings);
  AntennaCheck antennas;
  if (const std::vector<Station> stations = arguments.tables.read_stations(); !stations.empty()) {
    PassNames names{.stations = index_station_names(stations)};
    antennas = check_antennas(names.index_passes(plan.rows), stations, names, parse_duration(arguments.slew));
    std::ranges::move(antennas.warnings, std::back_inserter(warnings));
  }
  const bool is_valid = antennas.errors.empty();
  if (global.use_json) {
    Json report{{"valid", is_valid}, {"contact_count", plan.rows.size()}, {"warnings", warnings}};
    if (!is_valid) report["errors"] = antennas.errors;
    print_json(report);
  } else {
    print_plan_findings(stderr, "error", antennas.errors);
    print_plan_findings(stdout, "warning", warnings);
    fmt::print("{} is {}: {} contacts, {} warnings\n", plan.label, is_valid ? "valid" : "invalid",
               plan.rows.size(), warnings.size());
  }
  return is_valid ? ExitStatus::kSuccess : ExitStatus::kError;
}

std::string format_contact_table(const std::vector<PlanRow>& rows) {
  std::vector<TableRow> table = {{"NODE", "STATION", "START", "END", "DURATION", "DOWNLINK", "UPLINK"}};
  for (const PlanRow& row : rows) {
    table.push_back({row.node, row.station, format_time(row.start), format_time(row.end),
                     format_duration(row.end - row.start), fmt::format("{} Mbit/s", row.downlink.to_mbps()),
                     fmt::format("{} Mbit/s", row.uplink.to_mbps())});
  }
  return format_table(table);
}

struct ShowArguments {
  Path path;
  bool use_csv = false;
};

ExitStatus run_show(const ShowArguments& arguments, const GlobalOptions& global) {
  SelectedPlan plan = select_contacts(arguments.path, global);
  std::vector<PlanRow>& rows = plan.rows;
  std::ranges::stable_sort(rows, {}, &PlanRow::start);
  if (global.use_json) {
    print_json({{"version", plan.live_version.value_or(0)}, {"contacts", describe_plan_rows(rows)}});
  } else if (arguments.use_csv) {
    fmt::print("{}", format_plan_rows(rows));
  } else {
    if (plan.live_version) fmt::print("{} has plan version {}\n", global.node_name, *plan.live_version);
    fmt::print("{}", format_contact_table(rows));
  }
  return ExitStatus::kSuccess;
}

struct LoadArguments {
  Path path;
  Path crosslinks_path;
  bool allow_empty = false;
};

ExitStatus run_load(ClientSession& session, const LoadArguments& arguments) {
  std::optional<TextSource> crosslinks;
  if (!arguments.crosslinks_path.empty()) crosslinks.emplace(arguments.crosslinks_path);
  const ContactPlan plan =
      read_loadable_plan(arguments.path, crosslinks, session.cluster,
                         arguments.allow_empty ? EmptyPlanPolicy::kAllow : EmptyPlanPolicy::kRefuse);
  const Json result = session.client.load_plan(plan);
  if (std::ranges::none_of(plan.get_contacts(),
                           [now = WallTime::clock::now()](const Contact& row) { return row.end > now; }))
    fmt::print(stderr, "warning: the loaded plan has no future contact\n");
  session.print_result(result,
                       fmt::format("Loaded {} contacts as plan version {}. It spreads over the links.\n",
                                   result["contact_count"].dump(), result["version"].dump()));
  return ExitStatus::kSuccess;
}

}  // namespace

void register_plan_file_commands(Command plan) {
  auto check_arguments = std::make_shared<CheckArguments>();
  Command check = plan.add_subcommand("check", "Validate a plan and list what is suspicious in it");
  check.add_option("file", &check_arguments->path, kSelectedPlanHelp);
  check_arguments->tables.add_options(check);
  check
      .add_option("--slew", &check_arguments->slew,
                  "With --stations: the time between two contacts of a node")
      .set_value_name("DURATION")
      .set_validator(parse_duration)
      .show_default();
  check.set_footer(
      "With --cluster, names and roles are checked too; with --stations, that each contact has an antenna.\n"
      "Warnings do not change the exit status.");
  check.set_action(
      [check_arguments](const GlobalOptions& global) { return run_check(*check_arguments, global); });

  auto arguments = std::make_shared<ShowArguments>();
  Command show = plan.add_subcommand("show", "List the contacts of a plan file, or of a running node");
  show.add_option("file", &arguments->path, kSelectedPlanHelp);
  show.add_flag("--csv", &arguments->use_csv, "Print plan.csv instead of a table");
  show.set_action([arguments](const GlobalOptions& global) { return run_show(*arguments, global); });

  Command load = plan.add_subcommand("load", "Replace the contact plan of the running fleet");
  LoadArguments& load_arguments = set_client_action(load, run_load);
  load.add_option("file", &load_arguments.path, "The new plan.csv").set_required();
  load.add_option("--crosslinks", &load_arguments.crosslinks_path,
                  "Also replace the crosslinks: a CSV table with node,peer,start,end,mbps")
      .set_value_name("FILE");
  load.add_flag("--allow-empty", &load_arguments.allow_empty,
                "Accept a file without contacts, which erases the plan");
  load.set_footer("Call an archive node.\nExample: obt plan load next-week.csv --node archive-1");
}

}  // namespace obt
