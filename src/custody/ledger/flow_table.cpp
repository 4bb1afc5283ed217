#include "custody/ledger/flow_table.h"

namespace obt {

FlowTable::FlowTable(NodeContext& context, LinkLayer& link, MessageRouter& router, Ledger& ledger)
    : context_(context), link_(link), router_(router), ledger_(ledger) {
  router.add_handler<Rejection>([this](const MessageOrigin& origin, const Rejection& rejection) {
    if (origin.path == MessagePath::kDirect) get_flow(origin.node).handle_rejection(rejection);
  });
  ledger.release_observers.add_observer([this](const CustodyEntry& entry) {
    for (const auto& [peer, progress] : entry.peers) {
      if (const auto flow = flows_.find(peer); flow != flows_.end()) flow->second.forget_entry(entry.id);
    }
  });
}

OutboundFlow& FlowTable::get_flow(NodeId peer) {
  return flows_.try_emplace(peer, context_, link_, router_, ledger_, sent_observers, peer).first->second;
}

}  // namespace obt
