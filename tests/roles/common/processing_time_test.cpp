#include "roles/common/processing_time.h"

#include <gtest/gtest.h>

namespace obt {
namespace {

TEST(ProcessingTimeTest, CheckpointIsCopiedFromItsBaseOnlyOnS3) {
  Manifest push{.content = Content{.size_bytes = 2'000'000'000, .compression = Compression::kBlocks}};
  EXPECT_EQ(estimate_processing_time({.store = "s3://archive"}, push), 0s);
  push.content->can_be_base = true;
  EXPECT_EQ(estimate_processing_time({.store = "/archive"}, push), 0s);
  EXPECT_NEAR(to_seconds(estimate_processing_time({.store = "s3://archive"}, push)), 2, 0.01);
}

}  // namespace
}  // namespace obt
