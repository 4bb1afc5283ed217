// Applies the notices of an orbital node's visible pushes in stream order, so that its events have the order
// of the archive's. A notice can overtake that of a predecessor, or that one can be lost.
#pragma once

#include "archive/status/status_publisher.h"
#include "custody/ledger/claim_auditor.h"
#include "custody/ledger/claim_tracker.h"

namespace obt {

class NoticeSequencer {
 public:
  NoticeSequencer(Ledger& ledger, ClaimAuditor& auditor, StatusPublisher& statuses,
                  std::function<void(const FinalNotice&)> apply_notice);

  void add_push(const CustodyEntry& entry);
  void handle_notice(NodeId gateway, const FinalNotice& notice);
  void remove_push(const TransferId& id);
  void handle_reply(NodeId peer, const CustodySignal& signal);

 private:
  // A stream's pushes that may yet become visible, by submission index and id, each with its deferred notice.
  using Queue = std::map<std::pair<std::uint64_t, TransferId>, std::optional<FinalNotice>>;

  const CustodyEntry* find_queued_push(const TransferId& id);
  void apply_ready_notices();

  Ledger& ledger_;
  ClaimAuditor& auditor_;
  const std::function<void(const FinalNotice&)> apply_notice_;
  std::map<std::string, Queue> queues_;            // By stream.
  std::map<TransferId, NodeId> queried_gateways_;  // For the pushes that delay a notice.
  std::set<std::string> changed_streams_;
};

}  // namespace obt
