// Tells the gateway, during contacts, how an orbital node's transfers stand.
#pragma once

#include "archive/status/messages.h"
#include "archive/status/pass_history.h"
#include "archive/status/refusal_reporter.h"
#include "custody/ledger/ledger.h"
#include "custody/messaging/message_router.h"

namespace obt {

class GroundReporter {
 public:
  GroundReporter(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
                 StatusPublisher& statuses, RefusalReporter& refusals, const PassHistory& passes,
                 std::function<NodeSummary()> summarize_node);
  void handle_release(const CustodyEntry& entry);
  void handle_gateway_change();

 private:
  void send_report();
  SourceStatus describe_source_status(const CustodyEntry& entry) const;

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  StatusPublisher& statuses_;
  RefusalReporter& refusals_;
  const PassHistory& passes_;
  std::function<NodeSummary()> summarize_node_;
  NodeId gateway_ = kNoNode;
  std::set<TransferId> unreported_ids_;
  std::set<PassId> reported_pass_ids_;  // To gateway_, in this contact.
  TransferId cursor_;
  LedgerScan scan_{context_.loop, ledger_,
                   [this](const CustodyEntry& entry) { unreported_ids_.insert(entry.id); }};
  Timer report_timer_{context_.loop, [this] { send_report(); }};
};

}  // namespace obt
