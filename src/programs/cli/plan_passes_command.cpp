// `obt plan passes`.
#include "programs/cli/commands.h"
#include "programs/cli/plan_output.h"
#include "programs/cli/plan_progress.h"
#include "programs/planning/orbit/orbit_file.h"
#include "programs/planning/orbit/visibility.h"
#include "programs/planning/pass_table.h"

namespace obt {
namespace {

struct PassesArguments {
  Path orbits_path;
  Path stations_path;
  std::string start = "now";
  std::string duration = "24h";
  std::string downlink_mbps{kDefaultRangeRates};
  std::string uplink_mbps = "20";
  std::string minimum_duration = "0s";
  std::vector<std::string> mappings;
};

void rename_satellites(std::vector<Satellite>& satellites, const std::vector<std::string>& mappings) {
  for (const std::string& mapping : mappings) {
    const NameMapping names = parse_name_mapping(mapping);
    const auto satellite = std::ranges::find_if(satellites, [&](const Satellite& candidate) {
      const std::optional<std::uint32_t> number = candidate.element_sets.front().catalog_number;
      return to_lower_case(candidate.name) == to_lower_case(names.old_name) ||
             (number && std::to_string(*number) == names.old_name);
    });
    if (satellite == satellites.end())
      throw UsageError(fmt::format("--map: no object has the name or catalog number '{}'", names.old_name));
    satellite->name = names.new_name;
  }
}

ExitStatus run_plan_passes(const PassesArguments& arguments, const GlobalOptions& global) {
  const WallTime start = parse_option("--start", arguments.start, parse_time_or_now);
  const VisibilityOptions options{
      .period = {start, start + parse_option("--duration", arguments.duration, parse_duration)},
      .rates = parse_option("--downlink-mbps", arguments.downlink_mbps, parse_range_rates),
      .uplink = parse_option("--uplink-mbps", arguments.uplink_mbps, parse_mbps),
      .minimum_duration = parse_option("--minimum-duration", arguments.minimum_duration, parse_duration)};
  std::vector<Satellite> satellites = read_orbit_file(arguments.orbits_path);
  rename_satellites(satellites, arguments.mappings);
  std::vector<std::string> warnings;
  const std::vector<Station> stations =
      read_station_table(arguments.stations_path, StationColumns::kSite, {}, &warnings);
  PassNames names{.stations = index_station_names(stations)};
  for (const Satellite& satellite : satellites) {
    if (names.nodes.find_index(satellite.name))
      throw UsageError(fmt::format("two objects are named '{}'; --map renames one", satellite.name));
    names.nodes.add_name(satellite.name);
  }
  Visibility visibility =
      compute_visibility(satellites, stations, options, create_progress_display("Computing passes"));
  if (visibility.passes.empty())
    visibility.warnings.emplace_back("no object is visible from a station in this period");
  apply_station_rates(visibility.passes, stations);
  std::ranges::move(visibility.warnings, std::back_inserter(warnings));
  print_plan(names.to_plan_rows(visibility.passes), warnings, global.use_json);
  return ExitStatus::kSuccess;
}

}  // namespace

void register_plan_passes_command(Command plan) {
  auto arguments = std::make_shared<PassesArguments>();
  Command command =
      plan.add_subcommand("passes", "Compute the visible passes from orbits, and print them as plan.csv");
  command.add_option("orbits", &arguments->orbits_path, "A TLE file, or an OMM file as KVN, XML, JSON or CSV")
      .set_required();
  command.add_option("--stations", &arguments->stations_path, "A CSV table with station,latitude,longitude")
      .set_required()
      .set_value_name("FILE");
  command.add_option("--start", &arguments->start, "ISO 8601, or 'now'")
      .set_value_name("TIME")
      .show_default();
  command.add_option("--duration", &arguments->duration, "The length of the period")
      .set_value_name("DURATION")
      .show_default();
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
  command
      .add_option("--map", &arguments->mappings,
                  "Rename the object with this name or catalog number; repeatable")
      .set_value_name("OLD=NEW");
  command.set_footer(
      "Example: obt plan passes fleet.tle --stations stations.csv --duration 2d > visibility.csv");
  command.set_action(
      [arguments](const GlobalOptions& global) { return run_plan_passes(*arguments, global); });
}

}  // namespace obt
