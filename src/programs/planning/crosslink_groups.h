// Finds the orbital nodes that crosslinks join so well that their pushes form one queue.
#pragma once

#include "format/plan/pass.h"
#include "programs/planning/time_interval.h"

namespace obt {

struct CrosslinkGroup {
  std::vector<std::uint32_t> nodes;  // At least two, all within 24 hops of each other.
  BitRate node_rate;                 // The mean, over the nodes, of the sum of their crosslinks' rates.
};

// A crosslink counts if it lasts for 90% of `period`, and has a third of the mean downlink of `passes`. The
// others only shorten the waits that the planner expects.
std::vector<CrosslinkGroup> find_crosslink_groups(std::span<const Crosslink> crosslinks, TimeInterval period,
                                                  std::span<const Pass> passes);

}  // namespace obt
