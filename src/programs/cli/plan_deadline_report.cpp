#include "programs/cli/plan_deadline_report.h"

#include <algorithm>
#include <cmath>

#include "programs/cli/text_format.h"
#include "programs/planning/plan_prediction.h"

namespace obt {
namespace {

bool has_uplink_targets(const Traffic& traffic) { return !traffic.uplink_targets.empty(); }

// Requires a node without uplink targets.
Prediction predict_other_nodes(const SchedulingProblem& problem, ContactSchedule schedule) {
  std::erase_if(schedule.reservations, [&](const Reservation& reservation) {
    return has_uplink_targets(problem.traffic[problem.passes[reservation.pass_index].node]);
  });
  for (std::size_t node = 0; node < problem.traffic.size(); ++node) {
    if (has_uplink_targets(problem.traffic[node])) schedule.traffic[node] = {};
  }
  Prediction prediction = predict_plan(problem, schedule.traffic, schedule.reservations);
  const double node_count = problem.traffic.size();
  prediction.mean_daily_uplink_bytes *=
      node_count / (node_count - std::ranges::count_if(problem.traffic, has_uplink_targets));
  return prediction;
}

std::string format_arrival(const std::optional<WallTime>& time) {
  return time ? "at " + format_time(std::chrono::ceil<std::chrono::seconds>(*time))
              : "after the end of the plan";
}

}  // namespace

void report_pull_deadlines(const SchedulingProblem& problem, const std::string& node_name,
                           std::span<const PullDeadline> deadlines, std::span<const Pass> plan,
                           std::span<const Pass> unlimited_plan, DeadlineReport& report) {
  const UplinkCurve curve(problem, plan, deadlines.front().node);
  const UplinkCurve bound(problem, unlimited_plan, deadlines.front().node);
  std::vector<const PullDeadline*> missed_deadlines;
  for (const PullDeadline& deadline : deadlines) {
    const auto& [time, required_bytes] = deadline.target;
    // Later plans are assumed to carry as much as this one.
    const double scale =
        std::max(1.0, to_seconds(time - problem.period.start) / to_seconds(problem.period.get_duration()));
    const bool is_met = scale * curve.get_bytes(time) >= required_bytes;
    if (!is_met) missed_deadlines.push_back(&deadline);
    const std::optional<WallTime> eta = curve.find_time(required_bytes);
    report.deadlines.push_back({{"id", deadline.pull_id},
                                {"node", node_name},
                                {"deadline", format_time(time)},
                                {"required_bytes", std::llround(required_bytes)},
                                {"eta", eta ? Json(format_time(*eta)) : Json()},
                                {"is_met", is_met}});
  }
  if (missed_deadlines.empty()) {
    const PullDeadline& last = deadlines.back();
    report.summary +=
        fmt::format("{} meets the deadlines of its pulls. The last, {}, arrives {}.\n", node_name,
                    last.pull_id, format_arrival(curve.find_time(last.target.payload_bytes)));
    return;
  }
  const auto& [time, required_bytes] = missed_deadlines.front()->target;
  report.warnings.push_back(fmt::format(
      "{} misses {} of its {} pull deadlines: pull {} needs {} by {}, and this plan carries {}; it arrives "
      "{}, "
      "and with unlimited antennas {}",
      node_name, missed_deadlines.size(), deadlines.size(), missed_deadlines.front()->pull_id,
      format_bytes(required_bytes), format_time(time), format_bytes(curve.get_bytes(time)),
      format_arrival(curve.find_time(required_bytes)), format_arrival(bound.find_time(required_bytes))));
}

void report_deadline_cost(const SchedulingProblem& problem, const ContactSchedule& schedule,
                          const ContactSchedule& baseline, DeadlineReport& report) {
  if (std::ranges::all_of(problem.traffic, has_uplink_targets)) return;
  const Prediction actual = predict_other_nodes(problem, schedule);
  const Prediction reference = predict_other_nodes(problem, baseline);
  for (const auto& [name, prediction] :
       {std::pair("with_deadlines", actual), std::pair("without_deadlines", reference)}) {
    report.cost[name] = {
        {"mean_wait_s", prediction.mean_wait ? Json(to_seconds(*prediction.mean_wait)) : Json()},
        {"mean_uplink_bytes_per_day", std::llround(prediction.mean_daily_uplink_bytes)}};
  }
  report.summary += fmt::format("The deadlines leave the other nodes {} of uplink a day instead of {}",
                                format_bytes(actual.mean_daily_uplink_bytes),
                                format_bytes(reference.mean_daily_uplink_bytes));
  if (actual.mean_wait && reference.mean_wait) {
    report.summary += fmt::format(", and a mean wait of {} instead of {}", format_duration(*actual.mean_wait),
                                  format_duration(*reference.mean_wait));
  }
  report.summary += ".\n";
}

}  // namespace obt
