#include "push/source/claim_revoker.h"

#include <gmock/gmock.h>

namespace obt {
namespace {

TEST(RepairTimeoutTest, IsTwoMinutesForRealPasses) {
  EXPECT_EQ(compute_repair_timeout(8min, 100ms, /*is_partitioned=*/false), 2min);
  EXPECT_EQ(compute_repair_timeout(8min, 8min, /*is_partitioned=*/false), 2min);
}

TEST(RepairTimeoutTest, FollowsShortPassesAndTheResendTime) {
  EXPECT_EQ(compute_repair_timeout(0s, 0s, /*is_partitioned=*/false), 2s);
  EXPECT_EQ(compute_repair_timeout(40s, 1s, /*is_partitioned=*/false), 15s);
}

TEST(RepairTimeoutTest, IsNoShorterForACustodianThatIsKnownToRun) {
  EXPECT_EQ(compute_repair_timeout(8min, 100ms, /*is_partitioned=*/true), 2min);
  EXPECT_EQ(compute_repair_timeout(5s, 1s, /*is_partitioned=*/true), 40s);
}

}  // namespace
}  // namespace obt
