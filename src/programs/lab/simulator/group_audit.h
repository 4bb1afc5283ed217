// Checks the promise about groups against the files in the simulated store.
#pragma once

#include "programs/lab/simulator/simulated_node.h"

namespace obt {

// The newest step of kScenarioGroup of which the store has a file for every rank.
std::optional<std::uint64_t> find_newest_stored_step(const SimulationContext& context,
                                                     SimulatedFileSystem& store_disk);
// Each gateway must select that step as `latest`. Call it once the fleet has drained.
void audit_latest_step(SimulationContext& context, const SimulatedNodes& nodes);

}  // namespace obt
