#include "programs/planning/search/objective.h"

#include <cmath>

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
                     const Allocation& allocation)
    : model_(model),
      allocation_(allocation),
      estimator_(model.end_time, options.capacity_margin),
      uplink_reward_(kDailyUplinkReward * options.uplink_weight * problem.period.count_days()) {
  for (const Traffic& traffic : problem.traffic) add_node(traffic, options.advice_window);
  for (std::uint32_t node = 0; node < nodes_.size(); ++node)
    add_targets(node, problem.traffic[node], options.capacity_margin);
  commit_changes();
}

void Objective::add_node(const Traffic& traffic, Duration advice_window) {
  const auto index = static_cast<std::uint32_t>(nodes_.size());
  const auto limit_seconds = [this](Duration duration) {
    return static_cast<Seconds>(std::min<std::int64_t>(duration / 1s, model_.end_time));
  };
  NodeState& node = nodes_.emplace_back();
  node.first_push = pushes_.size();
  for (const ExpectedPush& push : traffic.pushes) {
    const bool is_advised = advice_window > 0s && push.kind == PushKind::kCheckpoint;
    pushes_.push_back({.node = index,
                       .time = model_.to_offset(push.time),
                       .nominal_time = model_.to_offset(push.time),
                       .spread = limit_seconds(is_advised ? push.advised_spread : push.spread),
                       .maximum_shift = is_advised ? limit_seconds(advice_window) : 0,
                       .size_bytes = static_cast<float>(std::max(push.payload_bytes, 1.0))});
  }
  node.end_push = pushes_.size();
  node.push_interval_seconds = to_seconds(traffic.push_interval);
  node.uplink_demand_bytes = traffic.pull_payload_bytes;
  node.uplink_offset_bytes = 1;
  for (const PassIndex pass_index : model_.passes_by_node[index]) {
    const SearchPass& pass = model_.passes[pass_index];
    node.uplink_bytes +=
        double{pass.uplink_bytes_per_second} * allocation_.get_assignment(pass_index).get_duration();
    node.uplink_offset_bytes +=
        kUplinkOffsetFraction * pass.uplink_bytes_per_second * pass.window.get_duration();
  }
  update_estimates(node, node.first_push, model_.end_time);
}

void Objective::add_targets(std::uint32_t node, const Traffic& traffic, double capacity_margin) {
  double bytes_per_second = 1;
  for (const PassIndex index : model_.passes_by_node[node])
    bytes_per_second = std::max<double>(bytes_per_second, model_.passes[index].uplink_bytes_per_second);
  for (const UplinkTarget& target : traffic.uplink_targets) {
    nodes_[node].targets.push_back(
        {model_.to_offset(target.time), (1 + capacity_margin) * target.payload_bytes,
         kMissedTargetCost / std::min(60 * bytes_per_second, target.payload_bytes)});
  }
  for (const PassIndex index : model_.passes_by_node[node])
    evaluate_targets(model_.passes[index], {}, allocation_.get_assignment(index));
}

double Objective::evaluate_targets(const SearchPass& pass, Window before, Window after) {
  double increase = 0;
  for (TargetState& target : nodes_[pass.node].targets) {
    const auto count_seconds = [&](Window window) {
      return std::max(std::min(window.end, target.time) - std::max(window.start, 0), 0);
    };
    const double previous_bytes = replaced_targets_.emplace_back(&target, target.missing_bytes).second;
    target.missing_bytes -=
        double{pass.uplink_bytes_per_second} * (count_seconds(after) - count_seconds(before));
    increase += target.cost_per_byte * (std::max(target.missing_bytes, 0.0) - std::max(previous_bytes, 0.0));
  }
  return increase;
}

double Objective::evaluate_changes(std::span<const AssignmentChange> changes) {
  double increase = 0;
  for (const auto& [index, before, after] : changes) {
    const SearchPass& pass = model_.passes[index];
    increase += compute_booking_cost(pass, after) - compute_booking_cost(pass, before);
    increase += evaluate_targets(pass, before, after);
    auto change = std::ranges::find(node_changes_, pass.node, &NodeChange::node);
    if (change == node_changes_.end()) change = node_changes_.insert(change, {pass.node, pass.window});
    change->window = {std::min(change->window.start, pass.window.start),
                      std::max(change->window.end, pass.window.end)};
    change->uplink_bytes +=
        double{pass.uplink_bytes_per_second} * (after.get_duration() - before.get_duration());
  }
  for (const NodeChange& change : node_changes_)
    increase += evaluate_uplink(change) + evaluate_waits(change.node, change.window);
  return increase;
}

double Objective::evaluate_uplink(const NodeChange& change) const {
  const NodeState& node = nodes_[change.node];
  const auto get_useful_bytes = [&](double size_bytes) {
    return node.uplink_offset_bytes + std::min(size_bytes, node.uplink_demand_bytes);
  };
  return uplink_reward_ * std::log(get_useful_bytes(node.uplink_bytes) /
                                   get_useful_bytes(node.uplink_bytes + change.uplink_bytes));
}

double Objective::evaluate_waits(std::uint32_t node, Window changed_window) {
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
  push.time = time;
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
  node_changes_.clear();
  replaced_pushes_.clear();
  replaced_targets_.clear();
}

void Objective::roll_back_changes() {
  node_changes_.clear();
  for (; !replaced_pushes_.empty(); replaced_pushes_.pop_back())
    pushes_[replaced_pushes_.back().first] = replaced_pushes_.back().second;
  for (; !replaced_targets_.empty(); replaced_targets_.pop_back())
    replaced_targets_.back().first->missing_bytes = replaced_targets_.back().second;
}

}  // namespace obt
