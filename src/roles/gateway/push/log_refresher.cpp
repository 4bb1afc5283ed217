#include "roles/gateway/push/log_refresher.h"

#include "archive/publication/node_publisher.h"

namespace obt {
namespace {

constexpr Duration kRefreshDelay = 100ms;

}  // namespace

LogRefresher::LogRefresher(const NodeContext& context, PeerTable& peers, Ledger& ledger,
                           SignalSender& signals, ClaimTracker& claims, const Catalog& catalog,
                           Publisher& publisher)
    : context_(context), publisher_(publisher) {
  // Another gateway may have decided a transfer and stopped before it told anyone.
  signals.query_observers.add_observer([this, &ledger](NodeId peer, const CustodyQuery& query) {
    if (context_.is_orbital(peer)) schedule_refresh(peer);
    for (const TransferId& id : query.ids) {
      if (const CustodyEntry* entry = ledger.find_entry(id)) schedule_refresh(entry->orbital_node);
    }
  });
  claims.signal_observers.add_observer([this, &catalog](NodeId peer, const CustodySignal& signal) {
    const auto is_decided_elsewhere = [&](const Holding& holding) {
      return holding.is_released && !catalog.has_final_status(holding.id);
    };
    if (context_.is_orbital(peer) && std::ranges::any_of(signal.holdings, is_decided_elsewhere))
      schedule_refresh(peer);
  });
  peers.ownership_observers.add_observer([this] {
    for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) schedule_refresh(node);
  });
}

void LogRefresher::handle_final_notice(const MessageOrigin& origin, const FinalNotice& notice) {
  if (!context_.is_gateway(origin.node)) return;
  schedule_refresh(notice.orbital_node);
  refresh_timer_.arm_after(0s);  // A user who waited for the push may list it here next.
}

void LogRefresher::schedule_refresh(NodeId orbital_node) {
  if (!context_.is_orbital(orbital_node)) return;
  outdated_nodes_.insert(orbital_node);
  refresh_timer_.arm_after(kRefreshDelay);
}

void LogRefresher::refresh_logs() {
  for (const NodeId node : std::exchange(outdated_nodes_, {})) publisher_.get_node(node).refresh_outcomes();
}

}  // namespace obt
