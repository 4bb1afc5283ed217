// Follows each orbital node's events, and logs again the outcomes that the archive has lost. A node keeps a
// push until it has heard its outcome, so no restored store leaves a stream without a way to continue.
#pragma once

#include "archive/catalog_indexer.h"
#include "archive/log_recovery.h"

namespace obt {

class OutcomeReconciler {
 public:
  OutcomeReconciler(NodeContext& context, MessageRouter& router, ArchiveMonitor& monitor,
                    const LogRecovery& recovery, CatalogIndexer& indexer, Catalog& catalog,
                    std::shared_ptr<ObjectStore> store, Publisher& publisher);

  void handle_report(NodeId orbital_node);  // The node is in contact.

 private:
  // The log of this generation has the node's outcomes up to the cursor.
  struct Progress {
    std::uint64_t generation = 0;
    std::uint64_t cursor = 0;

    bool operator==(const Progress&) const = default;
    OBT_FIELDS(generation, cursor)
  };
  struct NodeState {
    Progress progress;
    std::optional<std::uint32_t> nonce;
    MonotonicTime next_query_time;
    bool is_comparing = false;
  };
  struct Comparison {
    std::set<TransferId> unknown_ids;
    std::vector<PublicationOutcome> restatements;
    FileNotice notice;
  };

  void send_query(NodeId node, bool are_statuses_requested);
  void handle_list(const MessageOrigin& origin, const OutcomeList& received_list);
  void start_comparison(NodeId node, const OutcomeList& list);
  Comparison compare_with_catalog(const std::string& node_name, const OutcomeList& list) const;
  FileNotice compare_missing_files(const std::string& node_name, const OutcomeList& list) const;
  void handle_comparison(NodeId node, const OutcomeList& list, const Comparison& comparison);
  void advance_cursor(NodeId node, const OutcomeList& list, const FileNotice& notice);

  NodeContext& context_;
  MessageRouter& router_;
  ArchiveMonitor& monitor_;
  const LogRecovery& recovery_;
  CatalogIndexer& indexer_;
  Catalog& catalog_;
  const PublishedFiles files_;
  Publisher& publisher_;
  std::map<NodeId, NodeState> nodes_;
};

}  // namespace obt
