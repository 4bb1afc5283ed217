// `obt plan passes`.
#include "programs/cli/commands.h"
#include "programs/cli/orbit_arguments.h"
#include "programs/cli/plan_output.h"
#include "programs/cli/plan_progress.h"
#include "programs/planning/orbit/visibility.h"
#include "programs/planning/pass_table.h"

namespace obt {
namespace {

struct PassesArguments : OrbitArguments {
  Path stations_path;
  std::string downlink_mbps{kDefaultRangeRates};
  std::string uplink_mbps = "20";
  std::string minimum_duration = "0s";
};

ExitStatus run_plan_passes(const PassesArguments& arguments, const GlobalOptions& global) {
  const VisibilityOptions options{
      .period = arguments.parse_period(),
      .rates = parse_option("--downlink-mbps", arguments.downlink_mbps, parse_range_rates),
      .uplink = parse_option("--uplink-mbps", arguments.uplink_mbps, parse_mbps),
      .minimum_duration = parse_option("--minimum-duration", arguments.minimum_duration, parse_duration)};
  std::vector<std::string> warnings;
  const std::vector<Satellite> satellites = arguments.read_satellites(&warnings);
  const std::vector<Station> stations =
      read_station_table(arguments.stations_path, StationColumns::kSite, {}, &warnings);
  PassNames names{.stations = index_station_names(stations)};
  for (const Satellite& satellite : satellites) names.nodes.add_name(satellite.name);
  Visibility visibility =
      compute_visibility(satellites, stations, options, create_progress_display("Computing passes"));
  if (visibility.passes.empty())
    visibility.warnings.emplace_back("no object is visible from a station in this period");
  apply_station_rates(visibility.passes, stations);
  std::ranges::move(visibility.warnings, std::back_inserter(warnings));
  print_plan(visibility.passes, names, warnings, global.use_json);
  return ExitStatus::kSuccess;
}

}  // namespace

void register_plan_passes_command(Command plan) {
  auto arguments = std::make_shared<PassesArguments>();
  Command command =
      plan.add_subcommand("passes", "Compute the visible passes from orbits, and print them as plan.csv");
  arguments->add_options(command);
  command.add_option("--stations", &arguments->stations_path, "A CSV table with station,latitude,longitude")
      .set_required()
      .set_value_name("FILE");
  command
      .add_option("--downlink-mbps", &arguments->downlink_mbps,
                  "One rate, or a list in which RATE@KM applies up to that range")
      .set_value_name("RATES")
      .show_default();
  command.add_option("--uplink-mbps", &arguments->uplink_mbps, "The uplink rate")
      .set_value_name("RATE")
      .show_default();
  command.add_option("--minimum-duration", &arguments->minimum_duration, "Omit shorter passes")
      .set_value_name("DURATION");
  command.set_footer(
      "Example: obt plan passes fleet.tle --stations stations.csv --duration 2d > visibility.csv");
  command.set_action(
      [arguments](const GlobalOptions& global) { return run_plan_passes(*arguments, global); });
}

}  // namespace obt
