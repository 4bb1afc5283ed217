// Holds this node's part of the newest plan: on disk, in context.plan, and in the form that the link uses.
#pragma once

#include "base/core/observer_list.h"
#include "custody/messaging/node_context.h"
#include "format/plan/plan_file.h"

namespace obt {

struct PreparedPlan {
  SharedPlan plan;
  Bytes encoded_plan;
};

class PlanKeeper {
 public:
  // context.plan has the cluster's plan files, unless `errors` says otherwise. A stored plan replaces it.
  PlanKeeper(NodeContext& context, const PlanFileErrors& errors);

  std::uint64_t get_version() const { return context_.plan->get_version(); }
  // Adds the crosslinks of the cluster's file to a plan without loaded ones. Call it on a worker thread.
  PreparedPlan prepare_plan(ContactPlan plan) const;
  void replace_plan(const PreparedPlan& prepared);
  // This node's own contacts, and an orbital node's relay plan. Of a long plan it has only the next rows, so
  // the loop can index it.
  const SharedPlan& get_local_plan() const { return local_plan_; }

  ObserverList<> change_observers;  // Of context.plan or the local plan.

 private:
  void update_local_plan();

  NodeContext& context_;
  std::vector<Crosslink> file_crosslinks_;
  SharedPlan local_plan_;
  Timer trim_timer_{context_.loop, [this] { context_.loop.release_freed_memory(); }};
  Timer local_plan_timer_{context_.loop, [this] { update_local_plan(); }};
};

}  // namespace obt
