#include "push/relay/ground_topology.h"

namespace obt {
namespace {

constexpr Duration kUpdateInterval = 250ms;
constexpr Duration kStableUpdateInterval = 5s;
constexpr Duration kLivenessTimeout = 1s;    // After the link layer has closed the contact.
constexpr Duration kGatewayReturnTime = 3s;  // For all stations to hear a gateway that has returned.
constexpr Duration kContactLease = 2 * kStableUpdateInterval;
constexpr std::size_t kMaximumSearchWidth = 32;

}  // namespace

GroundTopology::GroundTopology(CustodyAgent& agent) : agent_(agent) {
  const auto handle_peer_event = [this](NodeId peer, const auto&) {
    if (agent_.context.is_orbital(peer)) return;
    last_event_time_ = agent_.get_time();
    update_timer_.arm_after(0s);
  };
  agent_.peers.contact_observers.add_observer(handle_peer_event);
  agent_.peers.status_observers.add_observer(handle_peer_event);
  agent_.ledger.change_observers.add_observer(
      [this](const CustodyEntry& entry) { track_shared_transfer(entry, /*is_released=*/false); });
  agent_.ledger.release_observers.add_observer(
      [this](const CustodyEntry& entry) { track_shared_transfer(entry, /*is_released=*/true); });
  update_view();
}

void GroundTopology::set_replica_station_required(bool is_required) {
  if (!std::exchange(is_replica_station_required_, is_required) && is_required) update_timer_.arm_after(0s);
}

void GroundTopology::track_shared_transfer(const CustodyEntry& entry, bool is_released) {
  if (!is_released && !has_transfers_) update_timer_.arm_after(0s);
  for (const auto& [peer, progress] : entry.peers) {
    if (!agent_.context.is_station(peer)) continue;
    std::set<TransferId>& ids = shared_transfers_[peer];
    if (is_released || progress.claim.is_empty()) {
      ids.erase(entry.id);
      if (ids.empty()) shared_transfers_.erase(peer);
    } else if (ids.insert(entry.id).second && ids.size() == 1) {
      update_view();
    }
  }
}

void GroundTopology::update_view() {
  const MonotonicTime now = agent_.get_time();
  View view;
  const auto add_peer = [&](NodeId peer) {
    if (agent_.peers.is_open(peer)) view.open_peers.insert(peer);
    if (agent_.peers.get_silence(peer) < kLivenessTimeout) view.live_peers.insert(peer);
  };
  // A station with transfers must notice a gateway's failure at once, so its contacts must not be dormant.
  has_transfers_ = !agent_.ledger.get_entries().empty();
  for (const NodeId gateway : agent_.context.cluster.list_nodes(Role::kArchive)) {
    if (has_transfers_) agent_.link->request_contact(gateway, now + kContactLease);
    add_peer(gateway);
  }
  view.open_gateways = view.open_peers;
  if (!has_gateway()) gateway_return_time_ = now;
  for (const auto& [station, ids] : shared_transfers_) {
    agent_.link->request_contact(station, now + kContactLease);
    add_peer(station);
    if (view.live_peers.contains(station) && is_expected_to_forward(station))
      view.forwarding_stations.insert(station);
  }
  view.replica_station = search_replica_station();

  const View previous_view = std::exchange(view_, view);
  if (view.open_gateways != previous_view.open_gateways) {
    for (const NodeId peer : agent_.peers.get_open_peers()) agent_.signals.send_status(peer);
  }
  if (view != previous_view) {
    for (const auto& [id, entry] : agent_.ledger.get_entries()) {
      agent_.ledger.schedule_notification(entry);
      agent_.signals.schedule_signal(entry.orbital_node, id);
    }
  }
  if (now - last_event_time_ <= kGatewayReturnTime ||
      (is_replica_station_required_ && view.replica_station != kNoNode)) {
    update_timer_.arm_after(kUpdateInterval);
  } else if (is_replica_station_required_ || has_transfers_) {
    update_timer_.arm_after(is_replica_station_required_ ? 4 * kUpdateInterval : kStableUpdateInterval);
  }
}

bool GroundTopology::is_expected_to_forward(NodeId station) const {
  const PeerStatus* status = agent_.peers.find_status(station);
  return status == nullptr || status->gateway != kNoNode ||
         agent_.get_time() - gateway_return_time_ < kGatewayReturnTime;
}

// Tries the other stations in rendezvous order, more of them each time, until one answers and has room.
NodeId GroundTopology::search_replica_station() {
  const auto is_usable = [&](NodeId station) {
    return agent_.peers.find_status(station) != nullptr && !agent_.get_flow(station).is_peer_full();
  };
  if (is_usable(view_.replica_station)) return view_.replica_station;
  if (!is_replica_station_required_) return kNoNode;

  const NodeId self = agent_.context.self;
  std::vector<NodeId> stations = agent_.context.cluster.list_nodes(Role::kStation);
  std::erase(stations, self);
  std::ranges::sort(stations, std::greater(), std::bind_front(compute_rendezvous_weight, self));
  if (const auto usable = std::ranges::find_if(stations, is_usable); usable != stations.end()) {
    search_width_ = 1;
    return *usable;
  }
  if (agent_.get_time() < next_search_time_) return kNoNode;
  next_search_time_ = agent_.get_time() + kUpdateInterval;
  search_width_ = std::min({2 * search_width_, stations.size(), kMaximumSearchWidth});
  for (const NodeId station : std::span(stations).first(search_width_))
    agent_.router.send_message(station, StatusRequest{});
  return kNoNode;
}

}  // namespace obt
