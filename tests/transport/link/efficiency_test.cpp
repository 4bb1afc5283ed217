// Rate control and loss repair of the compact layer, in virtual time.
#include <gtest/gtest.h>

#include "transport/link/test_network.h"

namespace obt {
namespace {

constexpr TestPass kPass{.end = 21s, .downlink_mbps = 60};

TestPass create_pass(double downlink_mbps, Duration start = kPass.start, Duration end = kPass.end) {
  return {start, end, downlink_mbps};
}

class EfficiencyTest : public testing::Test {
 protected:
  double measure_downlink(const std::vector<TestPass>& plan, const std::vector<TestPass>& passes,
                          std::size_t mtu = kDefaultMtu) {
    network.set_plan(plan);
    network.set_passes(passes, mtu);
    network.offer_bundles(kOrbital, kStation);
    network.run_to(passes.back().end + 1s);
    return network.compute_efficiency(kOrbital, kStation);
  }
  void start_ground_flow(NodeId station) {
    network.get_link(station).request_contact(kArchive, network.get_loop(station).get_time() + 1min);
    network.offer_bundles(station, kArchive);
  }
  // Of both stations.
  std::array<double, 2> measure_ground_mbps(Duration duration) {
    const auto take_mbps = [&](NodeId station) {
      return std::exchange(network.get_record(kArchive, station).received_payload_bytes, 0) * 8e-6 /
             to_seconds(duration);
    };
    take_mbps(kStation);
    take_mbps(kSecondStation);
    network.scheduler.run_for(duration);
    return {take_mbps(kStation), take_mbps(kSecondStation)};
  }

  TestNetwork network{LinkProtocol::kCompact};
};

TEST_F(EfficiencyTest, FillsBothDirections) {
  network.offer_bundles(kStation, kOrbital);
  EXPECT_GT(
      measure_downlink({kPass}, {{.end = 21s, .downlink_mbps = 60, .loss_fraction = 0.08, .delay = 40ms}}),
      0.96);
  EXPECT_GT(network.compute_efficiency(kStation, kOrbital), 0.955);
}

TEST_F(EfficiencyTest, FeedbackAtFullRateTakesUnderHalfAPercentOfTheUplink) {
  network.set_plan({create_pass(1200)});
  network.set_passes({create_pass(1200)});
  network.offer_bundles(kOrbital, kStation);
  network.run_to(1s);
  const std::uint64_t earlier_bytes = network.get_status(kStation, kOrbital).sent_bytes;
  network.run_to(3s);
  EXPECT_LT(network.get_status(kStation, kOrbital).sent_bytes - earlier_bytes,
            0.004 * compute_capacity_bytes(BitRate::from_mbps(20), 2s));
}

TEST_F(EfficiencyTest, FindsLinkFasterThanPlan) {
  EXPECT_GT(measure_downlink({create_pass(30)}, {kPass}), 0.958);
}

TEST_F(EfficiencyTest, SlowsToLinkSlowerThanPlan) {
  EXPECT_GT(measure_downlink({create_pass(120)}, {kPass}), 0.96);
  const ChannelCounters& counters = network.channels.at({kOrbital, kStation})->get_counters();
  EXPECT_LT(counters.queue_dropped_packets, counters.serialized_packets / 40);
}

TEST_F(EfficiencyTest, FollowsUnplannedRateSteps) {
  EXPECT_GT(
      measure_downlink({kPass}, {create_pass(30, 1s, 5s), create_pass(60, 5s, 9s), create_pass(120, 9s, 13s),
                                 create_pass(60, 13s, 17s), create_pass(30, 17s, 21s)}),
      0.945);
}

TEST_F(EfficiencyTest, LongerPathAndHigherLossAreNotCongestion) {
  EXPECT_GT(measure_downlink({kPass}, {{1s, 11s, 60, 20, 0.03, 20ms}, {11s, 21s, 60, 20, 0.08, 40ms}}), 0.95);
}

TEST_F(EfficiencyTest, BurstyLossDoesNotLowerTheRate) {
  EXPECT_GT(measure_downlink({kPass},
                             {{.end = 21s, .downlink_mbps = 60, .loss_fraction = 0.08, .burst_packets = 10}}),
            0.955);
}

TEST_F(EfficiencyTest, DegradesSmoothlyAtExtremeLossAndDelay) {
  EXPECT_GT(measure_downlink({kPass}, {{1s, 21s, 60, 20, 0.3, 300ms}}), 0.8);
}

TEST_F(EfficiencyTest, SlowUplinkCarriesTheReportsOfAFastLossyDownlink) {
  const TestPass pass{1s, 21s, 1200, 0.2, 0.3, 300ms};
  EXPECT_GT(measure_downlink({pass}, {pass}), 0.58);
}

TEST_F(EfficiencyTest, StandingQueueCoversFrequentSenderStalls) {
  for (Duration time = 2s; time < kPass.end; time += 30ms) {
    network.scheduler.schedule_at(time, [&] { network.get_loop(kOrbital).pause(); });
    network.scheduler.schedule_at(time + 20ms, [&] { network.get_loop(kOrbital).resume(); });
  }
  const TestPass pass{1s, 21s, 12, 0.4};
  EXPECT_GT(measure_downlink({pass}, {pass}), 0.95);
}

TEST_F(EfficiencyTest, CutoffDeliversTheReceivedPartsOfIncompleteBundles) {
  EXPECT_GT(measure_downlink({kPass}, {create_pass(60, 1s, 6s)}), 0.954);
  const auto& reported = network.get_record(kOrbital, kStation).partial_deliveries;
  std::size_t matched_count = 0;
  for (const auto& [token, received_ranges] : network.get_record(kStation, kOrbital).partial_bundles) {
    if (!reported.contains(token)) continue;
    EXPECT_EQ(reported.at(token) - received_ranges, IntervalSet());
    ++matched_count;
  }
  EXPECT_GT(matched_count, 0);
}

TEST_F(EfficiencyTest, ErasureCodingCarriesAPassWithoutUplink) {
  EXPECT_GT(measure_downlink({kPass}, {{1s, 21s, 60, 0}}), 0.885);
}

TEST_F(EfficiencyTest, StationWithWrongClockAcceptsBlindBundles) {
  network.get_loop(kStation).set_wall_clock_offset(3min);
  EXPECT_GT(measure_downlink({kPass}, {{1s, 21s, 60, 0}}), 0.885);
}

TEST_F(EfficiencyTest, UsesLargerMtu) { EXPECT_GT(measure_downlink({kPass}, {kPass}, 9000), 0.98); }

TEST_F(EfficiencyTest, SmallBundlesSharePackets) {
  network.get_record(kOrbital, kStation).draw_payload_size = [] { return 850; };
  EXPECT_GT(measure_downlink({kPass}, {kPass}), 0.96 * 850 / (850 + RecordingClient::kBundleOverheadBytes));
}

TEST_F(EfficiencyTest, EndOfDataNeedsNoRetransmissionRound) {
  network.set_plan({kPass});
  network.set_passes({kPass});
  network.offer_bundles(kOrbital, kStation, 50);
  ASSERT_TRUE(
      network.scheduler.run_until([&] { return network.get_record(kOrbital, kStation).is_exhausted; }, 10s));
  network.channels.erase({kStation, kOrbital});  // No report can name a loss in the last bundle.
  network.scheduler.run_for(110ms);  // That bundle takes 50 ms, its repair symbols 15 ms, and the path 45 ms.
  EXPECT_EQ(network.get_record(kStation, kOrbital).received_tokens.size(), 50);
}

TEST_F(EfficiencyTest, UrgentControlMessageDoesNotWaitForALostPredecessor) {
  const TestPass pass{.loss_fraction = 0};
  network.set_plan({pass});
  network.set_passes({pass});
  network.offer_bundles(kOrbital, kStation);
  network.run_to(2s);
  network.filter_datagram = [](const CapturedDatagram& datagram) { return datagram.from != kOrbital; };
  network.get_link(kOrbital).send_control_message(kStation, {1}, 0s);
  network.scheduler.run_for(35ms);
  network.filter_datagram = nullptr;
  network.get_link(kOrbital).send_control_message(kStation, {2}, 0s);
  network.scheduler.run_for(pass.delay + 20ms);
  EXPECT_EQ(network.get_record(kStation, kOrbital).control_messages, (std::vector<Bytes>{{1}, {2}}));
}

TEST_F(EfficiencyTest, GroundLinkRampsUpWithoutAnEstimate) {
  network.connect_nodes(kStation, kArchive, {.rate = BitRate::from_mbps(10000), .delay = 1ms});
  start_ground_flow(kStation);
  network.run_to(300ms);
  EXPECT_GT(measure_ground_mbps(200ms)[0], 9400);
}

TEST_F(EfficiencyTest, GroundLinkIgnoresRandomLoss) {
  network.connect_nodes(kStation, kArchive,
                        {.rate = BitRate::from_mbps(200), .loss_fraction = 0.2, .delay = 15ms});
  start_ground_flow(kStation);
  network.run_to(3s);
  EXPECT_GT(measure_ground_mbps(3s)[0], 0.9 * 160);
}

TEST_F(EfficiencyTest, GroundFlowsShareABottleneckFairly) {
  for (const NodeId station : {kStation, kSecondStation}) {
    network.connect_nodes(station, kArchive, {.rate = BitRate::from_mbps(100), .delay = 15ms});
  }
  network.channels[{kSecondStation, kArchive}] = network.channels[{kStation, kArchive}];
  start_ground_flow(kStation);
  network.run_to(3s);
  start_ground_flow(kSecondStation);
  network.run_to(8s);
  const auto [first_mbps, second_mbps] = measure_ground_mbps(10s);
  EXPECT_GT(first_mbps + second_mbps, 93);
  EXPECT_NEAR(first_mbps, second_mbps, 20);
}

}  // namespace
}  // namespace obt
