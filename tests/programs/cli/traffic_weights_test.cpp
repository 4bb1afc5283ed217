#include "programs/cli/traffic_weights.h"

#include <gtest/gtest.h>

#include "base/core/split_mix.h"

namespace obt {
namespace {

constexpr NodeId kBalancedNodeCount = 128;

ClusterConfig create_balanced_cluster() {
  ClusterConfig cluster;
  for (NodeId id = 1; id <= kBalancedNodeCount + 8; ++id) {
    cluster.nodes.push_back({.name = std::to_string(id),
                             .id = id,
                             .role = id <= kBalancedNodeCount ? Role::kOrbital : Role::kArchive});
  }
  return cluster;
}

// About one node in eight is busy.
TrafficTable draw_traffic(std::uint64_t seed, std::uint64_t busy_bytes, std::uint64_t other_bytes) {
  TrafficTable traffic;
  for (NodeId id = 1; id <= kBalancedNodeCount; ++id)
    traffic[id] = compute_split_mix(seed, id) % 8 == 0 ? busy_bytes : other_bytes;
  return traffic;
}

TEST(TrafficWeightsTest, BusiestGatewayComesWithinATenthOfTheMean) {
  double highest_previous_ratio = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    ClusterConfig cluster = create_balanced_cluster();
    const GatewayImbalance imbalance = balance_traffic_weights(cluster, draw_traffic(seed, 8000, 1000));
    EXPECT_LT(imbalance.ratio, 1.1) << "seed=" << seed;
    highest_previous_ratio = std::max(highest_previous_ratio, imbalance.previous_ratio);
  }
  EXPECT_GT(highest_previous_ratio, 1.5);
}

TEST(TrafficWeightsTest, SmallChangeOfTheTrafficMovesNoNode) {
  ClusterConfig cluster = create_balanced_cluster();
  balance_traffic_weights(cluster, draw_traffic(1, 8000, 1000));
  const std::vector<NodeConfig> nodes = cluster.nodes;
  const GatewayImbalance imbalance = balance_traffic_weights(cluster, draw_traffic(1, 8300, 980));
  EXPECT_EQ(imbalance.ratio, imbalance.previous_ratio);
  EXPECT_TRUE(
      std::ranges::equal(cluster.nodes, nodes, {}, &NodeConfig::traffic_weight, &NodeConfig::traffic_weight));
}

TEST(TrafficWeightsTest, FleetWithoutTrafficKeepsItsWeights) {
  ClusterConfig cluster = create_balanced_cluster();
  cluster.nodes.front().traffic_weight = 7;
  for (const TrafficTable& traffic : {TrafficTable(), draw_traffic(1, 0, 0)})
    EXPECT_EQ(balance_traffic_weights(cluster, traffic).ratio, 1);
  EXPECT_EQ(cluster.nodes.front().traffic_weight, 7);
}

}  // namespace
}  // namespace obt
