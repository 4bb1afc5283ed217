// What a gateway has heard from each orbital node: its statuses, and which transfers it still knows.
#pragma once

#include "transfer/messages.h"
#include "transfer/node_role.h"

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
  explicit SourceTracker(const RoleServices& services);

  const SourceKnowledge& get_knowledge(const TransferId& id) const;
  // Whether the node's current process has said anything of the transfer.
  bool is_confirmed(const CustodyEntry& entry) const;
  bool is_submitted_since_boot(const TransferId& id) const;
  const BootReport* find_boot_report(NodeId orbital_node) const;  // The latest, or null.
  const BootId& get_boot_id(NodeId orbital_node) const { return boot_ids_.at(orbital_node); }
  bool is_in_contact(NodeId orbital_node) const { return contact_expiries_.contains(orbital_node); }
  const std::map<NodeId, NodeSummary>& get_summaries() const { return summaries_; }

  ObserverList<NodeId> report_observers;  // An orbital node is in contact.

 private:
  void handle_boot_report(const MessageOrigin& origin, const BootReport& report);
  void handle_report(const MessageOrigin& origin, const NodeReport& report);
  void handle_signal(NodeId node, const CustodySignal& signal);
  bool needs_audit(const CustodyEntry& entry) const;
  void expire_contacts();
  void audit_unconfirmed_entries(NodeId orbital_node);

  CustodyAgent& agent_;
  PassLog& passes_;
  std::map<NodeId, NodeSummary> summaries_;
  std::map<NodeId, BootId> boot_ids_;
  std::map<NodeId, BootReport> boot_reports_;
  std::unordered_map<TransferId, SourceKnowledge> knowledge_;
  std::map<NodeId, MonotonicTime> contact_expiries_;
  Timer expiry_timer_{agent_.context.loop, [this] { expire_contacts(); }};
};

}  // namespace obt
