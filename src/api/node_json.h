// The JSON form of the nodes. An archive node lists every node of the fleet, and other nodes only themselves.
#pragma once

#include "api/overview.h"

namespace obt {

Json describe_node_states(const FleetView& fleet);  // With their versions, keys and plans.
Json describe_nodes(const FleetView& fleet,
                    std::map<NodeId, StationPassCounts> pass_counts);  // With storage too.

}  // namespace obt
