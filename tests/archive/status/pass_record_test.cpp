#include "archive/status/pass_record.h"

#include <gtest/gtest.h>

namespace obt {
namespace {

// The pass loses 30% of its downlink to `cause`.
PassCause find_cause_of_shortfall(Duration duration, PassCause cause) {
  return find_cause({.end = WallTime(duration),
                     .downlink = {.planned_bytes = 10'000'000, .shortfall_bytes = {{cause, 3'000'000}}}});
}

TEST(PassRecordTest, BytesInFlightDoNotDegradeAShortPass) {
  EXPECT_EQ(find_cause_of_shortfall(4s, PassCause::kLowRate), PassCause::kNone);
  EXPECT_EQ(find_cause_of_shortfall(4s, PassCause::kLateStart), PassCause::kLateStart);
  EXPECT_EQ(find_cause_of_shortfall(400s, PassCause::kLowRate), PassCause::kLowRate);
}

TEST(PassRecordTest, MissedPassLosesEveryRateStep) {
  const ContactPlan plan(0, {{1, 2, WallTime(10s), WallTime(15s), BitRate::from_mbps(8)},
                             {1, 2, WallTime(15s), WallTime(20s), BitRate::from_mbps(24)}});
  const PassRecord pass =
      create_missed_pass(find_planned_pass(plan, 1, 2, WallTime(17s)).value(), PassCause::kNoSignal);
  EXPECT_EQ(pass.planned->start, WallTime(10s));
  EXPECT_EQ(pass.get_lost_bytes(), 19'000'000);
  EXPECT_EQ(find_planned_pass(plan, 1, 2, WallTime(9s)), std::nullopt);
}

}  // namespace
}  // namespace obt
