#include "custody/messaging/peer_table.h"

#include <ranges>

#include "base/config/removed_node.h"

namespace obt {
namespace {

constexpr std::size_t kDesignatedFollowerCount = 2;

void set_membership(std::set<NodeId>& nodes, NodeId node, bool is_member) {
  if (is_member) {
    nodes.insert(node);
  } else {
    nodes.erase(node);
  }
}

}  // namespace

void PeerTable::set_contact_state(NodeId peer, ContactState state) {
  const bool opens = state == ContactState::kOpen;
  const bool has_changed = opens != is_open(peer);
  if (has_changed) change_times_[peer] = context_.loop.get_time();
  set_membership(open_peers_, peer, opens);
  set_membership(open_gateways_, peer, opens && context_.is_gateway(peer));
  set_membership(blind_peers_, peer, state == ContactState::kBlind);
  statuses_.erase(peer);
  contact_observers.notify_observers(peer, state);
  context_.listener->handle_contact_change(peer, state);
  if (has_changed && context_.is_gateway(peer)) announce_ownership_change();
}

void PeerTable::set_status(NodeId peer, const PeerStatus& status) {
  const bool has_pause_changed = std::exchange(statuses_[peer], status).paused_pushes != status.paused_pushes;
  if (context_.is_gateway(peer) && record_publishing(peer, !status.cannot_publish, status.handover_delay))
    announce_ownership_change();
  set_disk_failed(peer, status.has_failed_disk);
  status_observers.notify_observers(peer, status);
  context_.listener->handle_peer_status(peer, status);
  if (has_pause_changed) {
    pause_observers.notify_observers();
    context_.listener->handle_pause_change();
  }
}

bool PeerTable::is_push_paused(NodeId peer, const std::optional<Manifest>& manifest) const {
  const PeerStatus* status = manifest ? find_status(peer) : nullptr;
  return status != nullptr && std::ranges::any_of(status->paused_pushes, [&](const PausedPushes& pushes) {
           return pushes.contains(*manifest);
         });
}

void PeerTable::set_disk_failed(NodeId node, bool has_failed) {
  if (has_failed == has_failed_disk(node)) return;
  if (has_failed) {
    disk_failure_times_[node] = context_.get_time();
  } else {
    disk_failure_times_.erase(node);
  }
  if (context_.is_gateway(node)) announce_ownership_change();
  disk_failure_observers.notify_observers(node);
  context_.listener->handle_disk_failure_change();
}

void PeerTable::set_publishing(bool is_publishing, Duration handover_delay) {
  OBT_CHECK(context_.is_gateway(context_.self));
  if (!record_publishing(context_.self, is_publishing, handover_delay)) return;
  publishing_observers.notify_observers();
  announce_ownership_change();
}

bool PeerTable::record_publishing(NodeId gateway, bool is_publishing, Duration handover_delay) {
  const bool was_publishing = can_publish(gateway);
  if (!is_publishing) {
    handover_delays_[gateway] = std::min(handover_delay, kMaximumHandoverDelay);
    if (was_publishing) start_handover_delay(gateway);
    return was_publishing || (handover_delay <= 0s && handover_times_.erase(gateway) > 0);
  }
  if (was_publishing) return false;
  const bool is_first_recovery =
      !(context_.is_gateway(context_.self) && can_publish(context_.self)) &&
      std::ranges::none_of(open_gateways_, std::bind_front(&PeerTable::can_publish, this));
  handover_delays_.erase(gateway);
  handover_times_.erase(gateway);
  for (const auto& [other, delay] : handover_delays_) {
    if (is_first_recovery) start_handover_delay(other);
  }
  return true;
}

void PeerTable::start_handover_delay(NodeId gateway) {
  if (const Duration delay = handover_delays_.at(gateway); delay > 0s)
    handover_timer_.arm_at(handover_times_[gateway] = context_.get_time() + delay);
}

void PeerTable::end_handover_delays() {
  const bool has_changed = std::erase_if(handover_times_, [this](const auto& item) {
                             return item.second <= context_.get_time();
                           }) > 0;
  for (const auto& [gateway, time] : handover_times_) handover_timer_.arm_at(time);
  if (has_changed) announce_ownership_change();
}

Duration PeerTable::get_state_age(NodeId peer) const {
  const auto change = change_times_.find(peer);
  return context_.loop.get_time() - (change == change_times_.end() ? start_time_ : change->second);
}

std::vector<NodeId> PeerTable::list_other_ground_nodes() const {
  std::vector<NodeId> nodes;
  for (const NodeConfig& node : context_.cluster.nodes) {
    if (node.role != Role::kOrbital && node.id != context_.self && !node.is_removed) nodes.push_back(node.id);
  }
  return nodes;
}

Duration PeerTable::get_observed_silence(NodeId peer) const {
  Duration connected_time{};
  for (const NodeId open_peer : open_peers_)
    connected_time = std::max(connected_time, get_state_age(open_peer));
  const Duration failure_age =
      has_failed_disk(peer) ? context_.get_time() - disk_failure_times_.at(peer) : Duration();
  return std::min(std::max(get_silence(peer), failure_age), connected_time);
}

const PeerStatus* PeerTable::find_status(NodeId peer) const {
  const auto status = statuses_.find(peer);
  return status == statuses_.end() ? nullptr : &status->second;
}

const std::vector<NodeId>& PeerTable::get_gateway_ranking(NodeId orbital_node) const {
  const ClusterConfig& cluster = context_.cluster;
  if (std::exchange(ranked_node_count_, cluster.nodes.size()) != cluster.nodes.size()) {
    // Ground nodes may remember different removed nodes, but must agree on the rankings.
    std::vector<NodeId> orbital_nodes = cluster.list_nodes(Role::kOrbital);
    std::erase_if(orbital_nodes, [&](NodeId node) { return is_removed_node(cluster.get_node(node)); });
    std::map<NodeId, std::uint32_t> traffic_weights;
    for (const NodeId node : orbital_nodes) traffic_weights[node] = cluster.get_node(node).traffic_weight;
    gateway_rankings_ =
        rank_gateways(orbital_nodes, cluster.list_nodes(Role::kArchive), std::move(traffic_weights));
    gateway_rankings_[kNoNode] = cluster.list_nodes(Role::kArchive);  // For every other id.
  }
  const auto ranking = gateway_rankings_.find(orbital_node);
  return ranking != gateway_rankings_.end() ? ranking->second : gateway_rankings_.at(kNoNode);
}

void PeerTable::update_gateway_rankings() {
  if (gateway_rankings_.empty()) return;
  const auto previous_rankings = gateway_rankings_;
  ranked_node_count_ = 0;
  get_gateway_ranking(kNoNode);
  if (gateway_rankings_ != previous_rankings) announce_ownership_change();
}

NodeId PeerTable::select_gateway(NodeId orbital_node) const {
  if (context_.is_orbital(context_.self)) {
    const PeerStatus* status = find_status(select_relay_station());
    return status != nullptr && context_.is_gateway(status->gateway) ? status->gateway : kNoNode;
  }
  NodeId last_choice = kNoNode;
  for (const NodeId gateway : get_gateway_ranking(orbital_node)) {
    if (gateway != context_.self && !open_gateways_.contains(gateway)) continue;
    if (last_choice == kNoNode ? keeps_nodes(gateway) : can_publish(gateway)) return gateway;
    if (last_choice == kNoNode || (has_failed_disk(last_choice) && !has_failed_disk(gateway)))
      last_choice = gateway;
  }
  return last_choice;
}

bool PeerTable::is_designated_follower(NodeId gateway, NodeId orbital_node) const {
  return std::ranges::count(get_gateway_ranking(orbital_node) | std::views::take(kDesignatedFollowerCount),
                            gateway) > 0;
}

std::set<NodeId> PeerTable::list_other_followers(NodeId orbital_node) const {
  std::set<NodeId> gateways{select_gateway(orbital_node)};
  for (const NodeId gateway : get_gateway_ranking(orbital_node) | std::views::take(kDesignatedFollowerCount))
    gateways.insert(gateway);
  gateways.erase(context_.self);
  return gateways;
}

NodeId PeerTable::select_relay_station() const {
  for (const auto& [station, status] : statuses_) {
    if (status.gateway != kNoNode) return station;
  }
  return open_peers_.empty() ? kNoNode : *open_peers_.begin();
}

void PeerTable::announce_ownership_change() {
  ownership_observers.notify_observers();
  context_.listener->handle_ownership_change();
}

}  // namespace obt
