// Tracks the deltas whose bases the store has lost, and requests those bases from their orbital nodes.
#pragma once

#include "archive/status/status_publisher.h"
#include "custody/messaging/message_router.h"
#include "roles/common/push/base_messages.h"
#include "roles/gateway/push/failure_detector.h"

namespace obt {

class BaseTracker {
 public:
  BaseTracker(NodeContext& context, MessageRouter& router, Ledger& ledger, StatusPublisher& statuses,
              FailureDetector& failures, DecommissionList& decommissions);

  void handle_missing_base(CustodyEntry& entry);  // The publisher repeats it while the base is missing.
  void send_requests(NodeId orbital_node);
  std::optional<Reason> find_wait_reason(const CustodyEntry& entry) const;
  void handle_loss(NodeId orbital_node, const TransferId& id);
  void end_wait(TransferId id);

 private:
  void fail_push(CustodyEntry& entry);
  void expire_waits();

  NodeContext& context_;
  MessageRouter& router_;
  Ledger& ledger_;
  StatusPublisher& statuses_;
  FailureDetector& failures_;
  DecommissionList& decommissions_;
  std::map<TransferId, MonotonicTime> wait_expiries_;
  Timer expiry_timer_{context_.loop, [this] { expire_waits(); }};
};

}  // namespace obt
