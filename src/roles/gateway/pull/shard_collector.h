// Runs ShardCollection on the gateway with the lowest id, while that gateway knows all of the fleet's pulls.
#pragma once

#include "archive/shards/shard_collection.h"
#include "archive/status/catalog.h"
#include "custody/ledger/ledger.h"
#include "custody/messaging/peer_table.h"
#include "roles/gateway/pull/new_disk_record.h"
#include "roles/gateway/pull/payload_planner.h"
#include "roles/gateway/pull/pull_source.h"

namespace obt {

// The pending pulls that have no content yet, by object name. A pull of a missing object is not among them.
std::map<std::string, TransferId> list_unresolved_pulls(const Catalog& catalog);

class ShardCollector {
 public:
  // Returns what the node's streams wait for after a restore of the store.
  using ReportGate = std::function<std::optional<Reason>(NodeId orbital_node)>;

  ShardCollector(NodeContext& context, const PeerTable& peers, const Ledger& ledger, const Catalog& catalog,
                 SourceTracker& sources, const PullSource& pulls, const PayloadPlanner& payloads,
                 ObjectStore& store, std::function<bool()> is_catching_up, ReportGate find_report_wait);

  // Any thread may call the result, which covers every pull that was looked up before that call.
  ShardUsageReader create_usage_reader() const;

 private:
  void start_pass();
  bool awaits_reports() const;
  void update_problem(NodeId silent_node, const std::optional<Error>& error);
  ShardUsage list_ledger_usage() const;

  NodeContext& context_;
  const PeerTable& peers_;
  const Ledger& ledger_;
  const Catalog& catalog_;
  const PullSource& pulls_;
  const PayloadPlanner& payloads_;
  ObjectStore& store_;
  const std::function<bool()> is_catching_up_;
  const ReportGate find_report_wait_;
  NewDiskRecord new_disk_;
  // A worker thread owns the next two members during a pass.
  ShardCollection collection_;
  std::set<std::string> recovered_gateways_;  // The argument of the last recover_interrupted_work().
  Timer timer_{context_.loop, [this] { start_pass(); }};
};

}  // namespace obt
