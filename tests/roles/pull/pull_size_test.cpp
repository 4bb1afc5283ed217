#include <gtest/gtest.h>

#include "roles/orbital/pull/inbox_space.h"

namespace obt {
namespace {

TEST(PullSizeTest, RefusesAPayloadThatExceedsTheLimitAlthoughItsFileFits) {
  EXPECT_FALSE(find_size_refusal({.size_bytes = 750, .payload_bytes = 750}, /*storage_bytes=*/1000));
  EXPECT_TRUE(find_size_refusal({.size_bytes = 750, .payload_bytes = 751}, /*storage_bytes=*/1000));
}

}  // namespace
}  // namespace obt
