#include "roles/orbital/bases/base_policy.h"

#include <gtest/gtest.h>

namespace obt {
namespace {

class BasePolicyTest : public testing::Test {
 protected:
  // Returns whether the checkpoint is kept as a base. A delta would save saved_fraction of it.
  bool push_checkpoint(double saved_fraction, std::uint64_t size_bytes = 1'000'000) {
    if (policy.is_suspended("stream", size_bytes)) base.reset();
    const bool is_kept = policy.record_checkpoint(
        "stream", size_bytes, base, base ? static_cast<std::uint64_t>(saved_fraction * size_bytes) : 0);
    base = is_kept ? std::optional(BaseFile{.size_bytes = size_bytes}) : std::nullopt;
    return is_kept;
  }

  int count_kept_checkpoints(int push_count, double saved_fraction) {
    int kept_count = 0;
    for (int index = 0; index < push_count; ++index) kept_count += push_checkpoint(saved_fraction) ? 1 : 0;
    return kept_count;
  }

  BasePolicy policy;
  std::optional<BaseFile> base;
};

TEST_F(BasePolicyTest, KeepsBasesThatPay) { EXPECT_EQ(count_kept_checkpoints(64, 0.046), 64); }

TEST_F(BasePolicyTest, TriesAnUnprofitableStreamAgainRarely) {
  EXPECT_EQ(count_kept_checkpoints(64, 0.016), 2);
  EXPECT_EQ(count_kept_checkpoints(8, 0.046), 8);
}

TEST_F(BasePolicyTest, CheckpointOfAnotherSizeEndsTheSuspension) {
  EXPECT_EQ(count_kept_checkpoints(4, 0.016), 1);
  EXPECT_TRUE(push_checkpoint(0, 500'000));
}

TEST_F(BasePolicyTest, NewSeriesKeepsItsBaseButNoiseDoesNot) {
  EXPECT_EQ(count_kept_checkpoints(3, 0), 3);
  EXPECT_EQ(count_kept_checkpoints(3, 0.5), 3);
  EXPECT_LT(count_kept_checkpoints(100, 0), 10);
}

TEST_F(BasePolicyTest, SuspendsBasesThatAreAlwaysDeletedUnused) {
  for (int index = 0; index < 3; ++index) {
    EXPECT_TRUE(push_checkpoint(0.5));
    policy.record_deletion("stream");
    base.reset();
  }
  EXPECT_FALSE(push_checkpoint(0.5));
}

TEST_F(BasePolicyTest, KeepsBasesIfEverySecondFileIsADuplicate) {
  for (int index = 0; index < 8; ++index) EXPECT_TRUE(push_checkpoint(index % 2 == 0 ? 0.016 : 0.69));
}

}  // namespace
}  // namespace obt
