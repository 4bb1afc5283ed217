#include "programs/planning/pull_deadlines.h"

#include <gmock/gmock.h>

#include "programs/planning/search/contact_scheduler.h"

namespace obt {
namespace {

constexpr WallTime kPeriodStart(500'000h);

// Two nodes pass over one antenna together, for 10 minutes of every hour.
SchedulingProblem create_contested_problem() {
  SchedulingProblem problem{{kPeriodStart, kPeriodStart + 12h}, {{.name = "a"}}};
  for (WallTime start = kPeriodStart; start < problem.period.end; start += 1h) {
    for (NodeId node = 0; node < 2; ++node) {
      const Contact row{node, 0, start, start + 10min, BitRate::from_mbps(800), BitRate::from_mbps(20)};
      problem.passes.push_back({node, 0, row.start, row.end, {row}});
    }
  }
  problem.traffic.assign(2,
                         compute_traffic({.push_bytes = 20e9, .pull_bytes_per_day = 1e11}, problem.period));
  return problem;
}

UplinkCurve schedule_first_uplink(const SchedulingProblem& problem) {
  return {problem,
          list_reserved_passes(problem.passes, schedule_contacts(problem, {.effort = 0.1}).reservations), 0};
}

TEST(PullDeadlinesTest, TargetIncludesThePullsThatGoFirst) {
  const std::vector<PullDeadline> deadlines =
      list_pull_deadlines(0,
                          {{"no deadline", "a", 1},
                           {"predecessor", "b", 10},
                           {"later", "c", 100, 0, kPeriodStart + 2h},
                           {"earlier", "b", 1000, 0, kPeriodStart + 1h},
                           {"urgent", "d", 10'000, 1},
                           {"late", "e", 100'000, 0, kPeriodStart - 1h}},
                          kPeriodStart);
  ASSERT_EQ(deadlines.size(), 2);
  EXPECT_EQ(deadlines[0].pull_id, "earlier");
  EXPECT_EQ(deadlines[0].target.payload_bytes, 11'010);
  EXPECT_EQ(deadlines[1].target.payload_bytes, 11'110);
}

TEST(PullDeadlinesTest, SchedulerMeetsADeadlineThatAFairShareMisses) {
  SchedulingProblem problem = create_contested_problem();
  const PullDeadline deadline{0, "restore", {kPeriodStart + 4h, 4.5e9}};
  EXPECT_LT(schedule_first_uplink(problem).get_bytes(deadline.target.time), 4.5e9);
  add_uplink_targets(problem, {&deadline, 1}, UplinkCurve(problem, problem.passes, 0));
  EXPECT_LE(schedule_first_uplink(problem).find_time(4.5e9).value(), deadline.target.time);
}

TEST(PullDeadlinesTest, UnattainableDeadlineGetsNoTargetAndADistantOneItsShare) {
  SchedulingProblem problem = create_contested_problem();
  const std::vector<PullDeadline> deadlines{{0, "unattainable", {kPeriodStart + 1h, 5e9}},
                                            {0, "distant", {kPeriodStart + 48h, 8e9}}};
  add_uplink_targets(problem, deadlines, UplinkCurve(problem, problem.passes, 0));
  EXPECT_THAT(problem.traffic[0].uplink_targets,
              testing::ElementsAre(testing::FieldsAre(problem.period.end, 2e9)));
}

}  // namespace
}  // namespace obt
