#include "custody/ledger/custody_agent.h"

namespace obt {

CustodyAgent::CustodyAgent(NodeContext node_context) : context(std::move(node_context)) {
  receiver.stored_observers.add_observer([this](NodeId peer, CustodyEntry& entry, Range range) {
    if (entry.direction == Direction::kPush && !context.is_orbital(peer))
      claims.add_implied_claim(entry, peer, range);
  });
  peers.disk_failure_observers.add_observer([this](NodeId node) {
    if (peers.has_failed_disk(node)) claims.suspend_claims(node);
  });
  router.add_handler<PeerStatus>([this](const MessageOrigin& origin, const PeerStatus& status) {
    if (origin.path != MessagePath::kDirect) return;
    flows.get_flow(origin.node).handle_status(status);
    peers.set_status(origin.node, status);
  });
  router.add_handler<CustodySignal>([this](const MessageOrigin& origin, const CustodySignal& signal) {
    if (origin.path == MessagePath::kDirect) flows.get_flow(origin.node).set_credit(signal.credit_units);
    claims.handle_signal(origin, signal);
  });
}

void CustodyAgent::handle_contact_state(NodeId peer, ContactState state) {
  flows.get_flow(peer).handle_contact_state(state);
  if (state == ContactState::kOpen) claims.observe_boot_id(peer, link->get_status(peer).peer_boot_id);
  peers.set_contact_state(peer, state);
}

void CustodyAgent::handle_control_message(NodeId peer, ByteView message) {
  router.dispatch_messages({peer, link->get_status(peer).peer_boot_id, MessagePath::kDirect}, message);
}

void CustodyAgent::handle_beacon_payload(NodeId peer, ByteView payload) {
  router.dispatch_messages({.node = peer, .path = MessagePath::kBeacon}, payload);
}

}  // namespace obt
