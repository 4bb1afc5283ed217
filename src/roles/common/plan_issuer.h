// Gives each loaded plan a version above all earlier ones, without a clock. It learns the earlier versions
// from the object store, which holds the newest plan, and from the other nodes, so either may have
// been lost.
#pragma once

#include "archive/object_store/object_store.h"
#include "base/core/retried_job.h"
#include "roles/common/plan_distributor.h"

namespace obt {

class PlanIssuer {
 public:
  // Receives the version once the plan is durable, or nullopt if neither the store nor a station is
  // reachable.
  using LoadCallback = std::function<void(std::optional<std::uint64_t>)>;

  PlanIssuer(NodeContext& context, PeerTable& peers, const PlanKeeper& keeper, PlanDistributor& distributor,
             std::shared_ptr<ObjectStore> store);

  // A plan without loaded crosslinks keeps those of the previous one.
  void load_plan(const SharedPlan& plan, const LoadCallback& callback);
  void handle_reported_version(NodeId peer, std::uint64_t version);
  void synchronize_with_store() { synchronization_job_.schedule_attempt(); }

  void update_problems();  // Call it when the plan or the cluster has changed.

 private:
  std::uint64_t get_version() const { return context_.plan->get_version(); }
  bool has_station_status() const;
  JobAttempt prepare_synchronization();
  void handle_missing_plan();

  NodeContext& context_;
  PeerTable& peers_;
  const PlanKeeper& keeper_;
  PlanDistributor& distributor_;
  std::shared_ptr<ObjectStore> store_;
  std::set<NodeId> reporting_peers_;  // Those that have reported a version to this process.
  std::uint64_t highest_reported_version_ = 0;
  std::optional<std::uint64_t> loaded_version_;  // Of the last load in this process.
  // A peer that had not reported before that load has a higher version, so its plan may be the older one.
  bool has_conflicting_report_ = false;
  RetriedJob synchronization_job_;
  Timer synchronization_timer_{context_.loop, [this] { synchronize_with_store(); }};
};

}  // namespace obt
