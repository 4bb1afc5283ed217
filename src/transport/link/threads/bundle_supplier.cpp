#include "transport/link/threads/bundle_supplier.h"

namespace obt {

BundleSupplier::BundleSupplier(EventLoop& loop, LinkClient& client, BundleSink queue_bundle)
    : client_(client), queue_bundle_(std::move(queue_bundle)), supply_timer_(loop, [this] {
        for (const NodeId peer : std::exchange(due_peers_, {})) supply_bundles(contacts_.at(peer));
      }) {}

void BundleSupplier::handle_contact_state(const LinkStatus& status) {
  Contact& contact = contacts_[status.peer];
  if (status.state == ContactState::kClosed) {
    // The link has reported on each bundle that it took, so these never left the node.
    for (const std::uint64_t token : std::exchange(contact.outstanding_tokens, {}))
      client_.handle_bundle_outcome(status.peer, token, BundleOutcome::kLost);
    contact = {};
  }
  contact.status = status;
  client_.handle_contact_state(status.peer, status.state);
  notify_bundle_ready(status.peer);
}

void BundleSupplier::handle_supply_limit(NodeId peer, SupplyLimit limit) {
  Contact& contact = contacts_.at(peer);
  contact.limit = limit;
  schedule_supply(contact);
}

void BundleSupplier::handle_bundle_outcome(NodeId peer, std::uint64_t token, BundleOutcome outcome) {
  OBT_CHECK(contacts_.at(peer).outstanding_tokens.erase(token) == 1);
  client_.handle_bundle_outcome(peer, token, outcome);
}

void BundleSupplier::notify_bundle_ready(NodeId peer) {
  const auto contact = contacts_.find(peer);
  if (contact == contacts_.end()) return;
  contact->second.may_have_bundle = true;
  schedule_supply(contact->second);
}

LinkStatus BundleSupplier::get_notified_status(NodeId peer) const {
  const auto contact = contacts_.find(peer);
  return contact == contacts_.end() ? LinkStatus{.peer = peer} : contact->second.status;
}

void BundleSupplier::schedule_supply(const Contact& contact) {
  if (!contact.may_have_bundle || contact.status.state == ContactState::kClosed) return;
  due_peers_.insert(contact.status.peer);
  supply_timer_.arm_after(0s);
}

void BundleSupplier::update_urgency(Contact& contact) {
  const std::weak_ordering order = client_.compare_next_rank(contact.status.peer);
  if (std::is_eq(order)) return;
  contact.urgency = std::is_lt(order) ? contact.urgency + 1 : 0;
  contact.overtaken_bytes = std::is_lt(order) ? contact.supplied_bytes - contact.limit.taken_bytes : 0;
}

void BundleSupplier::supply_bundles(Contact& contact) {
  while (contact.may_have_bundle) {
    update_urgency(contact);
    if (contact.supplied_bytes - contact.overtaken_bytes >= contact.limit.limit_bytes) return;
    contact.may_have_bundle = false;  // First, because take_bundle() may call notify_bundle_ready().
    std::optional<OutboundBundle> outbound = client_.take_bundle(contact.status.peer);
    if (!outbound) return;
    contact.may_have_bundle = true;
    contact.supplied_bytes += outbound->bundle.size();
    contact.outstanding_tokens.insert(outbound->token);
    queue_bundle_(contact.status, {std::move(*outbound), contact.urgency});
  }
}

}  // namespace obt
