// What `obt plan schedule` reports about the deadlines of pending pulls.
#pragma once

#include "api/json.h"
#include "programs/planning/pull_deadlines.h"
#include "programs/planning/search/contact_scheduler.h"

namespace obt {

struct DeadlineReport {
  Json deadlines = Json::array();
  Json cost;  // Null unless the deadlines have changed the search.
  std::string summary;
  std::vector<std::string> warnings;
};

// `deadlines` are those of one node, and not empty. unlimited_plan is from book_without_limits().
void report_pull_deadlines(const SchedulingProblem& problem, const std::string& node_name,
                           std::span<const PullDeadline> deadlines, std::span<const Pass> plan,
                           std::span<const Pass> unlimited_plan, DeadlineReport& report);

// Compares the nodes without uplink targets in `schedule` and in `baseline`, which ignores the targets.
void report_deadline_cost(const SchedulingProblem& problem, const ContactSchedule& schedule,
                          const ContactSchedule& baseline, DeadlineReport& report);

}  // namespace obt
