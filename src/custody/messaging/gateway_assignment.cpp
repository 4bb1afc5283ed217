#include "custody/messaging/gateway_assignment.h"

#include <algorithm>
#include <span>

#include "base/core/rounding.h"
#include "base/core/split_mix.h"

namespace obt {

std::uint64_t compute_rendezvous_weight(NodeId key, NodeId candidate) {
  return compute_split_mix(compute_split_mix(0, key), candidate);
}

// Rendezvous hashing with bounded loads: journal/gateway-assignment.md.
std::map<NodeId, std::vector<NodeId>> rank_gateways(std::vector<NodeId> orbital_nodes,
                                                    std::vector<NodeId> gateways,
                                                    std::map<NodeId, std::uint32_t> traffic_weights) {
  if (gateways.empty()) return {};
  std::ranges::sort(orbital_nodes);
  std::ranges::sort(gateways);
  std::uint64_t total_weight = 0;
  for (const NodeId node : orbital_nodes) total_weight += traffic_weights.try_emplace(node, 1).first->second;
  std::ranges::stable_sort(orbital_nodes, std::greater(),
                           [&](NodeId node) { return traffic_weights.at(node); });
  const std::uint64_t load_limit = divide_rounding_up(total_weight, gateways.size());
  std::map<NodeId, std::uint64_t> loads;
  std::map<NodeId, std::size_t> node_counts;
  std::map<NodeId, std::vector<NodeId>> rankings;
  for (const NodeId node : orbital_nodes) {
    std::vector<NodeId>& ranking = rankings[node] = gateways;
    std::ranges::rotate(ranking, std::ranges::max_element(ranking, {}, [&](NodeId gateway) {
                          const auto excess_load = static_cast<std::int64_t>(
                              std::max(loads[gateway] + traffic_weights.at(node), load_limit) - load_limit);
                          return std::pair(-excess_load, compute_rendezvous_weight(node, gateway));
                        }));
    loads[ranking.front()] += traffic_weights.at(node);
    const std::size_t node_index = node_counts[ranking.front()]++;
    if (const std::span others = std::span(ranking).subspan(1); !others.empty())
      std::ranges::rotate(others, others.begin() + node_index % others.size());
  }
  return rankings;
}

}  // namespace obt
