// Answers the queries of gateways, including this one, from this gateway's catalog and data sets.
#pragma once

#include "archive/recovery/archive_monitor.h"
#include "archive/status/storage_monitor.h"
#include "roles/gateway/fleet/queries.h"
#include "roles/gateway/log_monitor.h"
#include "roles/gateway/pull/pull_source.h"
#include "roles/gateway/pull/waiting_pulls.h"
#include "roles/gateway/push/publication_driver.h"

namespace obt {

class FleetResponder {
 public:
  FleetResponder(const NodeContext& context, Ledger& ledger, Catalog& catalog, const SourceTracker& sources,
                 const StorageMonitor& storage, const ArchiveMonitor& archive_monitor,
                 std::shared_ptr<ObjectStore> store, const PublicationDriver& publication, PullSource& pulls,
                 LogMonitor& logs)
      : context_(context),
        ledger_(ledger),
        catalog_(catalog),
        sources_(sources),
        storage_(storage),
        archive_monitor_(archive_monitor),
        store_(std::move(store)),
        publication_(publication),
        pulls_(pulls),
        logs_(logs) {}

  void handle_follower_query(const FollowedNodeQuery& request,
                             const ReplyHandler<FollowedNodeQuery>& send_reply);
  void handle_lookup(const TransferLookup& lookup, const ReplyHandler<TransferLookup>& send_reply);
  void handle_page_query(const StatusPageQuery& request, const ReplyHandler<StatusPageQuery>& send_reply);
  void handle_overview_query(const OverviewQuery& request, const ReplyHandler<OverviewQuery>& send_reply);
  void handle_pending_query(const PendingPushQuery& request,
                            const ReplyHandler<PendingPushQuery>& send_reply);

  void add_command_fields(FoundTransfer& transfer) const;

 private:
  bool is_catching_up(const NodeAssignment& assignment) const;
  std::vector<TransferId> list_unlogged_ids(NodeId orbital_node) const;
  // Returns a warning if other gateways know more about the assigned nodes, and then reads their logs.
  std::string check_followed_nodes(const NodeAssignment& assignment);
  NodeNameFilter create_filter(const NodeAssignment& assignment, bool includes_unknown_names) const;
  std::vector<NamedDataSet> name_data_sets(const DataSetList& data_sets) const;

  const NodeContext& context_;
  Ledger& ledger_;
  Catalog& catalog_;
  const SourceTracker& sources_;
  const StorageMonitor& storage_;
  const ArchiveMonitor& archive_monitor_;
  const std::shared_ptr<ObjectStore> store_;
  const PublicationDriver& publication_;
  PullSource& pulls_;
  LogMonitor& logs_;
};

}  // namespace obt
