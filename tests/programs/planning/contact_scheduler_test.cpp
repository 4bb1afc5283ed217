#include "programs/planning/search/contact_scheduler.h"

#include <gmock/gmock.h>

#include "base/core/split_mix.h"
#include "programs/planning/antenna_limits.h"
#include "programs/planning/plan_prediction.h"
#include "programs/planning/pull_deadlines.h"
#include "programs/planning/replanning.h"
#include "programs/planning/search/wait_estimator.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr WallTime kStart(500'000h);

Pass create_pass(NodeId node, NodeId station, Duration start, Duration end) {
  return {node,
          station,
          kStart + start,
          kStart + end,
          {{node, station, kStart + start, kStart + end, BitRate::from_mbps(800), BitRate::from_mbps(20)}}};
}

std::vector<Pass> compute_plan(const SchedulingProblem& problem, const SearchOptions& options = {}) {
  return list_reserved_passes(problem.passes, schedule_contacts(problem, options).reservations);
}

std::vector<Pass> revise_plan(SchedulingProblem problem, const std::vector<Pass>& plan, Duration lead_time,
                              const SearchOptions& options = {}) {
  const std::vector<Pass> frozen =
      add_commitments(problem, {plan, plan, problem.period.start, problem.period.start + lead_time});
  return merge_plan(problem, schedule_contacts(problem, options).reservations, frozen);
}

// Six nodes compete for four stations, each of which has another restriction.
SchedulingProblem create_random_problem(std::uint64_t seed) {
  SplitMix64 random(seed);
  const auto draw_duration = [&](Duration maximum) { return random.draw_integer() % (maximum / 1ms) * 1ms; };
  SchedulingProblem problem{{kStart, kStart + 3h}};
  problem.stations = {
      {.name = "a", .antenna_count = 2, .setup = 45s},
      {.name = "b", .books_whole_passes = true},
      {.name = "c", .setup = 1500ms, .minimum_contact = 200s, .price = 0.3},
      {.name = "d",
       .setup = 4min,
       .unavailable_periods = {{kStart + 50min, kStart + 52min}, {kStart + 1h, kStart + 2h}}}};
  for (NodeId node = 0; node < 6; ++node) {
    problem.traffic.push_back(compute_traffic({.first_push = Duration(draw_duration(1h)),
                                               .push_interval = 1h,
                                               .push_bytes = 20e9 * node,
                                               .pull_bytes_per_day = 1e11},
                                              problem.period));
    for (NodeId station = 0; station < problem.stations.size(); ++station) {
      for (Duration start = draw_duration(30min); start < 160min; start += 20min + draw_duration(30min))
        problem.passes.push_back(create_pass(node, station, start, start + 30s + draw_duration(10min)));
    }
  }
  problem.passes = list_bookable_passes(problem.passes, problem.stations);
  return problem;
}

void expect_valid_plan(const SchedulingProblem& problem, const std::vector<Pass>& plan) {
  PassNames names{.stations = index_station_names(problem.stations)};
  for (std::size_t node = 0; node < problem.traffic.size(); ++node)
    names.nodes.add_name(std::to_string(node));
  const AntennaCheck check = check_antennas(plan, problem.stations, names, problem.slew);
  EXPECT_THAT(check.errors, IsEmpty());
  EXPECT_THAT(check.warnings, IsEmpty());
  EXPECT_GT(plan.size(), 20U);
  for (const Pass& contact : plan) {
    EXPECT_TRUE(std::ranges::any_of(problem.passes, [&](const Pass& pass) {
      return contact == (problem.stations[pass.station].books_whole_passes
                             ? pass
                             : clip_pass(pass, contact.start, contact.end));
    }));
  }
}

TEST(ContactSchedulerTest, RespectsEveryLimitWhenPlanningAndReplanning) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    SchedulingProblem problem = create_random_problem(seed);
    const std::vector<Pass> plan = compute_plan(problem, {.effort = 0.03, .advice_window = seed % 2 * 20min});
    expect_valid_plan(problem, plan);
    std::ranges::reverse(problem.traffic);
    const std::vector<Pass> revised =
        revise_plan(problem, plan, 30min, {.effort = 0.03, .change_cost = seed % 3 * 1.0});
    expect_valid_plan(problem, revised);
    const PlanChanges changes = compare_plans(plan, revised);
    ASSERT_THAT(changes.cancelled, testing::Not(IsEmpty()));
    EXPECT_GE(changes.cancelled.front().start, kStart + 30min);
    EXPECT_GE(changes.booked.at(0).start, kStart + 30min);
  }
}

TEST(ContactSchedulerTest, RepairsAnOverbookedPlanBeyondItsFrozenContacts) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    const SchedulingProblem problem = create_random_problem(seed);
    SchedulingProblem scratch = problem;
    const std::vector<Pass> frozen =
        add_commitments(scratch, {problem.passes, problem.passes, kStart, kStart + 20min});
    const PlanChanges changes =
        compare_plans(frozen, revise_plan(problem, problem.passes, 20min, {.effort = 0.03}));
    EXPECT_THAT(changes.cancelled, IsEmpty());
    expect_valid_plan(problem, changes.booked);
  }
}

TEST(ContactSchedulerTest, DependsOnlyOnTheSeed) {
  const SchedulingProblem problem = create_random_problem(1);
  const std::vector<Pass> plan = compute_plan(problem, {.effort = 0.03});
  EXPECT_EQ(plan, compute_plan(problem, {.effort = 0.03}));
  EXPECT_NE(plan, compute_plan(problem, {.seed = 2, .effort = 0.03}));
}

TEST(ContactSchedulerTest, SplitsAnAntennaBetweenTwoPushesInOnePass) {
  const Traffic traffic{{{.time = kStart, .payload_bytes = 20e9}}, 3h};
  const SchedulingProblem problem{
      {kStart, kStart + 3h},
      {{.setup = 30s, .failure_probability = 0}},
      {create_pass(0, 0, 0min, 10min), create_pass(1, 0, 0min, 10min), create_pass(1, 0, 2h, 130min)},
      {traffic, traffic}};
  const auto compute_wait = [&](const std::vector<Reservation>& reservations) {
    return to_seconds(*predict_plan(problem, problem.traffic, reservations).mean_wait);
  };
  const double bound = 20e9 / (100e6 * problem.get_goodput_fraction()) + 20;
  EXPECT_NEAR(compute_wait(book_without_limits(problem)), bound, 0.01);
  EXPECT_NEAR(compute_wait(book_first_come(problem.passes, problem.stations, problem.slew)), bound + 3600,
              0.01);
  EXPECT_LT(compute_wait(schedule_contacts(problem, {}).reservations), bound + 150);
}

TEST(ReplanningTest, ChangesNothingThatANodeCannotLearnOfInTime) {
  const Pass first_contact = create_pass(0, 0, 50min, 52min);
  const Pass contested_pass = create_pass(0, 0, 80min, 88min);
  const std::vector<Pass> plan = {create_pass(1, 0, 20min, 28min), first_contact,
                                  create_pass(1, 0, 80min, 88min)};
  const SchedulingProblem problem{
      {kStart, kStart + 3h},
      {{}},
      {plan[0], create_pass(0, 0, 30min, 40min), first_contact, plan[2], contested_pass},
      {compute_traffic({.push_backlog_bytes = 80e9}, {kStart, kStart + 3h}), {}}};
  EXPECT_THAT(revise_plan(problem, plan, 15min), ElementsAre(plan[0], first_contact, contested_pass));
}

TEST(ReplanningTest, KeepsAContactWhosePassMovedByASecond) {
  const std::vector<Pass> plan = {create_pass(0, 0, 20min, 28min), create_pass(0, 0, 80min, 88min)};
  const SchedulingProblem problem{
      {kStart, kStart + 3h}, {{}}, {create_pass(0, 0, 80min + 1s, 88min + 1s)}, {{}}};
  EXPECT_EQ(revise_plan(problem, plan, 15min), plan);
}

TEST(ReplanningTest, KeepsTheContactsOfOtherPeriodsAndNodes) {
  const std::vector<Pass> plan = {create_pass(0, 0, 20min, 28min), create_pass(0, 0, 40min, 48min),
                                  create_pass(1, 0, 50min, 58min), create_pass(1, 0, 80min, 88min),
                                  create_pass(0, 0, 200min, 208min)};
  SchedulingProblem problem{{kStart + 1h, kStart + 3h},
                            {{}},
                            {create_pass(0, 0, 80min, 88min)},
                            {{{{.time = kStart + 1h, .payload_bytes = 1e9}}}, {}}};
  const std::vector<Pass> frozen = add_commitments(problem, {plan, plan, kStart, kStart});
  EXPECT_EQ(merge_plan(problem, schedule_contacts(problem, {}).reservations, frozen), plan);
}

TEST(WaitEstimatorTest, WeighsTheOutcomesOfAFailedPass) {
  const std::array<RateStep, 4> steps = {
      {{600, 1000, 0}, {1200, 0, 600'000}, {3000, 1000, 0}, {3600, 0, 600'000}}};
  Timeline contacts(0);
  contacts.replace_slot({}, {{600, 1200}, 0, 0.25, 0, 600'000, &steps[0]});
  contacts.replace_slot({}, {{3000, 3600}, 1, 0, 0, 600'000, &steps[2]});
  const auto estimate_wait = [&](Seconds time) {
    return WaitEstimator(7200, 0).estimate_wait(contacts, {time, 0, 60'000, 2000});
  };
  const WaitEstimate estimate = estimate_wait(0);
  const double mean_minutes = 0.75 * 11 + 0.25 * 51;
  EXPECT_GT(estimate.cost, mean_minutes);
  EXPECT_LT(estimate.cost, 1.15 * mean_minutes);
  EXPECT_NEAR(estimate.leftover_bytes, 15'000, 100);
  EXPECT_EQ(estimate.last_time, 3600);
  EXPECT_NEAR(estimate_wait(3100).cost, 1, 0.02);
}

std::vector<Crosslink> create_ring(NodeId node_count, double mbps = 1000, Duration duration = 24h) {
  std::vector<Crosslink> ring;
  ring.reserve(node_count);
  for (NodeId node = 0; node < node_count; ++node)
    ring.push_back({node, (node + 1) % node_count, kStart, kStart + duration, BitRate::from_mbps(mbps)});
  return ring;
}

TEST(CrosslinkGroupTest, NeedsFastLastingLinksWithin24Hops) {
  const auto list_sizes = [](const std::vector<Crosslink>& crosslinks) {
    std::vector<std::size_t> sizes;
    for (const CrosslinkGroup& group :
         find_crosslink_groups(crosslinks, {kStart, kStart + 24h}, std::array{create_pass(0, 0, 0s, 1h)}))
      sizes.push_back(group.nodes.size());
    return sizes;
  };
  EXPECT_THAT(list_sizes(create_ring(48)), ElementsAre(48));
  EXPECT_THAT(list_sizes(create_ring(64)), ElementsAre(25, 25, 14));
  EXPECT_THAT(list_sizes(create_ring(12, /*mbps=*/100)), IsEmpty());
  EXPECT_THAT(list_sizes(create_ring(12, /*mbps=*/1000, 12h)), IsEmpty());
}

TEST(CrosslinkGroupTest, BooksAnotherNodesPassForAPush) {
  SchedulingProblem problem{{kStart, kStart + 6h}, {{.name = "a", .price = 0.5, .failure_probability = 0}}};
  problem.passes = {create_pass(1, 0, 10min, 20min), create_pass(2, 0, 65min, 75min),
                    create_pass(0, 0, 3h, 190min)};
  problem.traffic.resize(3);
  problem.traffic[0].pushes = {{.time = kStart + 1h, .payload_bytes = 20e9}};
  EXPECT_THAT(compute_plan(problem), ElementsAre(testing::Field(&Pass::node, 0)));
  problem.groups = find_crosslink_groups(create_ring(3), problem.period, problem.passes);
  const ContactSchedule schedule = schedule_contacts(problem, {});
  ASSERT_THAT(schedule.reservations, ElementsAre(testing::Field(&Reservation::pass_index, 1)));
  // 20 GB take 220 s, and their publication 20 s.
  EXPECT_NEAR(to_seconds(schedule.reservations[0].interval.get_duration()), 230, 15);
  EXPECT_NEAR(to_seconds(predict_plan(problem, problem.traffic, schedule.reservations).mean_wait.value()),
              540, 15);
}

TEST(CrosslinkGroupTest, PlanOfAGroupRespectsEachNodesSlew) {
  SchedulingProblem problem = create_random_problem(1);
  problem.groups = find_crosslink_groups(create_ring(4), problem.period, problem.passes);
  expect_valid_plan(problem, compute_plan(problem, {.effort = 0.1, .advice_window = 10min}));
}

TEST(SlicedSearchTest, GivesAValidPlanThatIsAsGoodAsAWholeSearch) {
  SchedulingProblem problem = create_random_problem(2);
  problem.traffic[1].uplink_targets = {{kStart + 2h, 3e9}};
  const auto predict_wait = [&](const SearchOptions& options) {
    const ContactSchedule schedule = schedule_contacts(problem, options);
    const std::vector<Pass> plan = list_reserved_passes(problem.passes, schedule.reservations);
    expect_valid_plan(problem, plan);
    EXPECT_GT(UplinkCurve(problem, plan, 1).get_bytes(kStart + 2h), 3e9);
    return to_seconds(predict_plan(problem, schedule.traffic, schedule.reservations).mean_wait.value());
  };
  const SearchOptions sliced{.effort = 0.05, .minimum_sliced_pass_count = 0};
  EXPECT_LT(predict_wait(sliced), 1.15 * predict_wait({.effort = 0.05}));
  problem.groups = find_crosslink_groups(create_ring(4), problem.period, problem.passes);
  EXPECT_LT(predict_wait(sliced), 1.15 * predict_wait({.effort = 0.05}));
  EXPECT_EQ(compute_plan(problem, sliced), compute_plan(problem, sliced));
}

}  // namespace
}  // namespace obt
