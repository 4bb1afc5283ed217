// Adds random faults and operator actions to a case that has its fleet, contacts and transfers.
#pragma once

#include "base/simulation/seeded_random.h"
#include "programs/lab/simulator/simulation_case.h"

namespace obt {

Duration draw_busy_time(const Scenario& scenario, SeededRandom& random);  // Mostly during a pass.

void add_random_faults(SimulationCase& simulation_case, SeededRandom& random);  // Of any kinds.
// A few faults of each kind, close together in time and mostly on the same nodes.
void add_directed_faults(SimulationCase& simulation_case, const std::vector<std::string>& kinds,
                         SeededRandom& random);
void add_random_mirror_faults(SimulationCase& simulation_case, SeededRandom& random);

}  // namespace obt
