// Gives a gateway's receipts to the ground nodes, and has those of every node compared with the store.
#pragma once

#include "archive/recovery/archive_monitor.h"
#include "archive/recovery/messages.h"
#include "custody/messaging/message_router.h"

namespace obt {

class ReceiptIssuer {
 public:
  ReceiptIssuer(NodeContext& context, PeerTable& peers, MessageRouter& router, ArchiveMonitor& monitor);

 private:
  void handle_report(const MessageOrigin& origin, const ReceiptReport& report);
  void send_updates();

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  ArchiveMonitor& monitor_;
  LogRegistry& registry_;
  std::map<NodeId, std::vector<Receipt>> unanswered_reports_;  // Those that have superseded receipts.
  std::set<NodeId> reported_peers_;                            // Since their contacts opened.
  std::set<NodeId> informed_peers_;                            // They know the epoch.
  bool was_recovering_ = false;
};

}  // namespace obt
