#include "messaging/peer_table.h"

#include "core/split_mix.h"

namespace obt {
namespace {

void set_membership(std::set<NodeId>& nodes, NodeId node, bool is_member) {
  if (is_member) {
    nodes.insert(node);
  } else {
    nodes.erase(node);
  }
}

}  // namespace

std::uint64_t compute_rendezvous_weight(NodeId key, NodeId candidate) {
  return compute_split_mix(compute_split_mix(0, key), candidate);
}

void PeerTable::set_contact_state(NodeId peer, ContactState state) {
  const bool opens = state == ContactState::kOpen;
  if (opens != is_open(peer)) change_times_[peer] = context_.loop.get_time();
  set_membership(open_peers_, peer, opens);
  set_membership(open_gateways_, peer, opens && context_.is_gateway(peer));
  set_membership(blind_peers_, peer, state == ContactState::kBlind);
  statuses_.erase(peer);
  contact_observers.notify_observers(peer, state);
}

void PeerTable::set_status(NodeId peer, const PeerStatus& status) {
  statuses_[peer] = status;
  status_observers.notify_observers(peer, status);
}

Duration PeerTable::get_state_age(NodeId peer) const {
  const auto change = change_times_.find(peer);
  return context_.loop.get_time() - (change == change_times_.end() ? start_time_ : change->second);
}

std::vector<NodeId> PeerTable::list_other_ground_nodes() const {
  std::vector<NodeId> nodes;
  for (const NodeConfig& node : context_.cluster.nodes) {
    if (node.role != Role::kOrbital && node.id != context_.self) nodes.push_back(node.id);
  }
  return nodes;
}

std::map<NodeId, Duration> PeerTable::list_silent_ground_nodes() const {
  Duration connected_time{};
  for (const NodeId peer : open_peers_) connected_time = std::max(connected_time, get_state_age(peer));
  std::map<NodeId, Duration> silences;
  for (const NodeId node : list_other_ground_nodes()) {
    if (!is_open(node)) silences[node] = std::min(get_silence(node), connected_time);
  }
  return silences;
}

const PeerStatus* PeerTable::find_status(NodeId peer) const {
  const auto status = statuses_.find(peer);
  return status == statuses_.end() ? nullptr : &status->second;
}

NodeId PeerTable::select_gateway(NodeId orbital_node) const {
  NodeId owner = context_.is_gateway(context_.self) ? context_.self : kNoNode;
  for (const NodeId gateway : open_gateways_) {
    if (owner == kNoNode ||
        compute_rendezvous_weight(orbital_node, gateway) > compute_rendezvous_weight(orbital_node, owner)) {
      owner = gateway;
    }
  }
  return owner;
}

NodeId PeerTable::select_relay_station() const {
  for (const auto& [station, status] : statuses_) {
    if (status.gateway != kNoNode) return station;
  }
  return open_peers_.empty() ? kNoNode : *open_peers_.begin();
}

}  // namespace obt
