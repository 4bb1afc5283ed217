#include "programs/planning/pull_deadlines.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

namespace obt {
namespace {

constexpr int kMaximumTargetCount = 64;  // Of one node. Each move of the search visits all of them.
constexpr double kMinimumAttainableFraction = 0.5;

}  // namespace

std::vector<PullDeadline> list_pull_deadlines(std::uint32_t node, std::vector<PendingPull> pulls,
                                              WallTime now) {
  // A stream is in order, so a pull goes as early as the most urgent one behind it.
  using Urgency = std::pair<std::int64_t, WallTime>;
  std::map<std::string, Urgency> stream_urgencies;
  std::multimap<Urgency, const PendingPull*> send_order;
  for (PendingPull& pull : pulls | std::views::reverse) {
    if (pull.deadline <= now) pull.deadline.reset();
    const Urgency own_urgency(-std::int64_t{pull.priority}, pull.deadline.value_or(WallTime::max()));
    Urgency& urgency = stream_urgencies.try_emplace(pull.stream, own_urgency).first->second;
    urgency = {std::min(urgency.first, own_urgency.first), std::min(urgency.second, own_urgency.second)};
    send_order.emplace_hint(send_order.lower_bound(urgency), urgency, &pull);
  }
  std::vector<PullDeadline> deadlines;
  double total_bytes = 0;
  for (const auto& [urgency, pull] : send_order) {
    total_bytes += pull->remaining_bytes;
    if (pull->deadline && total_bytes > 0)
      deadlines.push_back({node, pull->id, {*pull->deadline, total_bytes}});
  }
  std::ranges::stable_sort(deadlines, {}, [](const PullDeadline& deadline) { return deadline.target.time; });
  return deadlines;
}

UplinkCurve::UplinkCurve(const SchedulingProblem& problem, std::span<const Pass> passes, std::uint32_t node)
    : points_{{problem.period.start, 0}} {
  std::vector<Contact> rows;
  for (const Pass& pass : passes) {
    if (pass.node == node) rows.insert(rows.end(), pass.rows.begin(), pass.rows.end());
  }
  std::ranges::stable_sort(rows, {}, &Contact::start);
  for (const Contact& row : rows) {
    const auto [previous_time, previous_bytes] = points_.back();
    const WallTime start = std::max(row.start, previous_time);
    if (row.end <= start) continue;
    const double size_bytes = compute_capacity_bytes(row.uplink, row.end - start) *
                              problem.get_goodput_fraction() *
                              (1 - problem.stations[row.station].failure_probability);
    points_.insert(points_.end(), {{start, previous_bytes}, {row.end, previous_bytes + size_bytes}});
  }
}

double UplinkCurve::get_bytes(WallTime time) const {
  const auto next = std::ranges::upper_bound(points_, time, {}, &UplinkTarget::time);
  if (next == points_.begin()) return 0;
  if (next == points_.end()) return points_.back().payload_bytes;
  return std::lerp(next[-1].payload_bytes, next->payload_bytes,
                   to_seconds(time - next[-1].time) / to_seconds(next->time - next[-1].time));
}

std::optional<WallTime> UplinkCurve::find_time(double size_bytes) const {
  const auto next = std::ranges::lower_bound(points_, size_bytes, {}, &UplinkTarget::payload_bytes);
  if (next == points_.end()) return std::nullopt;
  if (next == points_.begin()) return next->time;
  const double fraction =
      (size_bytes - next[-1].payload_bytes) / (next->payload_bytes - next[-1].payload_bytes);
  return next[-1].time + from_seconds(fraction * to_seconds(next->time - next[-1].time));
}

void add_uplink_targets(SchedulingProblem& problem, std::span<const PullDeadline> deadlines,
                        const UplinkCurve& bound) {
  const TimeInterval& period = problem.period;
  for (const PullDeadline& deadline : deadlines) {
    UplinkTarget target = deadline.target;
    if (target.time > period.end) {  // This plan carries its share, and later plans the rest.
      target = {period.end, target.payload_bytes * to_seconds(period.get_duration()) /
                                to_seconds(target.time - period.start)};
    }
    if (bound.get_bytes(target.time) < kMinimumAttainableFraction * target.payload_bytes) continue;
    std::vector<UplinkTarget>& targets = problem.traffic[deadline.node].uplink_targets;
    if (!targets.empty() && target.payload_bytes <= targets.back().payload_bytes) continue;
    if (!targets.empty() && target.time - targets.back().time < period.get_duration() / kMaximumTargetCount) {
      targets.back().payload_bytes = target.payload_bytes;
    } else {
      targets.push_back(target);
    }
  }
}

}  // namespace obt
