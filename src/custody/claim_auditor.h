// Asks custodians what they hold. This resolves ranges in doubt, finds lost disks and fetches final states,
// so that no single lost message can stall a transfer.
#pragma once

#include "custody/ledger.h"
#include "messaging/message_router.h"

namespace obt {

class ClaimAuditor {
 public:
  ClaimAuditor(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger);

  // Asks the custodian about the entry, repeatedly until it replies.
  void request_audit(CustodyEntry& entry, NodeId custodian);
  void send_query(NodeId custodian, std::span<const TransferId> ids);
  // False for a query that preceded a long gap in this node's queries, such as a pause of its process.
  bool is_query_recent(std::uint64_t nonce) const;

 private:
  using QueryPlan = std::map<NodeId, std::vector<TransferId>>;

  bool can_reach_custodians() const;
  void schedule_due_audit(const CustodyEntry& entry);
  void audit_due_entries();
  void audit_idle_entries();
  // Adds the due audits and, given a stale_time, the custodians and the gateway that have not replied since.
  // Returns whether it added any.
  bool plan_queries(const CustodyEntry& entry, std::optional<MonotonicTime> stale_time,
                    QueryPlan& plan) const;
  void send_queries(const QueryPlan& plan);

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  std::uint64_t last_nonce_ = 0;
  std::uint64_t first_recent_nonce_ = 1;
  MonotonicTime last_query_time_;
  std::set<TransferId> due_ids_;
  TransferId cursor_;  // The last entry of the previous routine round.
  MonotonicTime contact_time_;
  MonotonicTime next_due_audit_time_;
  Timer due_timer_{context_.loop, [this] { audit_due_entries(); }};
  Timer routine_timer_{context_.loop, [this] { audit_idle_entries(); }};
};

}  // namespace obt
