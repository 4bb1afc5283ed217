#include "transport/routing/forecast.h"

#include <gtest/gtest.h>

namespace obt {
namespace {

// 40 passes of 8 minutes a day for a week, against 320 GB of pushes and 200 GB of pulls a day.
NodeForecast compute_node_forecast(std::optional<BitRate> backhaul) {
  const ClusterConfig cluster{.nodes = {{.id = 1, .storage_bytes = 2'000'000'000'000},
                                        {.id = 2, .role = Role::kStation, .backhaul = backhaul}}};
  std::vector<Contact> contacts;
  for (WallTime start; start < WallTime(7 * 24h); start += 36min) {
    contacts.push_back({1, 2, start, start + 8min, BitRate::from_mbps(600), BitRate::from_mbps(20)});
  }
  return compute_forecast(cluster, {0, contacts}, {{1, {320e9, 200e9}}}, 0.05).nodes.at(0);
}

TEST(ForecastTest, ReportsThatShardsDoNotFitTheUplink) {
  const NodeForecast forecast = compute_node_forecast(std::nullopt);
  EXPECT_EQ(forecast.passes_per_day, 40);
  EXPECT_EQ(forecast.push.get_shortfall_bytes(), 0);
  EXPECT_NEAR(forecast.pull.get_shortfall_bytes(), 156.5e9, 0.1e9);
  EXPECT_EQ(forecast.days_until_full, std::nullopt);
  EXPECT_NEAR(forecast.days_until_full_keeping_pulls.value(), 45.9, 0.1);
  EXPECT_NEAR(forecast.days_until_full_without_releases.value(), 5.5, 0.1);
}

TEST(ForecastTest, LimitsCapacityByBackhaul) {
  const NodeForecast forecast = compute_node_forecast(BitRate::from_mbps(10));
  EXPECT_NEAR(forecast.push.capacity_bytes, 103.1e9, 0.1e9);
  EXPECT_NEAR(forecast.days_until_full.value(), 9.2, 0.1);
}

TEST(ForecastTest, DailyRateDoesNotDependOnTheLengthOfThePlan) {
  const ClusterConfig cluster{.nodes = {{.id = 1}, {.id = 2, .role = Role::kStation}}};
  for (const auto& [interval, length] : {std::pair(1h, 24h), {1h, 30h}, {1h, 37h}, {1h, 61h}, {24h, 48h}}) {
    std::vector<Contact> contacts;
    for (WallTime start; start < WallTime(length); start += interval)
      contacts.push_back({1, 2, start, start + 7min});
    EXPECT_NEAR(compute_forecast(cluster, {0, contacts}, {{1, {}}}, 0).nodes.at(0).passes_per_day,
                24.0 / interval.count(), 0.01)
        << length.count();
  }
}

TEST(ForecastTest, CrosslinkedNodesSharePassesByDemandAsFarAsTheirRoutesAllow) {
  const ClusterConfig cluster{.nodes = {{.id = 1}, {.id = 2}, {.id = 3}, {.id = 4, .role = Role::kStation}}};
  const WallTime start;
  const ContactPlan plan(0, {{1, 4, start, start + 1000s, BitRate::from_mbps(800), BitRate::from_mbps(8)}},
                         {{{1, 2, start, start + 24h, BitRate::from_mbps(1000)},
                           {2, 3, start, start + 24h, BitRate::from_mbps(80)}}});
  const Forecast forecast =
      compute_forecast(cluster, plan, {{1, {10e9, 1e9}}, {2, {60e9, 0}}, {3, {30e9, 3e9}}}, 0);
  for (const auto& [index, push_bytes, pull_bytes] :
       {std::tuple(0, 30e9, 0.25e9), {1, 60e9, 0.0}, {2, 10e9, 0.75e9}}) {
    EXPECT_NEAR(forecast.nodes[index].push.capacity_bytes, 0.955 * push_bytes, 1e6) << index;
    EXPECT_NEAR(forecast.nodes[index].pull.capacity_bytes, 0.955 * pull_bytes, 1e6) << index;
  }
}

TEST(ForecastTest, SharedPullsCrossAPassOnceForTheNodesThatReachIt) {
  const ClusterConfig cluster{.nodes = {{.id = 1}, {.id = 2}, {.id = 3}, {.id = 4, .role = Role::kStation}}};
  const WallTime start;
  const ContactPlan plan(0, {{1, 4, start, start + 1000s, BitRate::from_mbps(800), BitRate::from_mbps(24)}},
                         {{{1, 2, start, start + 24h, BitRate::from_mbps(1000)}}});
  for (const auto& [shared_fraction, pull_bytes] : {std::pair(0.0, 1.5e9), {0.5, 2e9}, {1.0, 3e9}}) {
    const Forecast forecast =
        compute_forecast(cluster, plan, {{1, {0, 5e9}}, {2, {0, 5e9}}, {3, {0, 5e9}}}, 0, shared_fraction);
    for (const int index : {0, 1}) {
      EXPECT_NEAR(forecast.nodes[index].pull.capacity_bytes, 0.955 * pull_bytes, 1e6) << shared_fraction;
      EXPECT_NEAR(forecast.nodes[index].shared_pull_capacity_bytes, 0.955 * 3e9, 1e6);
    }
    EXPECT_EQ(forecast.nodes[2].shared_pull_capacity_bytes, 0);
  }
}

}  // namespace
}  // namespace obt
