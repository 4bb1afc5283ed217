// Follows each orbital node's events, and logs again the outcomes that the archive has lost. A node keeps a
// push until it has heard its outcome, so its report is all that a closed log needs to reopen.
#pragma once

#include "archive/recovery/log_recovery.h"
#include "archive/recovery/messages.h"
#include "custody/messaging/message_router.h"

namespace obt {

class OutcomeReconciler {
 public:
  OutcomeReconciler(NodeContext& context, MessageRouter& router, ArchiveMonitor& monitor,
                    const LogRecovery& recovery, CatalogIndexer& indexer, Catalog& catalog,
                    std::shared_ptr<ObjectStore> store, Publisher& publisher,
                    std::function<bool(NodeId orbital_node)> is_survey_blocked);

  void handle_new_epoch();
  void handle_ownership_change();
  void handle_report(NodeId orbital_node);  // The node is in contact, and its running chain is linked.
  std::optional<Reason> find_wait_reason(NodeId orbital_node) const;  // Set while the node's log is closed.

 private:
  // The log of this epoch has the node's outcomes up to the cursor.
  struct Progress {
    std::uint64_t cursor = 0;
    std::uint64_t epoch = 0;

    OBT_FIELDS(kRetiredField<std::uint64_t>, cursor, epoch)
  };
  struct NodeState {
    Progress progress;
    std::optional<std::uint32_t> nonce;
    std::optional<TransferId> page_end_id;  // Of the next page of its files that are not visible.
    MonotonicTime next_query_time;
    bool is_comparing = false;
    bool has_deleted_files = false;
    std::uint64_t deletion_count = 0;  // The catalog's, at the last query.
  };
  struct Comparison {
    NodeId node = kNoNode;
    std::string node_name;
    OutcomeList list;
    CatalogQuery page_query;
    // The results.
    std::set<TransferId> unknown_ids;
    std::vector<PublicationOutcome> restatements;
    FileNotice notice;
    bool has_deleted_files = false;
  };

  void send_query(NodeId node, bool are_statuses_requested);
  void handle_list(const MessageOrigin& origin, const OutcomeList& received_list);
  void start_comparison(NodeId node, const OutcomeList& list);
  // These run on a worker thread.
  void find_lost_outcomes(Comparison& comparison) const;
  void assign_former_names(const Comparison& comparison, std::span<TransferStatus> lost_statuses,
                           std::map<TransferId, std::string>& former_names) const;
  void compose_notice(Comparison& comparison) const;
  void compare_deletions(Comparison& comparison) const;

  void handle_comparison(const std::shared_ptr<Comparison>& comparison);
  void advance_cursor(const Comparison& comparison);
  void report_closed_logs();

  NodeContext& context_;
  MessageRouter& router_;
  ArchiveMonitor& monitor_;
  const LogRecovery& recovery_;
  CatalogIndexer& indexer_;
  Catalog& catalog_;
  const std::shared_ptr<ObjectStore> store_;
  const PublishedFiles files_{catalog_, store_};
  Publisher& publisher_;
  const std::function<bool(NodeId)> is_survey_blocked_;
  std::map<NodeId, NodeState> nodes_;
  Timer problem_timer_{context_.loop, [this] { report_closed_logs(); }};
};

}  // namespace obt
