#include "messaging/gateway_assignment.h"

#include <algorithm>
#include <span>

#include "core/rounding.h"
#include "core/split_mix.h"

namespace obt {

std::uint64_t compute_rendezvous_weight(NodeId key, NodeId candidate) {
  return compute_split_mix(compute_split_mix(0, key), candidate);
}

// Rendezvous hashing with bounded loads: journal/gateway-assignment.md.
std::map<NodeId, std::vector<NodeId>> rank_gateways(std::vector<NodeId> orbital_nodes,
                                                    std::vector<NodeId> gateways) {
  if (gateways.empty()) return {};
  std::ranges::sort(orbital_nodes);
  std::ranges::sort(gateways);
  const std::size_t node_limit = divide_rounding_up(orbital_nodes.size(), gateways.size());
  std::map<NodeId, std::size_t> node_counts;
  std::map<NodeId, std::vector<NodeId>> rankings;
  for (const NodeId node : orbital_nodes) {
    std::vector<NodeId>& ranking = rankings[node] = gateways;
    std::ranges::rotate(ranking, std::ranges::max_element(ranking, {}, [&](NodeId gateway) {
                          return std::pair(node_counts[gateway] < node_limit,
                                           compute_rendezvous_weight(node, gateway));
                        }));
    const std::size_t node_index = node_counts[ranking.front()]++;
    if (const std::span others = std::span(ranking).subspan(1); !others.empty())
      std::ranges::rotate(others, others.begin() + node_index % others.size());
  }
  return rankings;
}

}  // namespace obt
