// Efficiency behind real modems: shallow queues, policers, slow or absent uplinks, small MTUs and bit errors.
#include <gtest/gtest.h>

#include "transport/link/test_network.h"

namespace obt {
namespace {

class ModemTest : public testing::Test {
 protected:
  double measure_downlink(const TestPass& plan, const std::vector<TestPass>& passes,
                          std::size_t mtu = kDefaultMtu) {
    network.set_plan({plan});
    network.set_passes(passes, mtu);
    network.offer_bundles(kOrbital, kStation);
    network.run_to(passes.back().end + 5s);
    return network.compute_efficiency(kOrbital, kStation);
  }

  TestNetwork network{LinkProtocol::kCompact};
};

// The second parameter is the planned rate over the real one.
class ShallowBufferTest : public ModemTest,
                          public testing::WithParamInterface<std::tuple<RateLimiter, double>> {};

TEST_P(ShallowBufferTest, FillsBothDirections) {
  const auto [limiter, plan_ratio] = GetParam();
  const TestPass pass{
      .end = 21s, .downlink_mbps = 60, .downlink_limiter = limiter, .uplink_limiter = limiter};
  network.offer_bundles(kStation, kOrbital);
  EXPECT_GT(measure_downlink({pass.start, pass.end, 60 * plan_ratio, 20 * plan_ratio}, {pass}), 0.945);
  EXPECT_GT(network.compute_efficiency(kStation, kOrbital), 0.94);
  const ChannelCounters& counters = network.channels.at({kOrbital, kStation})->get_counters();
  EXPECT_LT(counters.queue_dropped_packets, counters.serialized_packets / 3);
}

INSTANTIATE_TEST_SUITE_P(Limiters, ShallowBufferTest,
                         testing::Combine(testing::Values(RateLimiter{2ms}, RateLimiter{5ms},
                                                          RateLimiter{2ms, LimiterKind::kPolicer}),
                                          testing::Values(1.0, 0.3, 2.0)));

TEST_F(ModemTest, HighRandomLossDoesNotLowerTheRateOfAShallowQueue) {
  const TestPass first{.end = 11s, .downlink_mbps = 60, .loss_fraction = 0.03, .downlink_limiter = {2ms}};
  const TestPass second{11s, 21s, 60, 20, 0.3, 30ms, 1, {2ms}};
  EXPECT_GT(measure_downlink({1s, 21s, 60}, {first, second}), 0.93);
}

TEST_F(ModemTest, UplinkThatIsPlannedAtZeroCarriesOnlyProbes) {
  const TestPass pass{1s, 21s, 10, 0};
  network.set_plan({pass});
  network.set_passes({pass});
  network.offer_bundles(kOrbital, kStation);
  network.offer_bundles(kStation, kOrbital);
  network.run_to(pass.end);
  EXPECT_LT(network.get_status(kStation, kOrbital).sent_bytes, compute_capacity_bytes({10'000}, pass.end));
}

TEST_F(ModemTest, ProbesFindAnUplinkThatIsPlannedAtZero) {
  network.offer_bundles(kStation, kOrbital);
  measure_downlink({1s, 21s, 10, 0}, {{1s, 21s, 10, 10}});
  EXPECT_GT(network.compute_efficiency(kStation, kOrbital), 0.93);
}

TEST_F(ModemTest, LateUplinkOf9600BitsPerSecondSustainsAFastDownlink) {
  const TestPass plan{1s, 26s, 300, 0.0096};
  const TestPass late_part{
      .start = 4s, .end = plan.end, .downlink_mbps = 300, .uplink_mbps = 0.0096, .uplink_limiter = {1min}};
  EXPECT_GT(measure_downlink(plan, {{1s, 4s, 300, 0}, late_part}), 0.925);
}

TEST_F(ModemTest, BlindPassFitsAnMtuOf1400) {
  EXPECT_GT(measure_downlink({1s, 21s, 60}, {{1s, 21s, 60, 0}}, 1400), 0.885);
}

TEST_F(ModemTest, BlindPassFitsIpv6) {
  network.header_bytes = kIpv6UdpHeaderBytes;
  EXPECT_GT(measure_downlink({1s, 21s, 60}, {{1s, 21s, 60, 0}}), 0.87);
  EXPECT_EQ(network.channels.at({kOrbital, kStation})->get_counters().queue_dropped_packets, 0);
}

TEST_F(ModemTest, BlindPassUsesTheConfiguredMtu) {
  network.cluster.space_mtu = 600;
  EXPECT_GT(measure_downlink({1s, 21s, 20}, {{1s, 21s, 20, 0}}, 600), 0.84);
}

TEST_F(ModemTest, PlainLtpFitsIpv6WithAnMtuOf1400) {
  network.cluster.links = {{.from = kOrbital, .to = kStation, .protocol = LinkProtocol::kPlainLtp}};
  network.header_bytes = kIpv6UdpHeaderBytes;
  for (const NodeId node : {kOrbital, kStation}) network.start_node(node);
  EXPECT_GT(measure_downlink({1s, 11s, 60}, {{1s, 11s, 60}}, 1400), 0.91);
}

TEST_F(ModemTest, BitErrorsEndTheUseOfJumboFrames) {
  const TestPass pass{.end = 21s, .loss_fraction = 0, .bit_error_rate = 5e-6};
  EXPECT_GT(measure_downlink(pass, {pass}, 9000), 0.908);  // Jumbo frames give 0.7.
}

}  // namespace
}  // namespace obt
