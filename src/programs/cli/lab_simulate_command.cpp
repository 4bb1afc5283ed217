// obt lab simulate
#include <fmt/format.h>
#include <unistd.h>

#include <iostream>
#include <sstream>

#include "base/core/parallel_jobs.h"
#include "programs/cli/commands.h"
#include "programs/cli/standard_output.h"
#include "programs/lab/analysis/html_report.h"
#include "programs/lab/output_file.h"
#include "programs/lab/scenario_file.h"
#include "programs/lab/simulator/history_minimizer.h"
#include "programs/lab/simulator/seed_sweep.h"
#include "programs/lab/simulator/simulation.h"

namespace obt {
namespace {

constexpr std::size_t kExampleCount = 3;  // Of each kind of failure in a sweep's summary.

struct SimulateOptions {
  Path input_path;
  Path history_path;
  Path output_directory;
  std::optional<std::uint64_t> seed;
  std::optional<std::string> seeds;
  std::string fault_kinds;
  bool runs_fault_pairs = false;
  std::uint32_t job_count = count_usable_cores();
  std::uint32_t timeout_seconds = SweepOptions().timeout.count();
  bool is_verbose = false;
  bool minimizes = false;
};

using FaultKinds = std::vector<std::string>;
using CaseFactory = std::function<SimulationCase(std::optional<std::uint64_t> seed, const FaultKinds&)>;

FaultKinds parse_fault_kinds(std::string_view text) {
  const std::vector<std::string_view> names = list_fault_kinds();
  FaultKinds kinds;
  std::istringstream list{std::string(text)};
  for (std::string name; std::getline(list, name, ',');) kinds.emplace_back(names[parse_choice(name, names)]);
  return kinds;
}

// Each element is run under every seed.
std::vector<FaultKinds> list_fault_sets(const SimulateOptions& options) {
  if (!options.runs_fault_pairs) return {parse_option("--faults", options.fault_kinds, parse_fault_kinds)};
  const std::vector<std::string_view> names = list_fault_kinds();
  std::vector<FaultKinds> pairs;
  for (auto first = names.begin(); first != names.end(); ++first) {
    for (auto second = first; second != names.end(); ++second)
      pairs.push_back({std::string(*first), std::string(*second)});
  }
  return pairs;
}

Range parse_seed_range(std::string_view text) {
  if (const std::size_t separator_index = text.find(".."); separator_index != text.npos) {
    const Range seeds{parse_integer<std::uint64_t>(text.substr(0, separator_index)),
                      parse_integer<std::uint64_t>(text.substr(separator_index + 2)) + 1};
    if (seeds.begin < seeds.end) return seeds;
  }
  throw Error(ErrorCode::kInvalidArgument, "'{}' is not FIRST..LAST, such as 1..1000", text);
}

// Simulated disks are in memory, and hold every delivered file to the end.
void check_memory(const Scenario& scenario) {
  std::uint64_t file_bytes = 0;
  for (const ScenarioTransfer& transfer : scenario.transfers) file_bytes += transfer.size_bytes;
  const std::uint64_t memory_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  if (file_bytes > memory_bytes) {
    throw Error(ErrorCode::kInvalidArgument,
                "the scenario's {} file bytes exceed this machine's {} bytes of memory; use `obt lab run`",
                file_bytes, memory_bytes);
  }
}

CaseFactory create_case_factory(const Path& input_path) {
  if (input_path.empty())
    return [](std::optional<std::uint64_t> seed, const FaultKinds& kinds) {
      return generate_random_case(seed.value(), kinds);
    };
  const SimulationCase input_case =
      std::filesystem::is_regular_file(input_path)
          ? read_history(input_path)
          : SimulationCase{.scenario = read_scenario(input_path), .is_store_on_gateway_disk = true};
  check_memory(input_case.scenario);
  return [input_case](std::optional<std::uint64_t> seed, const FaultKinds&) {
    SimulationCase simulation_case = input_case;
    simulation_case.scenario.seed = seed.value_or(input_case.scenario.seed);
    return simulation_case;
  };
}

ExitStatus simulate_one_case(SimulationCase simulation_case, const SimulateOptions& options, bool use_json) {
  std::ostream& log = use_json ? std::cerr : std::cout;
  History history = convert_to_history(simulation_case);
  if (options.minimizes) {
    history = minimize_history(std::move(history), find_first_violation, options.job_count,
                               std::chrono::seconds(options.timeout_seconds));
    simulation_case = convert_to_case(history);
  }
  if (!options.history_path.empty())
    write_output_file(std::filesystem::absolute(options.history_path), format_history(history));
  if (options.is_verbose || options.minimizes) log << format_history(history) << std::flush;
  const Report report = run_simulation(simulation_case, {.event_log = options.is_verbose ? &log : nullptr});
  const Scenario scenario = expand_scenario(simulation_case);
  for (const Exemption& exemption : options.is_verbose ? report.exemptions : std::vector<Exemption>())
    log << "EXEMPTION " << format_exemption(scenario, exemption) << '\n';
  const Json json = format_report_json(scenario, report);
  print_result(use_json, json, format_report_summary(scenario, report));
  if (!options.output_directory.empty()) {
    write_report_file(json, options.output_directory);
    write_html_report(scenario, report, options.output_directory);
  }
  return report.violations.empty() ? ExitStatus::kSuccess : ExitStatus::kError;
}

ExitStatus simulate_seed_range(const CaseFactory& create_case, const SimulateOptions& options,
                               bool use_json) {
  const Range seeds = parse_option("--seeds", *options.seeds, parse_seed_range);
  const std::vector<FaultKinds> fault_sets = list_fault_sets(options);
  const auto get_run = [&](std::uint64_t index) {
    return std::pair(seeds.begin + index / fault_sets.size(), fault_sets[index % fault_sets.size()]);
  };
  const auto find_failure = [&](std::uint64_t index) {
    return find_first_violation(std::apply(create_case, get_run(index)));
  };
  const SweepResult result = run_seed_sweep({{0, seeds.size() * fault_sets.size()},
                                             options.job_count,
                                             find_failure,
                                             std::chrono::seconds(options.timeout_seconds)});
  Json failures = Json::array();
  std::map<std::string, std::vector<std::string>> lines_by_kind;
  for (const auto& [index, message] : result.failures) {
    const auto [seed, kinds] = get_run(index);
    const std::string failure_kind = get_failure_kind(message);
    failures.push_back({{"seed", seed}, {"faults", kinds}, {"kind", failure_kind}, {"message", message}});
    lines_by_kind[failure_kind].push_back(fmt::format(
        "  --seed {}{}{}: {}\n", seed, kinds.empty() ? "" : " --faults ", fmt::join(kinds, ","), message));
  }
  std::string text;
  for (const auto& [kind, lines] : lines_by_kind) {
    text += fmt::format("{} x {}\n{}", lines.size(), kind,
                        fmt::join(std::span(lines).first(std::min(lines.size(), kExampleCount)), ""));
  }
  text += fmt::format("{} seeds ran, {} failed\n", result.run_count, result.failures.size());
  const Json json{{"run_count", result.run_count}, {"failures", failures}};
  print_result(use_json, json, text);
  return result.failures.empty() ? ExitStatus::kSuccess : ExitStatus::kError;
}

ExitStatus run_simulate(const SimulateOptions& options, const GlobalOptions& global) {
  if (options.input_path.empty() && !options.seed && !options.seeds)
    throw UsageError("give a scenario directory, a history file, --seed or --seeds");
  if (options.seeds && (options.seed || options.is_verbose || options.minimizes ||
                        !options.output_directory.empty() || !options.history_path.empty())) {
    throw UsageError(
        "--seed, --verbose, --minimize, --write-history and --output apply to one run, and cannot be "
        "combined with --seeds");
  }
  if ((options.runs_fault_pairs || !options.fault_kinds.empty()) && !options.input_path.empty())
    throw UsageError("--faults and --fault-pairs generate histories, and cannot be combined with an input");
  if (options.runs_fault_pairs && (!options.seeds || !options.fault_kinds.empty()))
    throw UsageError("--fault-pairs needs --seeds, and cannot be combined with --faults");
  const CaseFactory create_case = create_case_factory(options.input_path);
  if (options.seeds) return simulate_seed_range(create_case, options, global.use_json);
  return simulate_one_case(create_case(options.seed, list_fault_sets(options).front()), options,
                           global.use_json);
}

}  // namespace

void register_lab_simulate_command(Command lab) {
  const auto options = std::make_shared<SimulateOptions>();
  Command command =
      lab.add_subcommand("simulate", "Run a scenario, or random ones with faults, in virtual time");
  command.add_option("input", &options->input_path,
                     "A scenario directory or a history file; without it, the seed generates a history");
  command.add_option("--write-history", &options->history_path, "Write the run's history to this file")
      .set_value_name("FILE");
  command.add_flag("--minimize", &options->minimizes, "Shrink a failing history, print it, and run that");
  command.add_option("--output", &options->output_directory, "Write report.json here").set_value_name("OUT");
  command.add_option("--seed", &options->seed, "The seed of one run").set_value_name("N");
  command.add_option("--seeds", &options->seeds, "Run every seed of an inclusive range")
      .set_value_name("A..B");
  command.add_option("--faults", &options->fault_kinds, "Generate only these kinds of fault, close together")
      .set_value_name("KIND,KIND");
  command.add_flag("--fault-pairs", &options->runs_fault_pairs, "Run --seeds for every pair of fault kinds");
  command.add_option("--jobs", &options->job_count, "Worker processes for --seeds and --minimize")
      .show_default();
  command
      .add_option("--timeout", &options->timeout_seconds,
                  "Seconds after which one run of --seeds counts as hung, and --minimize stops")
      .show_default();
  command.add_flag("--verbose", &options->is_verbose,
                   "Print the history and every event, with virtual times");
  command.set_footer(
      "The same seed always gives the same run. Simulated disks are in memory.\n"
      "The exit status is 1 if a promise is broken.\n\n"
      "Examples:\n"
      "  obt lab simulate scenarios/two_stations --output out\n"
      "  obt lab simulate --seeds 1..1000\n"
      "  obt lab simulate --seeds 1..10 --fault-pairs\n"
      "  obt lab simulate --seed 17 --verbose\n"
      "  obt lab simulate --seed 17 --minimize --write-history failure.history\n"
      "  obt lab simulate failure.history --seeds 1..100");
  command.set_action([options](const GlobalOptions& global) { return run_simulate(*options, global); });
}

}  // namespace obt
