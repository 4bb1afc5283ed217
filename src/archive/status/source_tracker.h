// What a gateway has heard from each orbital node: its statuses, and which transfers it still knows.
#pragma once

#include "archive/status/catalog.h"
#include "archive/status/messages.h"
#include "archive/status/pass_history.h"
#include "archive/status/summary_table.h"
#include "custody/ledger/claim_auditor.h"
#include "custody/ledger/claim_tracker.h"
#include "custody/ledger/entry_table.h"
#include "custody/ledger/ledger_scan.h"

namespace obt {

inline constexpr std::size_t kAuditedIdsPerReport = 16;  // The queries use the uplink.

struct SourceKnowledge {
  std::optional<SourceStatus> source_status;
  std::optional<WallTime> update_time;
  BootId confirming_boot_id{};  // Of the latest process that said whether it knows the transfer.
  MonotonicTime confirmation_time;
  bool is_orphaned = false;  // The node does not know it.
  bool has_missed_report = false;
};

class SourceTracker {
 public:
  // handle_knowledge runs when get_knowledge() has changed for an entry, or the contact with its node has
  // ended.
  SourceTracker(NodeContext& context, const PeerTable& peers, MessageRouter& router, Ledger& ledger,
                ClaimAuditor& auditor, const Catalog& catalog, PassHistory& passes,
                Ledger::EntryHandler handle_knowledge);

  // Returns whether the report comes from an orbital node itself, which is then in contact.
  bool apply_report(const MessageOrigin& origin, const NodeReport& report);
  void apply_signal(NodeId node, const CustodySignal& signal);
  void query_unconfirmed_entries(NodeId orbital_node);

  const SourceKnowledge& get_knowledge(const TransferId& id) const { return knowledge_.get(id); }
  // Whether the node's current process has said anything of the transfer.
  bool is_confirmed(const CustodyEntry& entry) const;
  const BootId& get_boot_id(NodeId orbital_node) const { return sources_.at(orbital_node).boot_id; }
  bool is_in_contact(NodeId orbital_node) const { return contact_expiries_.contains(orbital_node); }
  std::vector<NodeSummary> list_summaries() const { return summaries_.list_summaries(); }
  const NodeSummary* find_summary(NodeId node) const { return summaries_.find_summary(node); }
  const SummaryTable& get_summaries() const { return summaries_; }

  ObserverList<const NodeSummary&> summary_observers;  // An orbital node has reported it.

 private:
  struct Source {
    BootId boot_id{};
    std::uint64_t repair_bytes = 0;
    std::optional<TransferId> last_checked_id;
  };

  void record_pass(NodeId reporter, PassRecord pass);
  bool needs_confirmation(const CustodyEntry& entry) const;
  void expire_contacts();

  NodeContext& context_;
  const PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  ClaimAuditor& auditor_;
  const Catalog& catalog_;
  PassHistory& passes_;
  const Ledger::EntryHandler handle_knowledge_;
  SummaryTable summaries_{context_};
  std::map<NodeId, Source> sources_;
  EntryTable<SourceKnowledge> knowledge_{ledger_};
  std::map<NodeId, MonotonicTime> contact_expiries_;
  LedgerScan expiry_scan_{context_.loop, ledger_, handle_knowledge_};
  Timer expiry_timer_{context_.loop, [this] { expire_contacts(); }};
};

}  // namespace obt
