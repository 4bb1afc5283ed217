// Finds data that a drained fleet should have deleted.
#pragma once

#include "lab/simulator/simulated_node.h"

namespace obt {

std::optional<std::string> find_leaked_payload(const SimulatedNodes& nodes);
// Staged objects, spilled ranges and superseded bases.
std::optional<std::string> find_leaked_object(const SimulationContext& context, const SimulatedNodes& nodes);

}  // namespace obt
