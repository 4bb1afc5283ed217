#include "programs/lab/simulator/simulation_case.h"

namespace obt {
namespace {

constexpr Duration kDrainPassLength = 4s;
constexpr Duration kDrainPassPeriod = 20s;

std::vector<ScenarioContact> list_drain_passes(const Scenario& scenario, const DrainPasses& settings) {
  const std::vector<NodeId> stations = list_nodes(scenario, Role::kStation);
  std::vector<ScenarioContact> passes;
  for (const NodeId node : list_nodes(scenario, Role::kOrbital)) {
    for (int index = 0; index < scenario.drain / kDrainPassPeriod; ++index) {
      const Duration start = scenario.duration + settings.delay + index * kDrainPassPeriod;
      passes.push_back({.node = node,
                        .station = stations.at((index + node) % stations.size()),
                        .start = start,
                        .end = start + kDrainPassLength,
                        .downlink = settings.downlink,
                        .uplink = settings.uplink,
                        .loss_fraction = 0.03,
                        .delay = 30ms});
    }
  }
  return passes;
}

}  // namespace

std::string_view to_string(DeviceFaultType type) {
  return kDeviceFaultNames.at(static_cast<std::size_t>(type));
}

Scenario expand_scenario(const SimulationCase& simulation_case) {
  Scenario scenario = simulation_case.scenario;
  if (!simulation_case.drain_passes) return scenario;
  const std::vector<ScenarioContact> passes = list_drain_passes(scenario, *simulation_case.drain_passes);
  std::ranges::copy(passes, std::back_inserter(scenario.plan));
  std::ranges::copy(passes, std::back_inserter(scenario.contacts));
  for (auto& [name, plan] : scenario.replacement_plans) std::ranges::copy(passes, std::back_inserter(plan));
  return scenario;
}

}  // namespace obt
