// obt lab simulate
#include <unistd.h>

#include <iostream>

#include "cli/commands.h"
#include "cli/standard_output.h"
#include "core/parallel_jobs.h"
#include "lab/analysis/html_report.h"
#include "lab/scenario_file.h"
#include "lab/simulator/seed_sweep.h"
#include "lab/simulator/simulation.h"

namespace obt {
namespace {

struct SimulateOptions {
  Path directory;
  Path output_directory;
  std::optional<std::uint64_t> seed;
  std::optional<std::string> seeds;
  std::uint32_t job_count = count_usable_cores();
  bool is_verbose = false;
};

using CaseFactory = std::function<SimulationCase(std::optional<std::uint64_t> seed)>;

Range parse_seed_range(std::string_view text) {
  if (const std::size_t separator_index = text.find(".."); separator_index != text.npos) {
    const Range seeds{parse_integer<std::uint64_t>(text.substr(0, separator_index)),
                      parse_integer<std::uint64_t>(text.substr(separator_index + 2)) + 1};
    if (seeds.begin < seeds.end) return seeds;
  }
  throw Error(ErrorCode::kInvalidArgument, "'{}' is not FIRST..LAST, such as 1..1000", text);
}

// Simulated disks are in memory, and hold every delivered file to the end.
Scenario read_simulable_scenario(const Path& directory) {
  Scenario scenario = read_scenario(directory);
  std::uint64_t file_bytes = 0;
  for (const ScenarioTransfer& transfer : scenario.transfers) file_bytes += transfer.size_bytes;
  const std::uint64_t memory_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  if (file_bytes > memory_bytes) {
    throw Error(ErrorCode::kInvalidArgument,
                "the scenario's {} file bytes exceed this machine's {} bytes of memory; use `obt lab run`",
                file_bytes, memory_bytes);
  }
  return scenario;
}

CaseFactory create_case_factory(const Path& directory) {
  if (directory.empty())
    return [](std::optional<std::uint64_t> seed) { return generate_random_case(seed.value()); };
  return [scenario = read_simulable_scenario(directory)](std::optional<std::uint64_t> seed) {
    SimulationCase simulation_case{.scenario = scenario, .is_store_on_gateway_disk = true};
    simulation_case.scenario.seed = seed.value_or(scenario.seed);
    return simulation_case;
  };
}

ExitStatus simulate_one_case(const SimulationCase& simulation_case, const SimulateOptions& options,
                             bool use_json) {
  std::ostream& log = use_json ? std::cerr : std::cout;
  if (options.is_verbose) log << format_case(simulation_case);
  const Report report = run_simulation(simulation_case, {.event_log = options.is_verbose ? &log : nullptr});
  const Json json = format_report_json(simulation_case.scenario, report);
  print_result(use_json, json, format_report_summary(simulation_case.scenario, report));
  if (!options.output_directory.empty()) {
    write_report_file(json, options.output_directory);
    write_html_report(simulation_case.scenario, report, options.output_directory);
  }
  return report.violations.empty() ? ExitStatus::kSuccess : ExitStatus::kError;
}

ExitStatus simulate_seed_range(const CaseFactory& create_case, const SimulateOptions& options,
                               bool use_json) {
  const auto find_failure = [&](std::uint64_t seed) -> std::optional<std::string> {
    const Report report = run_simulation(create_case(seed));
    return report.violations.empty() ? std::nullopt
                                     : std::optional(format_violation(report.violations.front()));
  };
  const SweepResult result = run_seed_sweep(
      {parse_option("--seeds", *options.seeds, parse_seed_range), options.job_count, find_failure});
  Json failures = Json::array();
  std::string text;
  for (const auto& [seed, message] : result.failures) {
    failures.push_back({{"seed", seed}, {"message", message}});
    text += fmt::format("seed {}: {}\n", seed, message);
  }
  text += fmt::format("{} seeds ran, {} failed\n", result.run_count, result.failures.size());
  const Json json{{"run_count", result.run_count}, {"failures", failures}};
  print_result(use_json, json, text);
  return result.failures.empty() ? ExitStatus::kSuccess : ExitStatus::kError;
}

ExitStatus run_simulate(const SimulateOptions& options, const GlobalOptions& global) {
  if (options.directory.empty() && !options.seed && !options.seeds)
    throw UsageError("give a scenario directory, --seed or --seeds");
  if (options.seeds && (options.seed || options.is_verbose || !options.output_directory.empty())) {
    throw UsageError("--seed, --verbose and --output apply to one run, and cannot be combined with --seeds");
  }
  const CaseFactory create_case = create_case_factory(options.directory);
  if (options.seeds) return simulate_seed_range(create_case, options, global.use_json);
  return simulate_one_case(create_case(options.seed), options, global.use_json);
}

}  // namespace

void register_lab_simulate_command(Command lab) {
  const auto options = std::make_shared<SimulateOptions>();
  Command command =
      lab.add_subcommand("simulate", "Run a scenario, or random ones with faults, in virtual time");
  command.add_option("directory", &options->directory,
                     "A scenario directory; without it, the seed generates one");
  command.add_option("--output", &options->output_directory, "Write report.json here").set_value_name("OUT");
  command.add_option("--seed", &options->seed, "The seed of one run").set_value_name("N");
  command.add_option("--seeds", &options->seeds, "Run every seed of an inclusive range")
      .set_value_name("A..B");
  command.add_option("--jobs", &options->job_count, "Worker processes for --seeds").show_default();
  command.add_flag("--verbose", &options->is_verbose,
                   "Print the scenario and every event, with virtual times");
  command.set_footer(
      "The same seed always gives the same run. Simulated disks are in memory.\n"
      "The exit status is 1 if a promise is broken.\n\n"
      "Examples:\n"
      "  obt lab simulate scenarios/two_stations --output out\n"
      "  obt lab simulate --seeds 1..1000\n"
      "  obt lab simulate --seed 17 --verbose");
  command.set_action([options](const GlobalOptions& global) { return run_simulate(*options, global); });
}

}  // namespace obt
