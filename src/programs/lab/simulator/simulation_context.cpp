#include "programs/lab/simulator/simulation_context.h"

#include <spdlog/spdlog.h>

#include "programs/lab/scenario_cluster.h"
#include "programs/lab/simulator/node_file_system.h"

namespace obt {
namespace {

// A plan can name only the stations of the cluster file.
SharedPlan create_initial_plan(const Scenario& scenario, const std::optional<StationAddition>& addition) {
  std::vector<ScenarioContact> contacts = scenario.plan;
  std::erase_if(contacts, [&](const ScenarioContact& contact) {
    return addition && contact.station == addition->station;
  });
  return std::make_shared<ContactPlan>(0, create_plan_contacts(contacts, kSimulationEpoch),
                                       RelayPlan{create_crosslink_plan(scenario, kSimulationEpoch)});
}

}  // namespace

SimulationContext::SimulationContext(const SimulationCase& simulation_case)
    : settings(simulation_case),
      scenario(expand_scenario(simulation_case)),
      cluster(create_cluster_config(scenario, "/")),
      initial_plan(create_initial_plan(scenario, simulation_case.station_addition)),
      complete_plan(simulation_case.station_addition ? create_initial_plan(scenario, std::nullopt) : nullptr),
      random(compute_split_mix(scenario.seed, 1)) {
  cluster.archive = {.store = "/archive"};  // Also for a scenario that names S3.
  if (!settings.mirror_faults.empty()) cluster.archive.mirror = MirrorConfig{kSimulatedMirrorRoot};
  observation.origin = kSimulationEpoch;
  observation.maximum_detection_delay = 0s;
  observation.has_all_faults = simulation_case.drain_passes && !simulation_case.packet_filter;
  observation.transfers.resize(scenario.transfers.size());
}

std::optional<std::size_t> SimulationContext::find_row_index(const TransferId& id) const {
  const auto entry = row_indexes.find(id);
  return entry == row_indexes.end() ? std::nullopt : std::optional(entry->second);
}

ObservedFault& SimulationContext::record_fault(FaultType type, NodeId node,
                                               std::optional<Duration> duration) {
  progress_time = std::max(progress_time, get_time() + duration.value_or(0s));
  return observation.faults.emplace_back(
      ObservedFault{type, node, get_time(), duration ? get_time() + *duration : kUnlimitedDuration});
}

void SimulationContext::add_violation(Promise promise, std::optional<std::size_t> row_index,
                                      std::string message) {
  violations.push_back({promise, get_time(), row_index, std::move(message)});
  spdlog::error("VIOLATION {}", format_violation(violations.back()));
}

}  // namespace obt
