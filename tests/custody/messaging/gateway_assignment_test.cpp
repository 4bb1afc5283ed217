#include "custody/messaging/gateway_assignment.h"

#include <gmock/gmock.h>

#include <numeric>

namespace obt {
namespace {

std::vector<NodeId> list_ids(NodeId first_id, NodeId count) {
  std::vector<NodeId> ids(count);
  std::iota(ids.begin(), ids.end(), first_id);
  return ids;
}

TEST(GatewayAssignmentTest, BalancesNodesAlsoWithoutOneGateway) {
  for (const NodeId first_id : {100, 301, 70'000}) {
    const auto rankings = rank_gateways(list_ids(1, 48), list_ids(first_id, 8));
    for (const NodeId lost_gateway : list_ids(first_id - 1, 9)) {
      std::map<NodeId, int> node_counts;
      for (const auto& [node, ranking] : rankings)
        ++node_counts[ranking[ranking.front() == lost_gateway ? 1 : 0]];
      for (const auto& [gateway, count] : node_counts) EXPECT_LE(count, lost_gateway < first_id ? 6 : 7);
    }
  }
}

TEST(GatewayAssignmentTest, RanksEveryGatewayWhateverTheOrderOfTheConfiguration) {
  const auto rankings = rank_gateways({3, 1, 2}, {20, 10, 30});
  EXPECT_EQ(rankings, rank_gateways({1, 2, 3}, {10, 20, 30}));
  for (const auto& [node, ranking] : rankings)
    EXPECT_THAT(ranking, testing::UnorderedElementsAre(10, 20, 30));
}

TEST(GatewayAssignmentTest, BalancesSkewedTraffic) {
  for (NodeId first_id = 100; first_id < 600; first_id += 10) {
    std::map<NodeId, std::uint32_t> weights;
    for (const NodeId node : list_ids(1, 48)) weights[node] = node % 8 == 0 ? 4 : 1;
    std::map<NodeId, double> loads;
    for (const auto& [node, ranking] : rank_gateways(list_ids(1, 48), list_ids(first_id, 8), weights))
      loads[ranking.front()] += weights.at(node);
    for (const auto& [gateway, load] : loads) EXPECT_LE(load, 1.15 * (6 * 4 + 42) / 8);
  }
}

TEST(GatewayAssignmentTest, NodeAboveTheMeanLoadHasItsOwnGateway) {
  const auto rankings = rank_gateways(list_ids(1, 12), list_ids(100, 3), {{7, 1000}});
  for (const auto& [node, ranking] : rankings)
    EXPECT_EQ(ranking.front() == rankings.at(7).front(), node == 7);
}

TEST(GatewayAssignmentTest, AddingAGatewayMovesFewNodes) {
  const auto before = rank_gateways(list_ids(1, 48), list_ids(100, 8));
  const auto after = rank_gateways(list_ids(1, 48), list_ids(100, 9));
  EXPECT_LE(
      std::ranges::count_if(list_ids(1, 48),
                            [&](NodeId node) { return before.at(node).front() != after.at(node).front(); }),
      16);
}

}  // namespace
}  // namespace obt
