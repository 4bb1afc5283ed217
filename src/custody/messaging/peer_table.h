// Which peers are in contact, what they last said of themselves, and the choice of gateways.
#pragma once

#include <set>

#include "base/core/observer_list.h"
#include "custody/messaging/gateway_assignment.h"
#include "custody/messaging/messages.h"
#include "custody/messaging/node_context.h"

namespace obt {

// A node that was paused reads old packets for this long, which do not show that their sender is alive.
inline constexpr Duration kReceiveQueueDelay = 1s;
inline constexpr Duration kMaximumHandoverDelay = 30s;

class PeerTable {
 public:
  explicit PeerTable(const NodeContext& context) : context_(context), start_time_(context.loop.get_time()) {}

  void set_contact_state(NodeId peer, ContactState state);
  void set_status(NodeId peer, const PeerStatus& status);
  // Gateways only: whether this node can publish.
  void set_publishing(bool is_publishing, Duration handover_delay = {});
  void update_gateway_rankings();  // Call it after the configuration has changed.
  bool can_publish(NodeId gateway) const { return !handover_delays_.contains(gateway); }
  Duration get_handover_delay(NodeId gateway) const {
    return can_publish(gateway) ? 0s : handover_delays_.at(gateway);
  }
  // Gateways notice the start and the end of a store's outage at different times, and each change of owner
  // moves payloads. So one that cannot publish keeps its nodes for its handover delay, which starts again
  // when the first gateway recovers.
  bool keeps_nodes(NodeId gateway) const { return can_publish(gateway) || handover_times_.contains(gateway); }
  void set_disk_failed(NodeId node, bool has_failed);
  // Whether a ground node, which may be this one, last said that it cannot commit.
  bool has_failed_disk(NodeId node) const { return disk_failure_times_.contains(node); }
  bool can_signal(NodeId peer) const { return is_open(peer) && !has_failed_disk(peer); }

  bool is_open(NodeId peer) const { return open_peers_.contains(peer); }
  const std::set<NodeId>& get_open_peers() const { return open_peers_; }
  const std::set<NodeId>& get_open_gateways() const { return open_gateways_; }
  const std::set<NodeId>& get_blind_peers() const { return blind_peers_; }
  // The time since the contact last opened or closed, or since this process started.
  Duration get_state_age(NodeId peer) const;
  Duration get_silence(NodeId peer) const { return is_open(peer) ? 0s : get_state_age(peer); }
  std::vector<NodeId> list_other_ground_nodes() const;
  // Counts only the time in which this node has heard some ground node, and so was not cut off itself.
  // A peer with a failed disk counts as silent since it reported that.
  Duration get_observed_silence(NodeId peer) const;
  const PeerStatus* find_status(NodeId peer) const;                                 // Of the open contact.
  bool is_push_paused(NodeId peer, const std::optional<Manifest>& manifest) const;  // By that status.
  // The gateway that owns the orbital node, or kNoNode if none is reachable. On the ground it is the node's
  // most
  // preferred gateway among this node and those in contact; one that cannot publish is the last choice. An
  // orbital node takes its relay station's choice.
  NodeId select_gateway(NodeId orbital_node) const;
  // The owner while every gateway is available.
  NodeId get_preferred_gateway(NodeId orbital_node) const {
    return get_gateway_ranking(orbital_node).front();
  }
  const std::vector<NodeId>& get_gateway_ranking(NodeId orbital_node) const;  // The most preferred first.
  // Whether it is the node's preferred gateway or its standby. Both always follow the node's pull log.
  bool is_designated_follower(NodeId gateway, NodeId orbital_node) const;
  // Those two and the owner, without this node. They need not be in contact.
  std::set<NodeId> list_other_followers(NodeId orbital_node) const;
  // Orbital nodes only: the station in contact that is most likely to reach other ground nodes, or kNoNode.
  NodeId select_relay_station() const;

  ObserverList<NodeId, ContactState> contact_observers;
  ObserverList<NodeId, const PeerStatus&> status_observers;
  ObserverList<> pause_observers;               // A status has changed the results of is_push_paused().
  ObserverList<> ownership_observers;           // On the ground: select_gateway() may have other results.
  ObserverList<> publishing_observers;          // can_publish() has changed for this node.
  ObserverList<NodeId> disk_failure_observers;  // has_failed_disk() has changed for that node.

 private:
  void announce_ownership_change();  // Call it instead of notifying ownership_observers.
  // Returns whether can_publish() or keeps_nodes() has changed.
  bool record_publishing(NodeId gateway, bool is_publishing, Duration handover_delay);
  void start_handover_delay(NodeId gateway);
  void end_handover_delays();
  const NodeContext& context_;
  MonotonicTime start_time_;
  std::set<NodeId> open_peers_;
  std::set<NodeId> blind_peers_;
  std::set<NodeId> open_gateways_;
  std::map<NodeId, Duration> handover_delays_;  // Of the gateways that last said that they cannot publish.
  std::map<NodeId, MonotonicTime> handover_times_;  // Of those whose delay is running.
  Timer handover_timer_{context_.loop, [this] { end_handover_delays(); }};
  std::map<NodeId, MonotonicTime> change_times_;
  std::map<NodeId, MonotonicTime> disk_failure_times_;
  std::map<NodeId, PeerStatus> statuses_;
  mutable std::map<NodeId, std::vector<NodeId>> gateway_rankings_;
  mutable std::size_t ranked_node_count_ = 0;  // Nodes can be added to a running cluster.
};

}  // namespace obt
