// Runs ShardCollection on the gateway with the lowest id, while every gateway reports the needs of its pulls.
#pragma once

#include "archive/shards/shard_collection.h"
#include "roles/gateway/pull/pull_usage.h"

namespace obt {

class ShardCollector {
 public:
  // Returns what the node's streams wait for after a restore of the store.
  using ReportGate = std::function<std::optional<Reason>(NodeId orbital_node)>;

  ShardCollector(NodeContext& context, const PeerTable& peers, const PullSource& pulls,
                 PullUsageSurvey& survey, ObjectStore& store, std::function<bool()> is_catching_up,
                 ReportGate find_report_wait);

 private:
  // The steps of a pass, in order.
  void start_pass();
  void request_usage();
  void collect_shards(const PullUsage& usage);
  void skip_pass(NodeId silent_gateway, const std::optional<Error>& error);
  void finish_pass(NodeId silent_node, const std::optional<Error>& error);

  std::vector<NodeId> list_active_gateways() const;  // By ascending id.
  bool awaits_reports() const;

  NodeContext& context_;
  const PeerTable& peers_;
  const PullSource& pulls_;
  PullUsageSurvey& survey_;
  ObjectStore& store_;
  const std::function<bool()> is_catching_up_;
  const ReportGate find_report_wait_;
  MonotonicTime pass_start_time_;
  // A worker thread owns the next two members during each step.
  ShardCollection collection_;
  std::set<std::string> recovered_gateways_;  // The argument of the last recover_interrupted_work().
  Timer timer_{context_.loop, [this] { start_pass(); }};
};

}  // namespace obt
