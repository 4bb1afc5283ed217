// A station's view of the ground network: whose copies count, and where second copies go.
#pragma once

#include "custody/custody_agent.h"

namespace obt {

class GroundTopology {
 public:
  explicit GroundTopology(CustodyAgent& agent);

  // In contact, or silent so briefly that its copies are not replaced yet.
  bool is_live(NodeId peer) const { return view_.live_peers.contains(peer); }
  // Whether the station can be expected to forward its own ranges to a gateway.
  bool is_forwarding(NodeId station) const { return view_.forwarding_stations.contains(station); }
  bool has_gateway() const { return !view_.open_gateways.empty(); }
  NodeId get_replica_station() const { return view_.replica_station; }  // kNoNode while there is none.
  void set_replica_station_required(bool is_required);

 private:
  struct View {
    std::set<NodeId> open_gateways;
    std::set<NodeId> open_peers;
    std::set<NodeId> live_peers;
    std::set<NodeId> forwarding_stations;
    NodeId replica_station = kNoNode;
    bool operator==(const View&) const = default;
  };

  void track_shared_transfer(const CustodyEntry& entry, bool is_released);
  void update_view();
  NodeId search_replica_station();
  bool is_expected_to_forward(NodeId station) const;

  CustodyAgent& agent_;
  View view_;
  std::map<NodeId, std::set<TransferId>> shared_transfers_;  // By the other station that has a copy.
  bool has_transfers_ = false;                               // At the last update.
  bool is_replica_station_required_ = false;
  std::size_t search_width_ = 1;
  MonotonicTime next_search_time_;
  MonotonicTime gateway_return_time_;
  MonotonicTime last_event_time_ = agent_.get_time();
  Timer update_timer_{agent_.context.loop, [this] { update_view(); }};
};

}  // namespace obt
