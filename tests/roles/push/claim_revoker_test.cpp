#include "roles/orbital/push/claim_revoker.h"

#include <gmock/gmock.h>

namespace obt {
namespace {

TEST(RepairTimeoutTest, IsTwoMinutesForRealPasses) {
  EXPECT_EQ(compute_repair_timeout(8min, 100ms), 2min);
  EXPECT_EQ(compute_repair_timeout(8min, 8min), 2min);
}

TEST(RepairTimeoutTest, FollowsShortPassesAndTheResendTime) {
  EXPECT_EQ(compute_repair_timeout(0s, 0s), 2s);
  EXPECT_EQ(compute_repair_timeout(40s, 1s), 15s);
}

}  // namespace
}  // namespace obt
