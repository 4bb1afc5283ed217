// Path-vector routing toward the nearest passes. A node advertises a fixed number of routes to each neighbor,
// so news of a pass spreads only to the nodes for which it is among the nearest.
#pragma once

#include "transport/link/relay/relay_messages.h"

namespace obt {

class RouteTable {
 public:
  static constexpr std::size_t kMaximumRouteCount = 8;  // Through one neighbor.

  explicit RouteTable(NodeId self) : self_(self) {}

  // Each takes effect in the next update_routes(). `rate` is nullopt if the plan lacks the crosslink.
  void set_neighbor_routes(NodeId neighbor, std::vector<PassRoute> routes);
  void set_crosslink_rate(NodeId neighbor, std::optional<BitRate> rate);
  void remove_neighbor(NodeId neighbor);
  void set_own_passes(std::vector<PassRoute> passes);
  bool update_routes();  // Returns false if nothing has changed.

  // All routes that the neighbors offer, the shortest first. Several may lead to one pass.
  const std::vector<PassRoute>& get_routes() const { return routes_; }
  // For each of the nearest passes, the best route that avoids `neighbor`.
  std::vector<PassRoute> list_advertised_routes(NodeId neighbor) const;

 private:
  struct Neighbor {
    std::optional<BitRate> rate;
    std::vector<PassRoute> routes;  // Their hops start with the neighbor.
  };

  NodeId self_;
  std::map<NodeId, Neighbor> neighbors_;
  std::vector<PassRoute> own_passes_;
  std::vector<PassRoute> routes_;
  bool has_changed_ = false;
};

}  // namespace obt
