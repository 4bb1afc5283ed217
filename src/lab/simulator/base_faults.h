// Deletes and corrupts the files that deltas depend on.
#pragma once

#include "lab/simulator/publication_monitor.h"

namespace obt {

void apply_base_fault(SimulationContext& context, const SimulatedNode& orbital_node,
                      PublicationMonitor& publications, BaseFaultType type);
// A base has three copies: the visible file, the pin and the node's. Returns whether faults have hit all of
// them.
bool could_faults_destroy_base(const SimulationContext& context, NodeId orbital_node);

}  // namespace obt
