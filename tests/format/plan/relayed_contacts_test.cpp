#include "format/plan/relayed_contacts.h"

#include <gmock/gmock.h>

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kSource = 1;
constexpr NodeId kStation = 101;

WallTime to_time(int minutes) { return WallTime(1'800'000'000s) + 1min * minutes; }

Contact create_row(NodeId node, NodeId station, int start, int end, double downlink_mbps = 600,
                   double uplink_mbps = 20) {
  return {node,
          station,
          to_time(start),
          to_time(end),
          BitRate::from_mbps(downlink_mbps),
          BitRate::from_mbps(uplink_mbps)};
}

struct RelayedContactsTest : testing::Test {
  void add_crosslink(NodeId node, NodeId peer, double mbps = 1000, int start = 0, int end = 100'000) {
    crosslinks.push_back({node, peer, to_time(start), to_time(end), BitRate::from_mbps(mbps)});
  }
  std::vector<Contact> list_rows(const std::vector<Contact>& contacts) const {
    return list_relayed_contacts({0, contacts, {crosslinks}}, kSource, WallTime::min(), SIZE_MAX);
  }

  std::vector<Crosslink> crosslinks;
};

TEST_F(RelayedContactsTest, RouteLimitsTheRateAndTheTime) {
  add_crosslink(1, 2);
  add_crosslink(3, 2, /*mbps=*/100, 10, 5000);
  EXPECT_THAT(list_rows({create_row(3, kStation, 5, 200), create_row(3, kStation, 4990, 5010),
                         create_row(4, kStation, 0, 9)}),
              ElementsAre(create_row(3, kStation, 10, 200, 100), create_row(3, kStation, 4990, 5000, 100)));
}

TEST_F(RelayedContactsTest, BothDirectionsOfARingAddUp) {
  add_crosslink(1, 2, /*mbps=*/100);
  add_crosslink(1, 3, /*mbps=*/1000, 0, 5);
  add_crosslink(3, 2, /*mbps=*/400);
  EXPECT_THAT(list_rows({create_row(2, kStation, 0, 9)}),
              ElementsAre(create_row(2, kStation, 0, 5, 500), create_row(2, kStation, 5, 9, 100)));
}

TEST_F(RelayedContactsTest, RoutesEndAfter24Hops) {
  for (NodeId node = 1; node < 30; ++node) add_crosslink(node, node + 1);
  EXPECT_THAT(list_rows({create_row(25, kStation, 0, 5), create_row(26, kStation, 10, 15)}),
              ElementsAre(create_row(25, kStation, 0, 5)));
}

TEST_F(RelayedContactsTest, PassesShareTheFirstHop) {
  add_crosslink(1, 2);
  add_crosslink(2, 3);
  add_crosslink(1, 4);
  EXPECT_THAT(list_rows({create_row(2, 101, 0, 5), create_row(3, 102, 0, 5), create_row(4, 103, 0, 5)}),
              ElementsAre(create_row(2, 101, 0, 5), create_row(4, 103, 0, 5), create_row(3, 102, 0, 5, 400)));
}

TEST_F(RelayedContactsTest, OmitsOwnPassesAndThoseWithoutAnUplink) {
  add_crosslink(1, 2);
  EXPECT_THAT(list_rows({create_row(2, kStation, 0, 5, 600, /*uplink_mbps=*/0),
                         create_row(kSource, kStation, 3, 20)}),
              IsEmpty());
}

TEST_F(RelayedContactsTest, UsesTheEightNearestPasses) {
  std::vector<Contact> contacts;
  for (NodeId node = 1; node < 12; ++node) {
    add_crosslink(node, node + 1, /*mbps=*/10'000);
    contacts.push_back(create_row(node + 1, kStation, 0, 5));
  }
  EXPECT_EQ(list_rows(contacts), std::vector(contacts.begin(), contacts.begin() + 8));
}

TEST_F(RelayedContactsTest, NodesPartAnswersAsTheWholePlanDoes) {
  add_crosslink(1, 2);
  add_crosslink(2, 3);
  const ContactPlan plan(5, {create_row(3, kStation, 0, 5), create_row(2, kStation, 600, 605)}, {crosslinks});
  const ContactPlan part = select_orbital_part(plan, kSource);
  EXPECT_THAT(part.get_contacts(), IsEmpty());
  EXPECT_THAT(part.get_relay_plan().crosslinks, ElementsAre(crosslinks[0]));
  EXPECT_EQ(part.get_span(), plan.get_span());
  EXPECT_EQ(list_reachable_passes(part, kSource, to_time(6), 1),
            group_passes(std::array{plan.get_contacts()[1]}));
  EXPECT_EQ(list_reachable_passes(part, kSource, to_time(0), 9),
            list_reachable_passes(plan, kSource, to_time(0), 9));
}

}  // namespace
}  // namespace obt
