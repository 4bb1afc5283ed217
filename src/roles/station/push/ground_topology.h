// A ground node's view of the other ground custodians: whose copies count, and who forwards its own.
#pragma once

#include <unordered_set>

#include "custody/ledger/ledger.h"
#include "custody/messaging/peer_table.h"

namespace obt {

class GroundTopology {
 public:
  GroundTopology(NodeContext& context, LinkLayer& link, PeerTable& peers, Ledger& ledger);

  // Both are for gateways, and for stations that have a claim.
  // In contact, or silent so briefly that its copies are not replaced yet. A failed disk counts as silence.
  bool is_live(NodeId peer) const { return !context_.is_orbital(peer) && !view_.silent_peers.contains(peer); }
  // Whether `peer` is a station that can be expected to forward its own ranges to a gateway.
  bool is_forwarding(NodeId peer) const {
    return context_.is_station(peer) && is_live(peer) && !view_.isolated_stations.contains(peer);
  }

  // One of those answers has changed, or the contact with such a peer, or the owner of an orbital node.
  ObserverList<> reachability_observers;

 private:
  // It lists exceptions only, so it stays the same while healthy custodians come and go.
  struct View {
    std::set<NodeId> closed_peers;
    std::set<NodeId> silent_peers;
    std::set<NodeId> isolated_stations;  // They reach no gateway, although this node does.

    bool operator==(const View&) const = default;
  };

  void track_claims(const CustodyEntry& entry, bool is_released);
  void update_view();
  bool is_isolated(NodeId station) const;

  NodeContext& context_;
  LinkLayer& link_;
  const PeerTable& peers_;
  const Ledger& ledger_;
  View view_;
  std::map<NodeId, std::unordered_set<TransferId>> claimed_ids_;  // By station.
  bool has_transfers_ = false;                                    // At the last update.
  bool has_ownership_changed_ = false;
  MonotonicTime gateway_return_time_;
  MonotonicTime last_event_time_ = context_.get_time();
  Timer update_timer_{context_.loop, [this] { update_view(); }};
};

}  // namespace obt
