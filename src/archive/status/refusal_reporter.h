// Tells the gateway of transfers that were refused at submission, for which no manifest is ever sent.
#pragma once

#include "archive/status/status_publisher.h"
#include "custody/ledger/ledger.h"
#include "custody/messaging/message_router.h"

namespace obt {

class RefusalReporter {
 public:
  RefusalReporter(NodeContext& context, MessageRouter& router, Ledger& ledger, const Catalog& catalog,
                  StatusPublisher& statuses);

  void send_refusals(NodeId gateway);  // Repeats each until it is acknowledged.
  void acknowledge_refusal(const TransferId& id);

 private:
  void add_refusal(const TransferId& id);
  void save_ids();

  NodeContext& context_;
  MessageRouter& router_;
  Ledger& ledger_;
  const Catalog& catalog_;
  std::vector<TransferId> unacknowledged_ids_;  // Oldest first.
};

}  // namespace obt
