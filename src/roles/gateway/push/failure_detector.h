// Decides that a push has failed: its source has lost a range, and every ground node has answered that it has
// no copy or is decommissioned. A silent node keeps the push waiting, for any length of time.
#pragma once

#include "archive/status/source_tracker.h"
#include "roles/gateway/push/decommission_list.h"

namespace obt {

class FailureDetector {
 public:
  FailureDetector(
      NodeContext& context, PeerTable& peers, Ledger& ledger, ClaimAuditor& auditor, SourceTracker& sources,
      DecommissionList& decommissions, std::function<bool()> is_catalog_current,
      std::function<void(CustodyEntry&)> handle_change);  // One of the next three results has changed.

  // Whether the orbital node no longer knows the push, or is decommissioned.
  bool has_source_lost(const CustodyEntry& entry) const;
  std::optional<Reason> find_failure(const TransferId& id) const;  // It is withdrawn if a copy is found.
  // Set while only silent nodes can have the missing ranges.
  std::optional<Reason> find_wait_reason(const TransferId& id) const;
  void record_invalid_signature(NodeId custodian, CustodyEntry& entry);  // Its manifest is no copy.
  void record_permanent_failure(CustodyEntry& entry, const Reason& reason);

  void evaluate_entry(CustodyEntry& entry);
  void evaluate_all_entries() { scan_.start(); }
  void handle_signal(const CustodySignal& signal);
  void handle_contact_change();
  void remove_entry(const CustodyEntry& entry);

 private:
  // A push has one while its source lacks a range.
  struct CopySearch {
    bool is_source_lost = false;
    bool has_manifest = false;
    bool has_descriptor = false;
    std::optional<Reason> result;

    bool operator==(const CopySearch&) const = default;
  };

  std::optional<Reason> explain_missing_ranges(const CustodyEntry& entry) const;
  void set_waiting(const CustodyEntry& entry, const std::optional<Reason>& reason);

  NodeContext& context_;
  PeerTable& peers_;
  Ledger& ledger_;
  ClaimAuditor& auditor_;
  const SourceTracker& sources_;
  DecommissionList& decommissions_;
  std::function<bool()> is_catalog_current_;
  const std::function<void(CustodyEntry&)> handle_change_;
  std::map<TransferId, CopySearch> searches_;
  std::set<TransferId> waiting_ids_;
  EntryTable<std::optional<Reason>> permanent_failures_{ledger_};
  EntryTable<std::set<NodeId>> invalid_manifest_holders_{ledger_};
  LedgerScan scan_{context_.loop, ledger_, std::bind_front(&FailureDetector::evaluate_entry, this)};
  Timer rescan_timer_{context_.loop, [this] { scan_.start(); }};
};

}  // namespace obt
