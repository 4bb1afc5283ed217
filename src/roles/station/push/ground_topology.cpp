#include "roles/station/push/ground_topology.h"

namespace obt {
namespace {

constexpr Duration kTopologyUpdateInterval = 250ms;
constexpr Duration kStableUpdateInterval = 5s;
constexpr Duration kLivenessTimeout = 1s;    // After the link layer has closed the contact.
constexpr Duration kGatewayReturnTime = 3s;  // For all stations to hear a gateway that has returned.
constexpr Duration kContactLease = 2 * kStableUpdateInterval;

}  // namespace

GroundTopology::GroundTopology(NodeContext& context, LinkLayer& link, PeerTable& peers, Ledger& ledger)
    : context_(context), link_(link), peers_(peers), ledger_(ledger) {
  const auto handle_peer_event = [this](NodeId peer, const auto&) {
    if (context_.is_orbital(peer)) return;
    last_event_time_ = context_.get_time();
    update_timer_.arm_after(0s);
  };
  peers.contact_observers.add_observer(handle_peer_event);
  peers.status_observers.add_observer(handle_peer_event);
  peers.ownership_observers.add_observer([this] {
    has_ownership_changed_ = true;
    update_timer_.arm_after(0s);
  });
  ledger.subscribe({EntryEvent::kCreated, EntryEvent::kClaimChanged},
                   [this](const CustodyEntry& entry) { track_claims(entry, /*is_released=*/false); });
  ledger.release_observers.add_observer(
      [this](const CustodyEntry& entry) { track_claims(entry, /*is_released=*/true); });
  update_view();
}

void GroundTopology::track_claims(const CustodyEntry& entry, bool is_released) {
  if (!is_released && !has_transfers_) update_timer_.arm_after(0s);
  if (entry.direction != Direction::kPush) return;
  for (const auto& [peer, progress] : entry.peers) {
    if (!context_.is_station(peer)) continue;
    auto& ids = claimed_ids_[peer];
    if (is_released || (progress.claim.is_empty() && progress.lost.empty())) {
      ids.erase(entry.id);
      if (ids.empty()) claimed_ids_.erase(peer);
    } else if (ids.insert(entry.id).second && ids.size() == 1) {
      update_timer_.arm_after(0s);
    }
  }
}

void GroundTopology::update_view() {
  const MonotonicTime now = context_.get_time();
  has_transfers_ = !ledger_.get_entries().empty();
  if (context_.is_station(context_.self) && peers_.get_open_gateways().empty()) gateway_return_time_ = now;
  View view;
  const auto observe_peer = [&](NodeId peer) {
    // A failure must be noticed at once, so the contact must not be dormant. Those between gateways never
    // are.
    if (has_transfers_ && context_.is_station(context_.self))
      link_.request_contact(peer, now + kContactLease);
    if (!peers_.is_open(peer)) view.closed_peers.insert(peer);
    if (peers_.get_silence(peer) >= kLivenessTimeout || peers_.has_failed_disk(peer))
      view.silent_peers.insert(peer);
  };
  for (const NodeConfig& node : context_.cluster.nodes) {  // A removed gateway may still have claims.
    if (node.role == Role::kArchive && node.id != context_.self) observe_peer(node.id);
  }
  for (const auto& [station, ids] : claimed_ids_) {
    observe_peer(station);
    if (is_isolated(station)) view.isolated_stations.insert(station);
  }

  const bool has_view_changed = std::exchange(view_, view) != view;
  if (std::exchange(has_ownership_changed_, false) || has_view_changed)
    reachability_observers.notify_observers();
  if (now - last_event_time_ <= kGatewayReturnTime) {
    update_timer_.arm_after(kTopologyUpdateInterval);
  } else if (has_transfers_) {
    update_timer_.arm_after(kStableUpdateInterval);
  }
}

bool GroundTopology::is_isolated(NodeId station) const {
  const PeerStatus* status = peers_.find_status(station);
  return status != nullptr && status->gateway == kNoNode &&
         context_.get_time() - gateway_return_time_ >= kGatewayReturnTime;
}

}  // namespace obt
