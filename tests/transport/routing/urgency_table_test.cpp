#include "transport/routing/urgency_table.h"

#include <gtest/gtest.h>

namespace obt {
namespace {

// A backhaul of 1 kB/s.
class UrgencyTableTest : public testing::Test {
 protected:
  std::vector<TransferId> add_file(const std::string& stream, std::uint64_t size_bytes, Duration deadline) {
    Manifest manifest{.id = {++file_count_, 0}, .stream = stream, .deadline = WallTime() + deadline};
    return table.update_file(WallTime(), manifest, size_bytes, /*minimum_delay=*/0s);
  }

  UrgencyTable table{[](std::uint64_t backlog_bytes) -> Duration { return backlog_bytes * 1ms; }};

 private:
  std::uint64_t file_count_ = 0;
};

TEST_F(UrgencyTableTest, EqualDeadlineAdvancesNoPredecessor) {
  for (int count = 0; count < 200; ++count) ASSERT_EQ(add_file("s", 1000, 90s).size(), 1);
}

TEST_F(UrgencyTableTest, OvertakesOnlyFilesThatStayOnTime) {
  const TransferId tight = add_file("tight", 100'000, 120s).front();
  const TransferId slack = add_file("slack", 100'000, 1000s).front();
  const TransferId middle = add_file("middle", 100'000, 390s).front();
  const TransferId urgent = add_file("urgent", 50'000, 100s).front();
  EXPECT_LT(table.get_rank(tight), table.get_rank(urgent));
  EXPECT_LT(table.get_rank(urgent), table.get_rank(middle));
  EXPECT_LT(table.get_rank(middle), table.get_rank(slack));
}

}  // namespace
}  // namespace obt
