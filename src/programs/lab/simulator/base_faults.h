// Deletes and corrupts the files that deltas depend on.
#pragma once

#include "programs/lab/simulator/publication_monitor.h"

namespace obt {

void apply_base_fault(SimulationContext& context, const SimulatedNode& orbital_node,
                      PublicationMonitor& publications, BaseFaultType type);

}  // namespace obt
