#include "base/core/interval_set.h"

#include <gtest/gtest.h>

#include <bitset>

#include "base/simulation/seeded_random.h"

namespace obt {
namespace {

constexpr std::size_t kUniverseSize = 96;
using Model = std::bitset<kUniverseSize>;

Model to_model(Range range) {
  Model model;
  for (std::uint64_t offset = range.begin; offset < range.end; ++offset) model.set(offset);
  return model;
}

// Also checks that the ranges are sorted, non-empty and non-adjacent.
Model to_model(const IntervalSet& set) {
  Model model;
  std::optional<std::uint64_t> previous_end;
  for (const Range range : set) {
    EXPECT_FALSE(range.empty()) << set.to_string();
    EXPECT_LT(previous_end, range.begin) << set.to_string();
    previous_end = range.end;
    model |= to_model(range);
  }
  return model;
}

Range draw_range(SeededRandom& random) {
  const std::uint64_t begin = random.draw_integer(0, kUniverseSize);
  return {begin, std::min<std::uint64_t>(kUniverseSize, begin + random.draw_integer(0, 20))};
}

IntervalSet draw_set(SeededRandom& random) {
  IntervalSet set;
  for (std::uint64_t count = random.draw_integer(0, 6); count > 0; --count) set.add_range(draw_range(random));
  return set;
}

TEST(IntervalSetTest, RangeOperationsMatchBitsetModel) {
  SeededRandom random(1);
  IntervalSet set;
  Model model;
  for (int step = 0; step < 20'000; ++step) {
    const Range range = draw_range(random);
    ASSERT_EQ(set.contains_range(range), (to_model(range) & ~model).none());
    if (random.draw_bool(0.5)) {
      set.add_range(range);
      model |= to_model(range);
    } else {
      set.remove_range(range);
      model &= ~to_model(range);
    }
    ASSERT_EQ(to_model(set), model) << "step=" << step;
    ASSERT_EQ(set.count_bytes(), model.count());
  }
}

TEST(IntervalSetTest, SetOperationsMatchBitsetModel) {
  SeededRandom random(2);
  for (int step = 0; step < 5'000; ++step) {
    const IntervalSet left = draw_set(random);
    const IntervalSet right = draw_set(random);
    ASSERT_EQ(to_model(left | right), to_model(left) | to_model(right));
    ASSERT_EQ(to_model(left & right), to_model(left) & to_model(right));
    ASSERT_EQ(to_model(left - right), to_model(left) & ~to_model(right));
  }
}

TEST(IntervalSetTest, AcceptsItselfAsOperand) {
  const IntervalSet expected{{1, 3}, {5, 9}};
  IntervalSet set = expected;
  const IntervalSet& alias = set;
  EXPECT_EQ(set |= alias, expected);
  EXPECT_EQ(set &= alias, expected);
  EXPECT_TRUE((set -= alias).empty());
}

TEST(IntervalSetTest, PrefixTakesLowestOffsets) {
  const IntervalSet set{{1, 3}, {5, 9}};
  EXPECT_EQ(set.get_prefix(0).to_string(), "{}");
  EXPECT_EQ(set.get_prefix(3).to_string(), "{[1,3)[5,6)}");
  EXPECT_EQ(set.get_prefix(100), set);
}

}  // namespace
}  // namespace obt
