// Which gateway owns which orbital node. Every ground node computes it alone, from cluster.toml.
#pragma once

#include <map>
#include <vector>

#include "base/core/units.h"

namespace obt {

// Rendezvous hashing: `key` prefers the candidate with the highest weight.
std::uint64_t compute_rendezvous_weight(NodeId key, NodeId candidate);

// Returns all gateways for each orbital node, in order of preference. The first available one owns the node.
//
// No gateway is the first choice of more than its share of the total weight, rounded up, unless a node fits
// nowhere. A node that `traffic_weights` omits has the weight 1. The nodes of one gateway have different
// second choices. The order does not depend on which gateways are available, so gateways that disagree on
// that never forward in a cycle.
std::map<NodeId, std::vector<NodeId>> rank_gateways(std::vector<NodeId> orbital_nodes,
                                                    std::vector<NodeId> gateways,
                                                    std::map<NodeId, std::uint32_t> traffic_weights = {});

}  // namespace obt
