// Finds out what a node would recover after a power loss, by opening a copy of its synced bytes.
#pragma once

#include "programs/lab/simulator/simulated_node.h"

namespace obt {

// The part of `ranges` that the store would list and read back intact. Throws Error if it would not open.
IntervalSet find_recoverable_ranges(const SimulatedNode& node, const TransferId& id,
                                    const IntervalSet& ranges);

// Adds a violation unless all of `ranges`, which the node has just confirmed, are recoverable. Its cost grows
// with the store, so a long run audits only its beginning.
void audit_durable_ranges(SimulationContext& context, const SimulatedNode& node, const TransferId& id,
                          const IntervalSet& ranges);

}  // namespace obt
