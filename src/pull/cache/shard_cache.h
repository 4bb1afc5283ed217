// Fetches into a station's custody the shard ranges that orbital nodes demand now or will demand next.
#pragma once

#include "pull/demand_table.h"

namespace obt {

class ShardCache {
 public:
  ShardCache(CustodyAgent& agent, ReplyTable& replies, DemandTable& demands);

  IntervalSet select_evictable_ranges(const CustodyEntry& entry) const;

 private:
  struct NodeState {
    std::vector<DemandItem> node_items;     // From the orbital node, directly or through another station.
    std::vector<DemandItem> ordered_items;  // From a gateway: orders that the node has not yet adopted.
    bool has_direct_demand = false;         // In this contact. It supersedes the demand in beacons.
    MonotonicTime beacon_time;
    NodeId gateway = kNoNode;
    Demand sent_demand;
    MonotonicTime send_time;
  };

  void handle_demand(const MessageOrigin& origin, const Demand& demand);
  void handle_prefetch_list(const MessageOrigin& origin, const PrefetchList& list);
  void handle_contact_state(NodeId peer, ContactState state);
  void handle_release(const CustodyEntry& entry);
  void release_unknown_pulls(const CustodySignal& gateway_reply);
  void schedule_update(NodeId orbital_node, Duration delay);
  void update_demands();
  void refresh_urgent_demands();
  Demand compute_demand(NodeId orbital_node);
  std::uint64_t compute_prefetch_bytes(NodeId orbital_node) const;
  void send_demand(NodeId orbital_node, Demand demand);

  CustodyAgent& agent_;
  ReplyTable& replies_;
  DemandTable& demands_;
  std::map<NodeId, NodeState> nodes_;
  std::set<NodeId> stale_nodes_;
  std::set<NodeId> urgent_nodes_;  // In contact, and waiting for a gateway's data.
  Timer refresh_timer_{agent_.context.loop, [this] { refresh_urgent_demands(); }};
  Timer update_timer_{agent_.context.loop, [this] { update_demands(); }};
};

}  // namespace obt
