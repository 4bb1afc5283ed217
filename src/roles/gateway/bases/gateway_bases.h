// A gateway's part in the life of the bases of deltas. docs/compression.md describes it.
#pragma once

#include "archive/publication/publisher.h"
#include "custody/ledger/custody_agent.h"
#include "roles/gateway/bases/base_collector.h"
#include "roles/gateway/bases/base_confirmer.h"
#include "roles/gateway/bases/base_tracker.h"
#include "roles/gateway/bases/checkpoint_restorer.h"

namespace obt {

class GatewayBases {
 public:
  GatewayBases(CustodyAgent& agent, Catalog& catalog, const std::shared_ptr<ObjectStore>& store,
               EncodingQueue& encoder, StatusPublisher& statuses, FailureDetector& failures,
               DecommissionList& decommissions, const BaseConfirmer::HistoryPredicate& is_history_known,
               const std::function<bool()>& is_catalog_current, std::function<bool()> may_collect_bases);

  void handle_outcome(const PublicationOutcome& outcome);
  void handle_missing_base(CustodyEntry& entry) { tracker_.handle_missing_base(entry); }
  void handle_ownership_change() { collector_.schedule_listing(); }
  void remove_entry(const CustodyEntry& entry) { tracker_.end_wait(entry.id); }
  void send_requests(NodeId orbital_node);  // The node is in contact.
  std::optional<Reason> find_wait_reason(const CustodyEntry& entry) const {
    return tracker_.find_wait_reason(entry);
  }

 private:
  BaseTracker tracker_;
  BaseConfirmer confirmer_;
  BaseCollector collector_;
  CheckpointRestorer restorer_;
};

}  // namespace obt
