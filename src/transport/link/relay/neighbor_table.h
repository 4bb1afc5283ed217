// Path-vector routes to the nearest orbital nodes. Each route carries that node's announcement, so an
// announcement spreads only as far as its node is among the nearest.
#pragma once

#include "transport/link/relay/circuit_table.h"

namespace obt {

class NeighborTable {
 public:
  NeighborTable(NodeId self, EventLoop& loop, NeighborLinks& links, LinkClient& client);

  void set_own_announcement(Bytes announcement);
  void add_crosslink(NodeId peer);
  void remove_crosslink(NodeId peer);
  void handle_advertisement(NodeId peer, const Neighbor& advertised);

 private:
  // A change is a new object, so comparing pointers finds it.
  using Routes = std::map<NodeId, std::shared_ptr<const Neighbor>>;

  struct Crosslink {
    Routes received;
    Routes sent;
  };

  // Makes `known` equal to `current`, and reports each difference.
  static void apply_changes(Routes& known, Routes current,
                            const std::function<void(Neighbor)>& report_change);
  Routes select_nearest_routes() const;
  void update_routes();

  const NodeId self_;
  NeighborLinks& links_;
  LinkClient& client_;
  std::shared_ptr<const Neighbor> own_route_;  // It has no hops.
  std::map<NodeId, Crosslink> crosslinks_;     // By peer.
  Routes reported_routes_;                     // To the client.
  Timer update_timer_;
};

}  // namespace obt
