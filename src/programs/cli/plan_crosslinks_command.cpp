// `obt plan crosslinks`.
#include "programs/cli/commands.h"
#include "programs/cli/orbit_arguments.h"
#include "programs/cli/plan_output.h"
#include "programs/cli/standard_output.h"
#include "programs/planning/orbit/crosslink_visibility.h"

namespace obt {
namespace {

struct CrosslinkArguments : OrbitArguments {
  CrosslinkOptions options;
  std::string mbps = "1000";
  std::string minimum_duration = "5m";
};

ExitStatus run_plan_crosslinks(const CrosslinkArguments& arguments, const GlobalOptions& global) {
  CrosslinkOptions options = arguments.options;
  options.period = arguments.parse_period();
  options.rate = parse_option("--mbps", arguments.mbps, parse_mbps);
  options.minimum_duration = parse_option("--minimum-duration", arguments.minimum_duration, parse_duration);
  const std::vector<Satellite> satellites = arguments.read_satellites();
  const CrosslinkSelection selection = select_crosslinks(satellites, options);
  print_plan_findings(stderr, "warning", selection.warnings);
  if (!global.use_json) {
    ClusterConfig fleet;
    for (const Satellite& satellite : satellites)
      fleet.nodes.push_back({satellite.name, static_cast<NodeId>(fleet.nodes.size())});
    write_standard_output(as_bytes(format_crosslinks(selection.crosslinks, fleet)));
    return ExitStatus::kSuccess;
  }
  Json rows = Json::array();
  for (const Crosslink& link : selection.crosslinks) {
    rows.push_back({{"node", satellites[link.node].name},
                    {"peer", satellites[link.peer].name},
                    {"start", format_time(link.start)},
                    {"end", format_time(link.end)},
                    {"mbps", link.rate.to_mbps()}});
  }
  print_json({{"crosslinks", rows}, {"warnings", selection.warnings}});
  return ExitStatus::kSuccess;
}

}  // namespace

void register_plan_crosslinks_command(Command plan) {
  auto arguments = std::make_shared<CrosslinkArguments>();
  Command command = plan.add_subcommand(
      "crosslinks", "Compute the links between satellites from orbits, and print their plan");
  arguments->add_options(command);
  command.add_option("--mbps", &arguments->mbps, "The rate of each direction")
      .set_value_name("RATE")
      .show_default();
  command
      .add_option("--terminal-count", &arguments->options.terminal_count,
                  "Simultaneous links of one satellite")
      .show_default();
  command
      .add_option("--maximum-range-km", &arguments->options.maximum_range_kilometres,
                  "The range of a terminal")
      .show_default();
  command.add_option("--minimum-duration", &arguments->minimum_duration, "Omit shorter links")
      .set_value_name("DURATION")
      .show_default();
  command.set_footer("Example: obt plan crosslinks fleet.tle --duration 30d > crosslinks.csv");
  command.set_action(
      [arguments](const GlobalOptions& global) { return run_plan_crosslinks(*arguments, global); });
}

}  // namespace obt
