// Runs the production engines of a whole fleet in virtual time, and checks the promises.
#pragma once

#include <ostream>

#include "programs/lab/analysis/report.h"
#include "programs/lab/simulator/simulated_node.h"

namespace obt {

struct SimulationOptions {
  std::ostream* event_log = nullptr;
  // Called after every virtual second.
  std::function<void(const SimulationContext&, SimulatedNodes&)> inspect_nodes;
};

// The result depends on the case alone. Only one simulation may run in a process at a time.
Report run_simulation(const SimulationCase& simulation_case, const SimulationOptions& options = {});
// Runs the case and returns its earliest violation as text.
std::optional<std::string> find_first_violation(const SimulationCase& simulation_case);

}  // namespace obt
