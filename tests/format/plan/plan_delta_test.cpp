#include "format/plan/plan_delta.h"

#include <gmock/gmock.h>

#include "base/core/split_mix.h"
#include "base/wire/tagged_encoding.h"
#include "format/plan/plan_encoding.h"
#include "format/plan/station_part.h"

namespace obt {
namespace {

const WallTime kOrigin(1'800'000'000s);

Contact draw_contact(SplitMix64& random) {
  const WallTime start = kOrigin + 1s * (random.draw_integer() % 86'400);
  return {static_cast<NodeId>(1 + random.draw_integer() % 100),
          static_cast<NodeId>(101 + random.draw_integer() % 50),
          start,
          start + 300s,
          BitRate::from_mbps(600),
          BitRate::from_mbps(20)};
}

std::vector<Contact> draw_contacts(std::size_t count) {
  SplitMix64 random(1);
  std::vector<Contact> contacts(count);
  std::ranges::generate(contacts, [&] { return draw_contact(random); });
  return contacts;
}

// Returns the size of the delta.
std::size_t expect_round_trip(const ContactPlan& base, const ContactPlan& plan, std::size_t chunk_count) {
  const PlanSummary summary = summarize_plan(base, chunk_count);
  EXPECT_LE(summary.chunk_hashes.size(), 8 * chunk_count);
  const Bytes bytes = encode_tagged(compute_plan_delta(plan, summary));
  const std::optional<ContactPlan> result = apply_plan_delta(base, decode_tagged<PlanDelta>(bytes));
  EXPECT_EQ(encode_plan(result.value()), encode_plan(plan));
  EXPECT_EQ(decode_plan(encode_plan(plan)).get_relay_plan(), plan.get_relay_plan());
  return bytes.size();
}

TEST(PlanDeltaTest, SizeFollowsTheChanges) {
  std::vector<Contact> contacts = draw_contacts(10'000);
  const ContactPlan base(1, contacts);
  EXPECT_LT(expect_round_trip(base, {2, contacts}, 20'000), 100U);
  contacts.erase(contacts.begin(), contacts.begin() + 10);
  for (Contact& contact : std::span(contacts).first(10)) contact.end += 1s;
  EXPECT_LT(expect_round_trip(base, {2, contacts}, 20'000), 400U);
  EXPECT_LT(expect_round_trip(base, {2, contacts}, 1000), encode_plan(base).size() / 10);
}

TEST(PlanDeltaTest, ReproducesEveryTableFromAnyBase) {
  std::vector<Contact> contacts = draw_contacts(300);
  contacts.insert(contacts.end(), 3, contacts.front());
  const Crosslink crosslink{1, 2, kOrigin, kOrigin + 1h, {1000}};
  const std::vector<ContactPlan> plans{
      {},
      {1, contacts},
      {2, {}, {{crosslink}}},
      {3, draw_contacts(100), {{}, /*is_loaded=*/true}},
      {4, draw_contacts(200), {{crosslink, crosslink}, /*is_loaded=*/true, contacts}}};
  for (const ContactPlan& base : plans) {
    for (const ContactPlan& plan : plans) {
      for (const std::size_t chunk_count : {0, 10, 1000}) expect_round_trip(base, plan, chunk_count);
    }
  }
}

TEST(PlanDeltaTest, DetectsAnotherBaseAndInvalidRuns) {
  const ContactPlan base(1, draw_contacts(50));
  const PlanDelta delta = compute_plan_delta({2, draw_contacts(60)}, summarize_plan(base, 1000));
  EXPECT_FALSE(apply_plan_delta({}, delta));
  EXPECT_FALSE(apply_plan_delta({1, draw_contacts(70)}, delta));
  for (const PlanDelta::Run run : {PlanDelta::Run{.new_row_count = 1}, PlanDelta::Run{.chunk_count = 1}}) {
    PlanDelta invalid = delta;
    invalid.tables[0].runs.push_back(run);
    EXPECT_THROW(apply_plan_delta(base, invalid), Error);
  }
  EXPECT_THROW(compute_plan_delta(base, {.chunk_bits = 64}), Error);
}

TEST(StationPartTest, HasItsOwnPassesAndTheirNeighbors) {
  std::vector<Contact> contacts;
  contacts.reserve(12);
  for (NodeId index = 0; index < 12; ++index)
    contacts.push_back({1, 100 + index, kOrigin + 1h * index, kOrigin + 1h * index + 5min, {1000}, {10}});
  const ContactPlan plan(7, contacts);
  const ContactPlan part = select_station_part(plan, 104);
  std::vector<NodeId> stations;
  for (const Contact& row : part.get_contacts()) stations.push_back(row.station);
  EXPECT_THAT(stations, testing::ElementsAre(100, 103, 104, 105, 106, 107, 111));
  EXPECT_EQ(part.get_version(), 7U);
  EXPECT_EQ(select_station_part(plan, 200).get_span(), plan.get_span());
}

}  // namespace
}  // namespace obt
