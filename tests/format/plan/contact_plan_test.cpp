#include "format/plan/contact_plan.h"

#include <gmock/gmock.h>

#include "base/core/split_mix.h"
#include "format/plan/pass.h"
#include "format/plan/plan_encoding.h"

namespace obt {
namespace {

constexpr WallTime kOrigin(1'800'000'000'123'456'789ns);

ContactPlan create_random_plan() {
  SplitMix64 random(1);
  std::vector<Contact> contacts(1000);
  for (Contact& contact : contacts) {
    const WallTime start = kOrigin + static_cast<int>(random.draw_integer() % 86400) * 1s;
    contact = {static_cast<NodeId>(1 + random.draw_integer() % 5),
               static_cast<NodeId>(6 + random.draw_integer() % 5),
               start,
               start + static_cast<int>(1 + random.draw_integer() % 3000) * 1s,
               BitRate::from_mbps(1200),
               BitRate::from_mbps(20)};
  }
  return {7, contacts};
}

TEST(ContactPlanTest, IndexAgreesWithALinearScan) {
  const ContactPlan plan = create_random_plan();
  for (NodeId participant = 1; participant <= 11; ++participant) {
    for (WallTime time = kOrigin; time < kOrigin + 26h; time += 10min) {
      std::vector<Contact> expected;
      for (const Contact& contact : plan.get_contacts()) {
        if ((contact.node == participant || contact.station == participant) && contact.end > time &&
            expected.size() < 5)
          expected.push_back(contact);
      }
      ASSERT_EQ(plan.list_upcoming_contacts(participant, time, 5), expected);
    }
  }
}

TEST(ContactPlanTest, PassIndexAgreesWithALinearScan) {
  const ContactPlan plan = create_random_plan();
  for (NodeId participant = 1; participant <= 11; ++participant) {
    for (WallTime time = kOrigin; time < kOrigin + 26h; time += 10min) {
      std::vector<Pass> expected = group_passes(plan.select_contacts(participant));
      std::erase_if(expected, [&](const Pass& pass) { return pass.end <= time; });
      expected.resize(std::min<std::size_t>(expected.size(), 5));
      ASSERT_EQ(list_upcoming_passes(plan, participant, time, 5), expected);
    }
  }
}

TEST(ContactPlanTest, EncodesExactlyInFewBytes) {
  const ContactPlan plan = create_random_plan();
  const Bytes bytes = encode_plan(plan);
  EXPECT_LT(bytes.size(), 9 * plan.get_contacts().size());
  EXPECT_EQ(decode_plan(bytes).get_contacts(), plan.get_contacts());
  EXPECT_EQ(decode_plan(bytes).get_version(), 7U);
  EXPECT_TRUE(decode_plan(encode_plan({})).get_contacts().empty());
  for (std::size_t size = 0; size < 100; ++size)
    EXPECT_THROW(decode_plan(ByteView(bytes).first(size)), Error);
}

TEST(ContactPlanTest, GroupsAdjacentAndOverlappingRowsIntoPasses) {
  const std::vector<Pass> passes = group_passes({0,
                                                 {{1, 2, kOrigin, kOrigin + 10s},
                                                  {1, 2, kOrigin + 10s, kOrigin + 20s},
                                                  {1, 2, kOrigin + 15s, kOrigin + 30s},
                                                  {1, 2, kOrigin + 31s, kOrigin + 40s}}});
  ASSERT_EQ(passes.size(), 2U);
  EXPECT_EQ(passes[0].end, kOrigin + 30s);
  EXPECT_EQ(passes[0].rows.at(2).start, kOrigin + 20s);
}

}  // namespace
}  // namespace obt
