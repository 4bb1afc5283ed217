// Which peers are in contact, what they last said of themselves, and the choice of gateways.
#pragma once

#include <set>

#include "core/observer_list.h"
#include "messaging/messages.h"
#include "messaging/node_context.h"

namespace obt {

class PeerTable {
 public:
  explicit PeerTable(const NodeContext& context) : context_(context), start_time_(context.loop.get_time()) {}

  void set_contact_state(NodeId peer, ContactState state);
  void set_status(NodeId peer, const PeerStatus& status);

  bool is_open(NodeId peer) const { return open_peers_.contains(peer); }
  const std::set<NodeId>& get_open_peers() const { return open_peers_; }
  const std::set<NodeId>& get_open_gateways() const { return open_gateways_; }
  const std::set<NodeId>& get_blind_peers() const { return blind_peers_; }
  // The time since the contact last opened or closed, or since this process started.
  Duration get_state_age(NodeId peer) const;
  Duration get_silence(NodeId peer) const { return is_open(peer) ? 0s : get_state_age(peer); }
  std::vector<NodeId> list_other_ground_nodes() const;
  // Counts only the time in which this node has heard some ground node, and so was not cut off itself.
  std::map<NodeId, Duration> list_silent_ground_nodes() const;
  const PeerStatus* find_status(NodeId peer) const;  // Of the open contact.
  // Ground nodes only: the reachable gateway, this node included, that owns the orbital node; or kNoNode.
  NodeId select_gateway(NodeId orbital_node) const;
  // Orbital nodes only: the station in contact that is most likely to reach other ground nodes, or kNoNode.
  NodeId select_relay_station() const;

  ObserverList<NodeId, ContactState> contact_observers;
  ObserverList<NodeId, const PeerStatus&> status_observers;

 private:
  const NodeContext& context_;
  MonotonicTime start_time_;
  std::set<NodeId> open_peers_;
  std::set<NodeId> blind_peers_;
  std::set<NodeId> open_gateways_;
  std::map<NodeId, MonotonicTime> change_times_;
  std::map<NodeId, PeerStatus> statuses_;
};

// Rendezvous hashing: `key` belongs to the candidate with the highest weight.
std::uint64_t compute_rendezvous_weight(NodeId key, NodeId candidate);

}  // namespace obt
