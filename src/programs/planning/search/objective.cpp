#include "programs/planning/search/objective.h"

#include <cmath>
#include <utility>

namespace obt {
namespace {

// 1% more uplink capacity for one node for one day is worth a hundredth of this, in minutes of wait.
constexpr double kDailyUplinkReward = 60.0;
constexpr double kUplinkOffsetFraction = 0.01;  // Of the capacity of all passes of the node.
// In minutes of wait, for each minute of uplink time that a target lacks. Few contacts save as much.
constexpr double kMissedTargetCost = 100;
// Leftovers are rounded and limited, so that a change seldom affects every later push.
constexpr float kCarryStepFraction = 0.02F;
constexpr float kMaximumCarryFraction = 2;
// At 1, advice minimizes the age of the newest safe checkpoint. At 0, it minimizes the wait alone.
constexpr double kSpacingWeight = 0.5;
constexpr double kMinimumSpacingFraction = 0.25;  // Of the push interval.
constexpr Seconds kTypicalGroupWait = 30 * 60;    // Only guides the choice of moves.
constexpr Seconds kGroupHistory = 2 * 3600;       // Before a slice, as the next is after it.
constexpr Seconds kGroupLookahead = 3600;
constexpr std::uint64_t kStepsPerGroupCell = 1;

double compute_booking_cost(const SearchPass& pass, Window window) {
  const int change_count =
      window == pass.committed_window ? 0 : int{!window.is_empty()} + int{!pass.committed_window.is_empty()};
  return pass.cost_per_second * window.get_duration() + pass.change_cost * change_count;
}

float compute_carried_bytes(const SearchPush& previous, const SearchPush& push) {
  const float step_bytes = kCarryStepFraction * push.size_bytes;
  if (previous.estimate.leftover_bytes < step_bytes) return 0;
  return std::min(std::floor(previous.estimate.leftover_bytes / step_bytes) * step_bytes,
                  kMaximumCarryFraction * std::max(previous.size_bytes, push.size_bytes));
}

}  // namespace

Objective::Objective(const SchedulingProblem& problem, const SearchOptions& options, const SearchModel& model,
                     const Allocation& allocation, std::span<const Seconds> push_times)
    : problem_(problem),
      options_(options),
      model_(model),
      allocation_(allocation),
      estimator_(model.end_time, options.capacity_margin),
      nodes_(problem.traffic.size()) {
  for (std::uint32_t node = 0; node < nodes_.size(); ++node) {
    add_pushes(node, push_times);
    add_uplink(node);
  }
  commit_changes();
}

Objective::Objective(const Objective& whole, const Allocation& allocation)
    : problem_(whole.problem_),
      options_(whole.options_),
      model_(whole.model_),
      allocation_(allocation),
      estimator_(model_.end_time, options_.capacity_margin),
      nodes_(whole.nodes_),
      pushes_(whole.pushes_) {}

void Objective::add_pushes(std::uint32_t node, std::span<const Seconds> push_times) {
  const Traffic& traffic = problem_.traffic[node];
  const auto limit_seconds = [this](Duration duration) {
    return static_cast<Seconds>(std::min<std::int64_t>(duration / 1s, model_.end_time));
  };
  NodeState& state = nodes_[node];
  state.first_push = pushes_.size();
  for (const ExpectedPush& push : traffic.pushes) {
    const bool is_advised = options_.advice_window > 0s && push.kind == PushKind::kCheckpoint;
    const Seconds time = push_times.empty() ? model_.to_offset(push.time) : push_times[pushes_.size()];
    pushes_.push_back({.node = node,
                       .time = time,
                       .nominal_time = model_.to_offset(push.time),
                       .spread = limit_seconds(is_advised ? push.advised_spread : push.spread),
                       .maximum_shift = is_advised ? limit_seconds(options_.advice_window) : 0,
                       .size_bytes = static_cast<float>(std::max(push.payload_bytes, 1.0)),
                       .estimate = {.last_time = time + kTypicalGroupWait}});
  }
  state.end_push = pushes_.size();
  state.push_interval_seconds = to_seconds(traffic.push_interval);
  if (model_.nodes[node].group == kNoGroup) update_estimates(state, state.first_push, model_.end_time);
}

void Objective::add_uplink(std::uint32_t node) {
  const Traffic& traffic = problem_.traffic[node];
  const SearchNode& capacity = model_.nodes[node];
  NodeState& state = nodes_[node];
  for (const UplinkTarget& target : traffic.uplink_targets) {
    state.targets.push_back(
        {model_.to_offset(target.time), (1 + options_.capacity_margin) * target.payload_bytes,
         kMissedTargetCost / std::min(60 * capacity.highest_uplink_bytes_per_second, target.payload_bytes)});
  }
  state.uplink_owner = capacity.group == kNoGroup ? node : problem_.groups[capacity.group].nodes.front();
  NodeState& owner = nodes_[state.uplink_owner];
  owner.uplink_reward += kDailyUplinkReward * options_.uplink_weight * problem_.period.count_days();
  owner.uplink_demand_bytes += traffic.pull_payload_bytes;
  owner.uplink_offset_bytes += 1 + kUplinkOffsetFraction * capacity.uplink_bytes;
  for (const Slot& slot : allocation_.get_node_timeline(node).get_slots()) {
    const SearchPass& pass = model_.passes[slot.pass_index];
    owner.uplink_bytes += double{pass.uplink_bytes_per_second} * slot.get_duration();
    evaluate_targets(pass, {}, slot);
  }
}

void Objective::add_groups() {
  const Window slice = allocation_.get_slice().window;
  const Window window =
      Window{slice.start - kGroupHistory, slice.end + kGroupLookahead}.intersect({0, model_.end_time});
  for (const CrosslinkGroup& group : problem_.groups) {
    double total_bytes = 1;
    double push_count = 0;
    for (const std::uint32_t node : group.nodes) {
      for (const ExpectedPush& push : problem_.traffic[node].pushes) total_bytes += push.payload_bytes;
      push_count += problem_.traffic[node].pushes.size();
    }
    GroupQueue& queue = groups_.emplace_back(
        window, GroupQueue::Parameters{static_cast<float>(total_bytes / std::max(push_count, 1.0)),
                                       static_cast<float>(compute_capacity_bytes(group.node_rate, 1s) *
                                                          problem_.get_goodput_fraction()),
                                       static_cast<float>(options_.capacity_margin)});
    for (const std::uint32_t node : group.nodes) {
      for (std::uint32_t index = nodes_[node].first_push; index < nodes_[node].end_push; ++index)
        queue.add_push(index, pushes_[index].time, pushes_[index].spread, pushes_[index].size_bytes, 1);
      for (const Slot& slot : allocation_.get_node_timeline(node).get_slots()) {
        queue.add_contact(slot.pass_index, slot.steps, slot.failure_probability, slot, 1);
        queue.commit_changes();
      }
    }
    queue.update_backlogs();
    queue.commit_changes();
  }
}

GroupQueue& Objective::edit_group(std::uint32_t group) {
  if (std::ranges::count(changed_groups_, group) == 0) changed_groups_.push_back(group);
  return groups_[group];
}

double Objective::evaluate_groups() {
  double increase = 0;
  for (const std::uint32_t group : changed_groups_) {
    increase += groups_[group].update_backlogs();
    group_step_count_ += groups_[group].count_changed_cells() * kStepsPerGroupCell;
  }
  return increase;
}

// Uplink figures span the period. Each slice assumes that the others make the same change, or all of them
// would fill the same deficit.
double Objective::evaluate_targets(const SearchPass& pass, Window before, Window after) {
  double increase = 0;
  for (TargetState& target : nodes_[pass.node].targets) {
    const auto count_seconds = [&](Window window) {
      return std::max(std::min(window.end, target.time) - std::max(window.start, 0), 0);
    };
    const double previous_bytes = replaced_targets_.emplace_back(&target, target.missing_bytes).second;
    const double slice_count =
        std::max(1.0, 1.0 * allocation_.get_slice().concurrent_count * target.time / model_.end_time);
    target.missing_bytes -=
        slice_count * pass.uplink_bytes_per_second * (count_seconds(after) - count_seconds(before));
    increase += target.cost_per_byte / slice_count *
                (std::max(target.missing_bytes, 0.0) - std::max(previous_bytes, 0.0));
  }
  return increase;
}

double Objective::evaluate_changes(std::span<const AssignmentChange> changes) {
  double increase = 0;
  for (const auto& [index, before, after] : changes) {
    const SearchPass& pass = model_.passes[index];
    increase += compute_booking_cost(pass, after) - compute_booking_cost(pass, before);
    increase += evaluate_targets(pass, before, after);
    if (const std::uint32_t group = model_.nodes[pass.node].group; group != kNoGroup) {
      for (const auto& [window, sign] : {std::pair(before, -1.0F), std::pair(after, 1.0F)})
        edit_group(group).add_contact(index, &model_.steps[pass.first_step], pass.failure_probability, window,
                                      sign);
    }
    const std::uint32_t node = nodes_[pass.node].uplink_owner;
    auto change = std::ranges::find(node_changes_, node, &NodeChange::node);
    if (change == node_changes_.end()) change = node_changes_.insert(change, {node, pass.window});
    change->window = {std::min(change->window.start, pass.window.start),
                      std::max(change->window.end, pass.window.end)};
    change->uplink_bytes += double{pass.uplink_bytes_per_second} *
                            (after.get_duration() - before.get_duration()) *
                            allocation_.get_slice().concurrent_count;
  }
  for (const NodeChange& change : node_changes_)
    increase += evaluate_uplink(change) + evaluate_waits(change.node, change.window);
  return increase + evaluate_groups();
}

double Objective::evaluate_uplink(const NodeChange& change) const {
  const NodeState& node = nodes_[change.node];
  const auto get_useful_bytes = [&](double size_bytes) {
    return node.uplink_offset_bytes + std::clamp(size_bytes, 0.0, node.uplink_demand_bytes);
  };
  return node.uplink_reward / allocation_.get_slice().concurrent_count *
         std::log(get_useful_bytes(node.uplink_bytes) /
                  get_useful_bytes(node.uplink_bytes + change.uplink_bytes));
}

double Objective::evaluate_waits(std::uint32_t node, Window changed_window) {
  if (model_.nodes[node].group != kNoGroup) return 0;
  const NodeState& state = nodes_[node];
  std::uint32_t index = state.first_push;
  while (index < state.end_push && pushes_[index].estimate.last_time <= changed_window.start) ++index;
  return update_estimates(state, index, changed_window.end);
}

double Objective::update_estimates(const NodeState& node, std::uint32_t first_push,
                                   Seconds last_changed_time) {
  double increase = 0;
  for (std::uint32_t index = first_push; index < node.end_push; ++index) {
    SearchPush& push = pushes_[index];
    const float carried_bytes =
        index == node.first_push ? 0 : compute_carried_bytes(pushes_[index - 1], push);
    if (push.time - push.spread > last_changed_time && carried_bytes == push.carried_bytes) break;
    replaced_pushes_.emplace_back(index, push);
    const Seconds next_push_time = index + 1 < node.end_push ? pushes_[index + 1].time : model_.end_time;
    increase -= push.estimate.cost;
    push.carried_bytes = carried_bytes;
    push.estimate =
        estimator_.estimate_wait(allocation_.get_node_timeline(push.node),
                                 {push.time, push.spread, push.size_bytes + carried_bytes, next_push_time});
    increase += push.estimate.cost;
  }
  return increase;
}

double Objective::evaluate_push_time(std::size_t push_index, Seconds time) {
  SearchPush& push = pushes_[push_index];
  if (std::abs(time - push.nominal_time) > push.maximum_shift || time < 0) return INFINITY;
  // The period cuts short the wait of a push near its end, which must not attract the push.
  if (time > std::max(push.nominal_time, model_.end_time - push.maximum_shift)) return INFINITY;
  const NodeState& node = nodes_[push.node];
  const double previous_spacing_cost = compute_spacing_cost(push_index);
  replaced_pushes_.emplace_back(push_index, push);
  const Seconds previous_time = std::exchange(push.time, time);
  if (const std::uint32_t group = model_.nodes[push.node].group; group != kNoGroup) {
    edit_group(group).add_push(push_index, previous_time, push.spread, push.size_bytes, -1);
    edit_group(group).add_push(push_index, time, push.spread, push.size_bytes, 1);
    push.estimate.last_time = time + kTypicalGroupWait;
    return compute_spacing_cost(push_index) - previous_spacing_cost + evaluate_groups();
  }
  const std::uint32_t first_push = push_index == node.first_push ? push_index : push_index - 1;
  return compute_spacing_cost(push_index) - previous_spacing_cost + update_estimates(node, first_push, time);
}

// Uneven intervals raise the mean age of the newest checkpoint by their variance over twice their mean.
double Objective::compute_spacing_cost(std::size_t push_index) const {
  const NodeState& node = nodes_[pushes_[push_index].node];
  const auto get_shift = [&](std::size_t index) {
    return index >= node.first_push && index < node.end_push
               ? pushes_[index].time - pushes_[index].nominal_time
               : 0;
  };
  double cost = 0;
  for (const std::size_t index : {push_index, push_index + 1}) {
    const double deviation = get_shift(index) - get_shift(index - 1);
    if (deviation < (kMinimumSpacingFraction - 1) * node.push_interval_seconds) return INFINITY;
    cost += kSpacingWeight * deviation * deviation / (2 * node.push_interval_seconds) / 60;
  }
  return cost;
}

void Objective::commit_changes() {
  for (const NodeChange& change : node_changes_) nodes_[change.node].uplink_bytes += change.uplink_bytes;
  for (const std::uint32_t group : changed_groups_) groups_[group].commit_changes();
  changed_groups_.clear();
  node_changes_.clear();
  replaced_pushes_.clear();
  replaced_targets_.clear();
}

void Objective::roll_back_changes() {
  for (const std::uint32_t group : changed_groups_) groups_[group].roll_back_changes();
  changed_groups_.clear();
  node_changes_.clear();
  for (; !replaced_pushes_.empty(); replaced_pushes_.pop_back())
    pushes_[replaced_pushes_.back().first] = replaced_pushes_.back().second;
  for (; !replaced_targets_.empty(); replaced_targets_.pop_back())
    replaced_targets_.back().first->missing_bytes = replaced_targets_.back().second;
}

}  // namespace obt
