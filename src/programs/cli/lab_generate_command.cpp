// `obt lab generate`.
#include "base/config/text_values.h"
#include "programs/cli/commands.h"
#include "programs/cli/standard_output.h"
#include "programs/lab/generator/scenario_generator.h"
#include "programs/lab/scenario_file.h"

namespace obt {
namespace {

struct GenerateArguments {
  Path output_directory;
  std::string duration = "120s";
  std::string crosslinks = "none";
  GeneratorOptions options;
};

ExitStatus run_generate(GenerateArguments arguments, const GlobalOptions& global) {
  if (std::filesystem::exists(arguments.output_directory) &&
      !std::filesystem::is_empty(arguments.output_directory)) {
    throw Error(ErrorCode::kAlreadyExists, "{} exists and is not empty", arguments.output_directory.string());
  }
  arguments.options.duration = parse_option("--duration", arguments.duration, parse_duration);
  arguments.options.crosslinks = parse_option("--crosslinks", arguments.crosslinks,
                                              parse_enum<CrosslinkTopology, kCrosslinkTopologyNames>);
  const Scenario scenario = generate_scenario(arguments.options);
  write_scenario(scenario, arguments.output_directory);
  const Json summary{
      {"directory", arguments.output_directory.string()}, {"node_count", scenario.nodes.size()},
      {"contact_count", scenario.contacts.size()},        {"crosslink_count", scenario.crosslinks.size()},
      {"transfer_count", scenario.transfers.size()},      {"fault_count", scenario.events.size()}};
  print_result(global.use_json, summary,
               fmt::format("Wrote {}: {} nodes, {} contact rows, {} transfers, {} faults\n",
                           arguments.output_directory.string(), scenario.nodes.size(),
                           scenario.contacts.size(), scenario.transfers.size(), scenario.events.size()));
  return ExitStatus::kSuccess;
}

}  // namespace

void register_lab_generate_command(Command lab) {
  auto arguments = std::make_shared<GenerateArguments>();
  GeneratorOptions& options = arguments->options;
  Command command = lab.add_subcommand("generate", "Write a fleet scenario from orbital geometry");
  command.add_option("directory", &arguments->output_directory, "The scenario directory to create")
      .set_required();
  const auto add_option = [&](const std::string& name, OptionTarget target, const std::string& description) {
    command.add_option(name, target, description).show_default();
  };
  add_option("--seed", &options.seed, "Selects the geometry, drift, traffic and faults");
  add_option("--orbital-count", &options.orbital_count, "Orbital nodes, up to 4096");
  add_option("--station-count", &options.station_count, "Stations, up to 256");
  add_option("--archive-count", &options.archive_count, "Archive nodes, up to 32");
  add_option("--antennas-per-station", &options.antennas_per_station, "Simultaneous contacts of one station");
  add_option("--duration", &arguments->duration, "Scenario time, such as 90s or 7d");
  add_option("--time-scale", &options.time_scale, "Seconds of orbital motion in one second of scenario time");
  add_option("--bandwidth-scale", &options.bandwidth_scale, "1 is 300 to 1200 Mbit/s down and 20 Mbit/s up");
  add_option("--push-load", &options.push_load, "1 is a 40 GB checkpoint every 3 hours for the average node");
  add_option("--pull-load", &options.pull_load, "1 is 200 GB of shards a day for the average node");
  add_option("--file-size-scale", &options.file_size_scale, "Below 1, the same load in smaller files");
  add_option("--submission-fraction", &options.submission_fraction,
             "Submit transfers in this first part of the run");
  add_option("--drift-fraction", &options.drift_fraction,
             "The probability that a pass differs from the plan");
  add_option("--fault-count", &options.fault_count, "Kills, partitions, pauses and wipes, evenly spaced");
  add_option("--crosslinks", &arguments->crosslinks,
             "none, ring (in each plane) or mesh (also between planes)");
  add_option("--crosslink-mbps", &options.crosslink_mbps, "The rate of a crosslink at --bandwidth-scale 1");
  add_option("--plane-count", &options.plane_count, "Orbital planes; 0 derives it from --orbital-count");
  command.set_footer(
      "File and storage sizes scale by bandwidth-scale / time-scale.\n"
      "Example: obt lab generate fleet --fault-count 3 && obt lab run fleet --output results");
  command.set_action([arguments](const GlobalOptions& global) { return run_generate(*arguments, global); });
}

}  // namespace obt
