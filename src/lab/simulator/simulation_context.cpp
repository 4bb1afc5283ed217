#include "lab/simulator/simulation_context.h"

#include <spdlog/spdlog.h>

#include "lab/scenario_cluster.h"

namespace obt {

SimulationContext::SimulationContext(const SimulationCase& simulation_case)
    : settings(simulation_case),
      scenario(expand_scenario(simulation_case)),
      cluster(create_cluster_config(scenario, "/")),
      initial_plan(std::make_shared<ContactPlan>(0, create_plan_contacts(scenario.plan, kSimulationEpoch))),
      random(compute_split_mix(scenario.seed, 1)) {
  cluster.archive = {.store = "/archive"};  // Also for a scenario that names S3.
  observation.origin = kSimulationEpoch;
  observation.maximum_detection_delay = 0s;
  observation.transfers.resize(scenario.transfers.size());
}

std::optional<std::size_t> SimulationContext::find_row_index(const TransferId& id) const {
  const auto entry = row_indexes.find(id);
  return entry == row_indexes.end() ? std::nullopt : std::optional(entry->second);
}

void SimulationContext::add_violation(Promise promise, std::optional<std::size_t> row_index,
                                      std::string message) {
  violations.push_back({promise, get_time(), row_index, std::move(message)});
  spdlog::error("VIOLATION {}", format_violation(violations.back()));
}

}  // namespace obt
