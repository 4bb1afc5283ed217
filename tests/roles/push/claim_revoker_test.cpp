#include "roles/orbital/push/claim_revoker.h"

#include <gmock/gmock.h>

namespace obt {
namespace {

TEST(RepairTimeoutTest, IsTwoMinutesForRealPasses) {
  EXPECT_EQ(compute_repair_timeout(8min, 100ms, 1s), 2min);
  EXPECT_EQ(compute_repair_timeout(8min, 8min, 0s), 2min);
}

TEST(RepairTimeoutTest, IsShortForAtMostOnePercentOfAPass) {
  EXPECT_EQ(compute_repair_timeout(8min, 100ms, 900ms), 1250ms);
  EXPECT_EQ(compute_repair_timeout(40s, 400ms, 0s), 1250ms);
  EXPECT_EQ(compute_repair_timeout(40s, 400ms, 1ms), 12s);
}

TEST(RepairTimeoutTest, FollowsShortPassesAndTheResendTime) {
  EXPECT_EQ(compute_repair_timeout(0s, 0s, 1ms), 2s);
  EXPECT_EQ(compute_repair_timeout(40s, 1s, 0s), 15s);
}

}  // namespace
}  // namespace obt
