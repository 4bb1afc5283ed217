// Makes a gateway read a publication log when another gateway may have appended to it.
#pragma once

#include "archive/publication/publisher.h"
#include "archive/status/catalog.h"
#include "custody/ledger/claim_tracker.h"
#include "custody/ledger/signal_sender.h"

namespace obt {

class LogRefresher {
 public:
  LogRefresher(const NodeContext& context, PeerTable& peers, Ledger& ledger, SignalSender& signals,
               ClaimTracker& claims, const Catalog& catalog, Publisher& publisher);

  void handle_final_notice(const MessageOrigin& origin, const FinalNotice& notice);

 private:
  void schedule_refresh(NodeId orbital_node);
  void refresh_logs();

  const NodeContext& context_;
  Publisher& publisher_;
  std::set<NodeId> outdated_nodes_;
  Timer refresh_timer_{context_.loop, [this] { refresh_logs(); }};
};

}  // namespace obt
