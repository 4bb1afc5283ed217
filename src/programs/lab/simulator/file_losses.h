// Finds out which files a fault has destroyed, by comparing the disks before and after it.
#pragma once

#include "programs/lab/simulator/simulated_node.h"

namespace obt {

// Calls apply_fault, and records a kFileLoss for each visible file, base and inbox file that it has deleted
// or damaged.
void record_file_losses(SimulationContext& context, const SimulatedNodes& nodes,
                        const std::function<void()>& apply_fault);

}  // namespace obt
