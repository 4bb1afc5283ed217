// `obt lab run`, `up` and `demo`: scenarios on real processes.
#include "api/client.h"
#include "base/platform/process_settings.h"
#include "programs/cli/commands.h"
#include "programs/cli/standard_output.h"
#include "programs/cli/text_format.h"
#include "programs/lab/analysis/html_report.h"
#include "programs/lab/generator/scenario_generator.h"
#include "programs/lab/runner/scenario_run.h"
#include "programs/lab/scenario_file.h"

namespace obt {
namespace {

constexpr Duration kSupervisionInterval = 100ms;
constexpr Duration kLabProgressInterval = 5s;

struct LabOptions {
  Path scenario_directory;
  Path output_directory;
  std::string protocol;
  std::optional<std::uint64_t> seed;
  bool keeps_data = false;
};

void prepare_process() {
  apply_process_settings();
  unsetenv("OBT_TOKEN");  // It belongs to another cluster, and would override the lab's tokens.
}

Scenario load_scenario(const LabOptions& options) {
  Scenario scenario = read_scenario(options.scenario_directory);
  if (!options.protocol.empty()) scenario.protocol = parse_space_protocol(options.protocol);
  scenario.seed = options.seed.value_or(scenario.seed);
  return scenario;
}

RunDirectory open_run_directory(const LabOptions& options) {
  if (!options.output_directory.empty()) {
    return {options.output_directory, options.keeps_data ? Retention::kEverything : Retention::kResults};
  }
  std::string path = std::filesystem::temp_directory_path() / "obt-lab-XXXXXX";
  check_system_call(mkdtemp(path.data()) == nullptr ? -1 : 0, "create a temporary directory");
  return {path, options.keeps_data ? Retention::kEverything : Retention::kNothing};
}

void print_event(Duration time, const std::string& text) {
  std::fputs(fmt::format("{:6.1f} s  {}\n", to_seconds(time), text).c_str(), stderr);
}

void print_start(const Scenario& scenario) {
  const auto count_nodes = [&](Role role) {
    return std::ranges::count(scenario.nodes, role, &ScenarioNode::role);
  };
  fmt::print(stderr, "Starting {}: {} orbital, {} station and {} archive processes, for {:g} s\n",
             scenario.name, count_nodes(Role::kOrbital), count_nodes(Role::kStation),
             count_nodes(Role::kArchive), to_seconds(scenario.duration));
}

void supervise_run(const Scenario& scenario, ScenarioRun& run, const InterruptMonitor& interrupts) {
  for (Duration progress_time = kLabProgressInterval; !run.is_finished();) {
    interrupts.throw_if_interrupted(kSupervisionInterval);
    run.check_processes();
    if (run.get_time() < progress_time) continue;
    const RunProgress progress = run.get_progress();
    print_event(run.get_time(),
                fmt::format("{} in contact; of {} transfers, {} submitted and {} visible ({})",
                            progress.open_contact_count, scenario.transfers.size(), progress.submitted_count,
                            progress.visible_count, format_bytes(progress.visible_bytes)));
    progress_time += kLabProgressInterval;
  }
}

ExitStatus run_scenario(const Scenario& scenario, const LabOptions& options, const GlobalOptions& global) {
  prepare_process();
  const InterruptMonitor interrupts;
  const RunDirectory directory = open_run_directory(options);
  print_start(scenario);
  ScenarioRun run(scenario, directory, interrupts, print_event);
  supervise_run(scenario, run, interrupts);
  print_event(run.get_time(), "hashing the visible files and checking the promises");
  const RunResult result = run.finish_run();

  Json document = format_report_json(scenario, result.report);
  document["emulator"] = describe_statistics(
      result.emulator, [&](NodeId id) { return scenario.get_node(id).role == Role::kOrbital; });
  write_report_file(document, directory.get_path());
  write_html_report(scenario, result.report, directory.get_path());
  if (!options.output_directory.empty())
    print_event(run.get_time(),
                "wrote " + (options.output_directory / "report.json").string() + " and report.html");
  print_result(global.use_json, document, format_report_summary(scenario, result.report));
  return result.report.violations.empty() ? ExitStatus::kSuccess : ExitStatus::kError;
}

std::string get_first_name(const ClusterConfig& config, Role role) {
  const std::vector<NodeId> ids = config.list_nodes(role);
  return ids.empty() ? "NAME" : config.get_node(ids.front()).name;
}

void print_usage(const Scenario& scenario, const ClusterConfig& config, const Path& directory,
                 const GlobalOptions& global) {
  const std::string cluster_path = directory / "cluster.toml";
  const NodeConfig& archive = config.get_node(get_first_name(config, Role::kArchive));
  const std::string dashboard_url = format_dashboard_url(config, archive);
  const std::string text = fmt::format(
      "The cluster is running. Its contacts end within {4:g} s. In another terminal:\n\n"
      "  export OBT_CLUSTER={0}\n"
      "  obt push FILE --node {1} --stream checkpoints --wait\n"
      "  obt status --node {2}\n\n"
      "Dashboard: {3}\n"
      "Logs are in {5}/logs, process ids in {5}/run.\n"
      "Press Ctrl-C to stop it. Visible files are kept only with --output.\n",
      cluster_path, get_first_name(config, Role::kOrbital), archive.name, dashboard_url,
      to_seconds(scenario.duration), directory.string());
  print_result(global.use_json, {{"cluster", cluster_path}, {"dashboard", dashboard_url}}, text);
}

ExitStatus run_interactive_lab(const LabOptions& options, const GlobalOptions& global) {
  const Scenario scenario = load_scenario(options);
  prepare_process();
  const InterruptMonitor interrupts;
  const RunDirectory directory = open_run_directory(options);
  print_start(scenario);
  ScenarioRun run(scenario, directory, interrupts, print_event);
  interrupts.wait_for_interrupt(std::max<Duration>(-run.get_time(), 0s));
  print_usage(scenario, run.get_config(), directory.get_path(), global);
  while (!interrupts.wait_for_interrupt(kSupervisionInterval)) run.check_processes();
  return ExitStatus::kSuccess;
}

ExitStatus run_demo(const LabOptions& options, const GlobalOptions& global) {
  // A minute covers one orbit, so the files are small enough for most to finish within it.
  Scenario scenario = generate_scenario({.seed = options.seed.value_or(1),
                                         .duration = 55s,
                                         .bandwidth_scale = 0.05,
                                         .push_load = 1.5,
                                         .pull_load = 0.1,
                                         .file_size_scale = 0.5,
                                         .submission_fraction = 0.6,
                                         .fault_count = 1,
                                         .crosslinks = CrosslinkTopology::kRing});
  scenario.drain = 2s;
  scenario.name = "demo";
  fmt::print(
      stderr,
      "One orbit in a minute: passes last about 5 s, at 1/20 of the real rates, with 3 to 8% loss.\n"
      "Some start late or end early, and a station crashes. The satellites of each plane form a ring,\n"
      "so any pass carries the files of all twelve.\n\n");
  return run_scenario(scenario, options, global);
}

void add_scenario_options(Command command, LabOptions& options) {
  command.add_option("directory", &options.scenario_directory, "The scenario directory").set_required();
  command.add_option("--protocol", &options.protocol, "The convergence layer, instead of the scenario's")
      .set_choices({"ltp", "compact"});
  command.add_option("--seed", &options.seed, "The seed, instead of the scenario's");
  command.add_flag("--keep-data", &options.keeps_data, "Also keep the nodes' stores, keys and traces");
}

}  // namespace

void register_lab_commands(Command lab) {
  const auto options = std::make_shared<LabOptions>();
  const std::string output_description = "The directory for logs, visible files and reports";

  Command run = lab.add_subcommand("run", "Run a scenario on real processes and check the promises");
  add_scenario_options(run, *options);
  run.add_option("--output", &options->output_directory, output_description)
      .set_value_name("DIR")
      .set_required();
  run.set_footer(
      "Writes DIR/report.json. The exit status is 1 if a promise was broken.\n"
      "Example: obt lab run scenarios/two_stations --output /tmp/two_stations");
  run.set_action([options](const GlobalOptions& global) {
    return run_scenario(load_scenario(*options), *options, global);
  });

  Command up = lab.add_subcommand("up", "Start a scenario and leave its cluster running for use by hand");
  add_scenario_options(up, *options);
  up.add_option("--output", &options->output_directory, output_description + "; default: a temporary one")
      .set_value_name("DIR");
  up.set_footer("Example: obt lab up scenarios/interactive");
  up.set_action([options](const GlobalOptions& global) { return run_interactive_lab(*options, global); });

  Command demo =
      lab.add_subcommand("demo", "Run 48 orbital nodes and 12 stations at scaled bandwidth for a minute");
  demo.add_option("--output", &options->output_directory, output_description + "; default: a temporary one")
      .set_value_name("DIR");
  demo.add_option("--seed", &options->seed, "The seed of the generated scenario");
  demo.set_action([options](const GlobalOptions& global) { return run_demo(*options, global); });
}

}  // namespace obt
