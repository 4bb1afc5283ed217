// The cost of an allocation, updated incrementally: the expected waits, missed uplink targets, antenna time
// and changed bookings, less a reward for uplink capacity. The reward is logarithmic, which shares the
// uplinks fairly.
#pragma once

#include "programs/planning/search/allocation.h"
#include "programs/planning/search/group_queue.h"
#include "programs/planning/search/wait_estimator.h"

namespace obt {

struct SearchPush {
  std::uint32_t node = 0;
  Seconds time = 0;
  Seconds nominal_time = 0;
  Seconds spread = 0;
  Seconds maximum_shift = 0;  // From the nominal time, if the job follows advice.
  float size_bytes = 0;
  float carried_bytes = 0;  // Left by the previous push.
  WaitEstimate estimate;
};

class Objective {
 public:
  // push_times has an entry for each of get_pushes(), or is empty for the problem's times.
  Objective(const SchedulingProblem& problem, const SearchOptions& options, const SearchModel& model,
            const Allocation& allocation, std::span<const Seconds> push_times = {});
  // For an allocation that is a slice of that of `whole`.
  Objective(const Objective& whole, const Allocation& allocation);

  void add_groups();  // Call it before the first evaluation. It is costly, and slices do not copy its result.

  std::span<const SearchPush> get_pushes() const { return pushes_; }  // By node, then by time.
  std::uint64_t get_step_count() const { return estimator_.get_step_count() + group_step_count_; }

  // Each returns the increase in cost. Commit or roll back before the next call.
  double evaluate_changes(std::span<const AssignmentChange> changes);
  double evaluate_push_time(std::size_t push_index, Seconds time);  // Infinity if that time is not allowed.
  void commit_changes();
  void roll_back_changes();

 private:
  struct TargetState {
    Seconds time = 0;
    double missing_bytes = 0;  // Negative if the contacts before `time` carry more than the target.
    double cost_per_byte = 0;
  };
  struct NodeState {
    std::uint32_t first_push = 0;
    std::uint32_t end_push = 0;
    double push_interval_seconds = 0;
    std::uint32_t uplink_owner = 0;  // The first node of a group has the uplink figures of all its nodes.
    double uplink_reward = 0;
    double uplink_bytes = 0;
    double uplink_demand_bytes = 0;
    double uplink_offset_bytes = 0;  // Keeps the logarithm finite.
    std::vector<TargetState> targets;
  };
  struct NodeChange {
    std::uint32_t node = 0;
    Window window;
    double uplink_bytes = 0;
  };

  void add_pushes(std::uint32_t node, std::span<const Seconds> push_times);
  GroupQueue& edit_group(std::uint32_t group);
  double evaluate_groups();
  void add_uplink(std::uint32_t node);
  double evaluate_targets(const SearchPass& pass, Window before, Window after);
  double evaluate_uplink(const NodeChange& change) const;
  double evaluate_waits(std::uint32_t node, Window changed_window);
  double update_estimates(const NodeState& node, std::uint32_t first_push, Seconds last_changed_time);
  double compute_spacing_cost(std::size_t push_index) const;

  const SchedulingProblem& problem_;
  const SearchOptions& options_;
  const SearchModel& model_;
  const Allocation& allocation_;
  WaitEstimator estimator_;
  std::vector<NodeState> nodes_;
  std::vector<SearchPush> pushes_;
  std::vector<GroupQueue> groups_;
  std::uint64_t group_step_count_ = 0;
  std::vector<std::uint32_t> changed_groups_;
  std::vector<NodeChange> node_changes_;  // By uplink_owner.
  std::vector<std::pair<std::size_t, SearchPush>> replaced_pushes_;
  std::vector<std::pair<TargetState*, double>> replaced_targets_;  // With their previous missing_bytes.
};

}  // namespace obt
