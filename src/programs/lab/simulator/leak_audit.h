// Finds data that a drained fleet should have deleted.
#pragma once

#include "programs/lab/simulator/simulated_node.h"

namespace obt {

struct LeakedObject {
  std::string description;
  bool may_await_cleanup = false;  // A fault can have left it to the hourly or daily listing of the store.
};

std::optional<std::string> find_leaked_payload(const SimulatedNodes& nodes);
// Staged objects, spilled ranges and superseded bases.
// Those with may_await_cleanup come last.
std::vector<LeakedObject> list_leaked_objects(const SimulationContext& context, const SimulatedNodes& nodes);

}  // namespace obt
