// Asks custodians what they hold. This resolves ranges in doubt, finds lost disks and fetches final states,
// so that no single lost message can stall a transfer.
#pragma once

#include "custody/ledger/claim_tracker.h"

namespace obt {

class ClaimAuditor {
 public:
  // Audits of one custodian pause while this many await its reply, so they cannot flood a link.
  static constexpr std::size_t kMaximumUnansweredCount = 2048;

  ClaimAuditor(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
               ClaimTracker& claims);

  // Asks the custodian about the entry, repeatedly until it replies.
  void request_audit(CustodyEntry& entry, NodeId custodian);
  void send_query(NodeId custodian,
                  std::span<const TransferId> ids);  // Asks once, also about ids without an entry.
  // False for a query that preceded a long gap in this node's queries, such as a pause of its process.
  bool is_query_recent(std::uint64_t nonce) const;

 private:
  struct AuditQueue {
    std::set<TransferId> ids;
    std::size_t unanswered_count = 0;
    MonotonicTime last_send_time;
    int timeout_count = 0;  // Since the last reply.
  };

  bool can_reach_custodians() const;
  void handle_contact_open(NodeId peer);
  void handle_reply(NodeId custodian, const CustodySignal& signal);
  void schedule_due_audits();
  void audit_due_entries();
  void audit_idle_entries();
  void queue_oldest_entries();
  void queue_unsent_pushes();
  MonotonicTime queue_rotating_entries();  // Returns the latest activity among the entries that it examined.
  bool is_idle(const CustodyEntry& entry) const;
  bool is_unsent_push(const CustodyEntry& entry) const;
  // Queues the due audits and, given a stale_time, those of the custodians and the gateway that have not
  // replied since. Returns whether it queued any.
  bool queue_audits(const CustodyEntry& entry, std::optional<MonotonicTime> stale_time);
  std::vector<NodeId> list_other_custodians(NodeId gateway, std::span<const TransferId> ids) const;
  void send_queued_audits(NodeId custodian, AuditQueue& queue);

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  std::uint64_t last_nonce_ = 0;
  std::uint64_t first_recent_nonce_ = 1;
  MonotonicTime last_query_time_;
  std::set<TransferId> due_ids_;
  std::map<NodeId, AuditQueue> queues_;
  TransferId cursor_;               // The last entry of the previous routine round.
  std::size_t released_count_ = 0;  // In the replies since that round.
  TransferId unsent_cursor_;        // The last entry that queue_unsent_pushes() has examined.
  MonotonicTime contact_time_;
  std::optional<MonotonicTime> uplink_data_time_;
  MonotonicTime next_due_audit_time_;
  Timer due_timer_{context_.loop, [this] { audit_due_entries(); }};
  Timer routine_timer_{context_.loop, [this] { audit_idle_entries(); }};
};

}  // namespace obt
