// Path-vector routing toward the nearest passes. A node keeps and advertises a fixed number of routes, so
// news of a pass spreads only to the nodes for which it is among the nearest.
#pragma once

#include "transport/link/relay/relay_messages.h"

namespace obt {

class RouteTable {
 public:
  static constexpr std::size_t kMaximumRouteCount = 8;

  explicit RouteTable(NodeId self) : self_(self) {}

  void set_neighbor_routes(NodeId neighbor, std::vector<PassRoute> routes);
  void remove_neighbor(NodeId neighbor) { neighbor_routes_.erase(neighbor); }
  // Selects one route for each station. get_crosslink_rate returns nullopt if the plan lacks the crosslink.
  void select_routes(std::vector<PassRoute> own_passes,
                     const std::function<std::optional<BitRate>(NodeId neighbor)>& get_crosslink_rate);

  const std::vector<PassRoute>& get_routes() const { return routes_; }  // The shortest first.
  std::vector<PassRoute> list_advertised_routes(NodeId neighbor) const;

 private:
  bool is_preferable(const PassRoute& route, const PassRoute& other) const;  // Both lead to one station.

  NodeId self_;
  std::map<NodeId, std::vector<PassRoute>> neighbor_routes_;  // Their hops start with the neighbor.
  std::vector<PassRoute> routes_;
};

}  // namespace obt
