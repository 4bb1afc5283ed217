// Contacts, bundles and control messages, over both convergence layers.
#include <gmock/gmock.h>

#include "transport/link/test_network.h"

namespace obt {
namespace {

using testing::ElementsAre;
using enum ContactState;

class ContactTest : public testing::TestWithParam<LinkProtocol> {
 protected:
  void plan_pass(const TestPass& pass) {
    network.set_plan({pass});
    network.set_passes({pass});
  }
  bool is_open(NodeId first = kOrbital, NodeId second = kStation) {
    return network.get_status(first, second).state == kOpen &&
           network.get_status(second, first).state == kOpen;
  }
  bool wait_for_new_bundle(Duration timeout) {
    const std::size_t earlier_count = get_receiver().received_tokens.size();
    return network.scheduler.run_until([&] { return get_receiver().received_tokens.size() > earlier_count; },
                                       timeout);
  }
  void expect_all_delivered_once(std::uint64_t bundle_count) {
    ASSERT_EQ(get_sender().outcomes.size(), bundle_count);
    for (const auto& [token, outcome] : get_sender().outcomes) {
      ASSERT_EQ(outcome, BundleOutcome::kDelivered) << "token=" << token;
      ASSERT_EQ(get_receiver().received_tokens.count(token), 1) << "token=" << token;
    }
  }
  PeerRecord& get_sender() { return network.get_record(kOrbital, kStation); }
  PeerRecord& get_receiver() { return network.get_record(kStation, kOrbital); }

  TestNetwork network{GetParam()};
};

TEST_P(ContactTest, DeliversBundlesOfEverySizeAroundPacketBoundaries) {
  plan_pass({});
  get_sender().draw_payload_size = [size = std::size_t{0}]() mutable { return size++; };
  network.offer_bundles(kOrbital, kStation, 3200);
  network.run_to(5900ms);
  expect_all_delivered_once(3200);
}

TEST_P(ContactTest, DeliversWhenEverySecondPacketIsLost) {
  plan_pass({.end = 20s, .loss_fraction = 0});
  network.run_to(2s);
  network.filter_datagram = [counts = std::map<NodeId, int>()](const CapturedDatagram& datagram) mutable {
    return ++counts[datagram.to] % 2 == 0;
  };
  network.offer_bundles(kOrbital, kStation, 30);
  network.run_to(19s);
  expect_all_delivered_once(30);
}

TEST_P(ContactTest, DetectsCutoffAndReportsAccurateOutcomes) {
  network.set_plan({{}});
  network.set_passes({{.end = 3s}});
  network.offer_bundles(kOrbital, kStation);
  network.run_to(3600ms);
  EXPECT_THAT(get_sender().states, ElementsAre(kBlind, kOpen, kClosed, kBlind));
  network.run_to(60s);
  EXPECT_THAT(get_receiver().states, ElementsAre(kOpen, kClosed));
  EXPECT_EQ(get_sender().outcomes.size(), get_sender().taken_bundle_count);
  for (const auto& [token, outcome] : get_sender().outcomes) {
    if (outcome == BundleOutcome::kUnknown) continue;
    ASSERT_EQ(outcome == BundleOutcome::kDelivered, get_receiver().received_tokens.contains(token))
        << "token=" << token;
  }
}

TEST_P(ContactTest, PlannedEndClosesAtOnceIfAnotherContactIsOpen) {
  plan_pass({});
  network.connect_nodes(kOrbital, kSecondStation, {.delay = 30ms});
  network.offer_bundles(kOrbital, kStation);
  network.run_to(6120ms);
  EXPECT_THAT(get_sender().states, ElementsAre(kBlind, kOpen, kClosed));
  EXPECT_THAT(network.get_record(kOrbital, kSecondStation).states, ElementsAre(kOpen));
}

TEST_P(ContactTest, ControlMessagesArriveOnceAndInOrderUnderHeavyBurstyLoss) {
  plan_pass({.end = 60s, .loss_fraction = 0.3, .delay = 300ms, .burst_packets = 5});
  network.run_to(3s);
  SeededRandom random(1);
  std::vector<Bytes> messages{{}, random.draw_bytes(kMaximumControlMessageBytes)};
  while (messages.size() < 500) messages.push_back(random.draw_bytes(random.draw_integer(1, 3000)));
  for (const Bytes& message : messages) {
    network.get_link(kStation).send_control_message(kOrbital, message, 25ms);
    network.scheduler.run_for(20ms);
  }
  network.run_to(59s);
  EXPECT_TRUE(get_sender().control_messages == messages);
  EXPECT_THAT(get_sender().states, ElementsAre(kBlind, kOpen));
}

TEST_P(ContactTest, LateStartReportsOnlyLostBundlesAsBlindLoss) {
  network.set_plan({{}});
  network.set_passes({{.start = 4s}});
  network.offer_bundles(kOrbital, kStation);
  network.run_to(4100ms);
  EXPECT_GT(get_sender().blind_loss_end_token, get_sender().taken_bundle_count / 2);
  network.run_to(5s);
  ASSERT_FALSE(get_receiver().received_tokens.empty());
  EXPECT_GE(*get_receiver().received_tokens.begin(), get_sender().blind_loss_end_token);
}

TEST_P(ContactTest, LateUplinkIsNotBlindLoss) {
  network.set_plan({{}});
  network.set_passes({{.end = 3s, .uplink_mbps = 0}, {.start = 3s}});
  network.offer_bundles(kOrbital, kStation);
  network.run_to(4s);
  EXPECT_THAT(get_sender().states, ElementsAre(kBlind, kOpen));
  EXPECT_EQ(get_sender().blind_loss_end_token, 0);
}

TEST_P(ContactTest, FindsUnplannedContact) {
  network.set_passes({{}});
  network.run_to(1250ms);
  EXPECT_TRUE(is_open());
}

TEST_P(ContactTest, NodeWithTransfersFindsUnplannedContactInLargeFleetWithin2Seconds) {
  for (NodeId id = kArchive + 1; id <= 1152; ++id)
    network.cluster.nodes.push_back({std::to_string(id), id, id <= 130 ? Role::kStation : Role::kOrbital});
  std::vector<TestPass> passes;
  for (Duration start = 10s; start < 300s; start += 33300ms)
    passes.push_back({.start = start, .end = start + 3s, .downlink_mbps = 1, .loss_fraction = 0});
  network.set_passes(passes);
  network.offer_bundles(kOrbital, kStation);
  for (const TestPass& pass : passes) {
    network.run_to(pass.start + 2100ms);
    EXPECT_TRUE(is_open()) << "start_ms=" << pass.start / 1ms;
  }
}

TEST_P(ContactTest, SearchesLessOftenFarFromPlannedWindows) {
  network.set_plan({{.start = 2h, .end = 2h + 8min}});
  network.set_passes({{.start = 60s, .end = 70s, .loss_fraction = 0}});
  int beacon_count = 0;
  network.filter_datagram = [&](const CapturedDatagram& datagram) {
    beacon_count += datagram.to == kStation;
    return true;
  };
  network.run_to(60s);
  EXPECT_LE(beacon_count, 40);
  network.run_to(61700ms);
  EXPECT_TRUE(is_open());
}

TEST_P(ContactTest, FindsContactWhenBothClocksAreMinutesOff) {
  plan_pass({});
  network.get_loop(kOrbital).set_wall_clock_offset(5min);
  network.get_loop(kStation).set_wall_clock_offset(-3min);
  network.run_to(1300ms);
  EXPECT_TRUE(is_open());
}

TEST_P(ContactTest, DeliversBeaconPayloadOnce) {
  plan_pass({});
  const Bytes payload(kMaximumBeaconPayloadBytes, 7);
  network.get_link(kStation).set_beacon_payload(kOrbital, payload);
  network.run_to(2s);
  EXPECT_THAT(get_sender().beacon_payloads, ElementsAre(payload));
}

TEST_P(ContactTest, RestartedStationTakesDataWithin300Milliseconds) {
  plan_pass({.end = 20s, .loss_fraction = 0});
  network.offer_bundles(kOrbital, kStation);
  for (const Duration downtime : {0ms, 200ms, 3000ms}) {
    network.scheduler.run_for(2s);
    const BootId earlier_boot_id = network.get_status(kOrbital, kStation).peer_boot_id;
    network.stop_node(kStation);
    network.scheduler.run_for(downtime);
    network.start_node(kStation);
    EXPECT_TRUE(wait_for_new_bundle(300ms)) << "downtime_ms=" << downtime / 1ms;
    network.scheduler.run_for(100ms);
    EXPECT_NE(network.get_status(kOrbital, kStation).peer_boot_id, earlier_boot_id);
  }
}

// A restart can leave each end paired with a session that the other has closed.
TEST_P(ContactTest, GroundContactSettlesAfterARestartWhileItOpens) {
  network.connect_nodes(kStation, kArchive, {.rate = BitRate::from_mbps(2), .delay = 20ms});
  SeededRandom random(1);
  for (int round = 0; round < 200; ++round) {
    for (const auto& [node, peer] :
         {std::pair(kStation, kArchive), {kArchive, kStation}, {kStation, kArchive}}) {
      network.start_node(node);
      network.get_link(node).request_contact(peer, network.get_loop(node).get_time() + 1min);
      network.scheduler.run_for(random.draw_duration(0ms, 30ms));
    }
    network.scheduler.run_for(2s);
    ASSERT_TRUE(is_open(kStation, kArchive)) << "round=" << round;
    ASSERT_LE(std::ranges::count(network.get_record(kStation, kArchive).states, kOpen), 4)
        << "round=" << round;
  }
}

TEST_P(ContactTest, BriefStallOfEitherEndKeepsContactOpen) {
  plan_pass({});
  network.offer_bundles(kOrbital, kStation);
  for (const NodeId node : {kOrbital, kStation}) {
    network.scheduler.run_for(2s);
    network.get_loop(node).pause();
    network.scheduler.run_for(350ms);
    network.get_loop(node).resume();
  }
  network.run_to(5900ms);
  EXPECT_THAT(get_sender().states, ElementsAre(kBlind, kOpen));
}

TEST_P(ContactTest, DiscoversSmallerMtu) {
  for (const std::size_t mtu : {1400, 1000, 576, 300}) {
    const Duration now = network.scheduler.get_elapsed_time();
    const TestPass pass{.start = now + 1s, .end = now + 3s, .downlink_mbps = 20};
    network.set_plan({pass});
    network.set_passes({pass}, mtu);
    network.offer_bundles(kOrbital, kStation);
    EXPECT_TRUE(wait_for_new_bundle(2s)) << "mtu=" << mtu;
    network.run_to(now + 4s);
  }
}

TEST_P(ContactTest, GroundContactStaysOpenOnlyWhileRequested) {
  network.connect_nodes(kStation, kArchive, {.delay = 15ms});
  network.get_link(kStation).request_contact(kArchive, network.get_loop(kStation).get_time() + 10s);
  network.run_to(40ms);
  EXPECT_TRUE(is_open(kStation, kArchive));
  network.run_to(10s);
  EXPECT_THAT(network.get_record(kArchive, kStation).states, ElementsAre(kOpen));
  network.run_to(11500ms);
  const std::uint64_t sent_bytes = network.get_status(kStation, kArchive).sent_bytes;
  network.run_to(30s);
  EXPECT_THAT(network.get_record(kArchive, kStation).states, ElementsAre(kOpen, kClosed));
  EXPECT_EQ(network.get_status(kStation, kArchive).sent_bytes, sent_bytes);
}

TEST_P(ContactTest, GroundContactClosesAfterSilenceAndReopens) {
  network.connect_nodes(kStation, kArchive, {.delay = 15ms});
  network.get_link(kStation).request_contact(kArchive, network.get_loop(kStation).get_time() + 1min);
  network.run_to(1s);
  network.stop_node(kArchive);
  network.run_to(2500ms);
  EXPECT_EQ(network.get_status(kStation, kArchive).state, kClosed);
  network.run_to(20s);
  network.start_node(kArchive);
  network.run_to(20300ms);
  EXPECT_TRUE(is_open(kStation, kArchive));
}

TEST_P(ContactTest, UnusedGroundContactClosesAtEveryKeepAlivePhase) {
  network.connect_nodes(kStation, kArchive, {.delay = 15ms});
  network.get_link(kStation).request_contact(kArchive, MonotonicTime::max());
  for (int round = 1; round <= 50; ++round) {
    const Duration stop_time = round * 5010ms;
    network.run_to(stop_time);
    ASSERT_TRUE(is_open(kStation, kArchive)) << "round=" << round;
    network.stop_node(kArchive);
    network.run_to(stop_time + 1500ms);
    ASSERT_EQ(network.get_status(kStation, kArchive).state, kClosed) << "round=" << round;
    network.start_node(kArchive);
  }
}

TEST_P(ContactTest, DormantGroundContactSendsOneReportIn8Seconds) {
  network.connect_nodes(kStation, kArchive, {.delay = 15ms});
  network.get_link(kStation).maintain_contact(kArchive);
  network.run_to(4s);
  int datagram_count = 0;
  network.filter_datagram = [&](const CapturedDatagram& datagram) {
    datagram_count += datagram.from != kOrbital;
    return true;
  };
  network.run_to(84s);
  EXPECT_EQ(datagram_count, 20);
  EXPECT_THAT(network.get_record(kArchive, kStation).states, ElementsAre(kOpen));
  network.stop_node(kStation);
  network.run_to(93s);
  EXPECT_EQ(network.get_status(kArchive, kStation).state, kClosed);
}

TEST_P(ContactTest, DormantGroundContactSurvivesPacketLoss) {
  network.connect_nodes(kStation, kArchive, {.loss_fraction = 0.2, .delay = 15ms});
  network.get_link(kStation).maintain_contact(kArchive);
  network.run_to(1h);
  EXPECT_THAT(network.get_record(kArchive, kStation).states, ElementsAre(kOpen));
}

TEST_P(ContactTest, DormantGroundContactDetectsFailureAtNextUse) {
  network.connect_nodes(kStation, kArchive, {.delay = 15ms});
  LinkLayer& link = network.get_link(kStation);
  link.maintain_contact(kArchive);
  const std::array<std::function<void()>, 3> uses{
      [&] { link.request_contact(kArchive, network.get_loop(kStation).get_time() + 2s); },
      [&] { link.send_control_message(kArchive, {1}, 0s); },
      [&] { network.offer_bundles(kStation, kArchive, 1); }};
  for (int round = 1; round <= 90; ++round) {
    network.run_to(round * 16090ms);
    ASSERT_TRUE(is_open(kStation, kArchive)) << "round=" << round;
    network.stop_node(kArchive);
    uses[round % uses.size()]();
    network.scheduler.run_for(1500ms);
    ASSERT_EQ(network.get_status(kStation, kArchive).state, kClosed) << "round=" << round;
    network.start_node(kArchive);
  }
}

TEST_P(ContactTest, ConvergesAfterRandomRestartsPausesAndClockSteps) {
  plan_pass({.end = 1h, .downlink_mbps = 2, .uplink_mbps = 2, .loss_fraction = 0.1});
  SeededRandom random(2);
  for (int round = 0; round < 200; ++round) {
    SCOPED_TRACE(testing::Message() << "round=" << round);
    for (auto fault_count = random.draw_integer(1, 4); fault_count > 0; --fault_count) {
      const NodeId node = random.draw_bool(0.5) ? kOrbital : kStation;
      if (random.draw_bool(0.5)) network.start_node(node);
      if (random.draw_bool(0.3))
        network.get_loop(node).set_wall_clock_offset(random.draw_duration(0s, 20s) - 10s);
      if (random.draw_bool(0.3)) network.get_loop(node).pause();
      network.scheduler.run_for(random.draw_duration(0ms, random.draw_bool(0.5) ? 60ms : 900ms));
      network.get_loop(node).resume();
    }
    network.offer_bundles(kOrbital, kStation, 100);
    network.scheduler.run_for(1500ms);
    ASSERT_TRUE(is_open());
    get_receiver().control_messages.clear();
    network.get_link(kOrbital).send_control_message(kStation, {1}, 0s);
    ASSERT_TRUE(wait_for_new_bundle(2s));
    network.scheduler.run_for(1500ms);
    ASSERT_THAT(get_receiver().control_messages, ElementsAre(Bytes{1}));
  }
}

INSTANTIATE_TEST_SUITE_P(Ltp, ContactTest, testing::Values(LinkProtocol::kLtp));
INSTANTIATE_TEST_SUITE_P(Compact, ContactTest, testing::Values(LinkProtocol::kCompact));

// The sizes cover every position of a bundle's end in its last symbol.
TEST(CompactContactTest, RepairsALostSymbolOfABundleOfAnySize) {
  TestNetwork network(LinkProtocol::kCompact);
  const TestPass pass{.end = 1h, .loss_fraction = 0.3};
  network.set_plan({pass});
  network.set_passes({pass});
  network.run_to(2s);
  constexpr std::size_t kBundleCount = 1500;
  for (std::size_t index = 0; index < kBundleCount; ++index) {
    network.get_record(kOrbital, kStation).draw_payload_size = [index] { return 20'000 + index; };
    network.offer_bundles(kOrbital, kStation, 1);
    network.scheduler.run_for(20ms);
  }
  network.scheduler.run_for(5s);
  EXPECT_EQ(network.get_record(kStation, kOrbital).received_tokens.size(), kBundleCount);
}

// RecordingClient compares each partial bundle with the bytes that were sent.
TEST(PartialBundleTest, HoldsOnlyItsOwnBytesUnderLossBurstsIdleGapsAndMtuChanges) {
  std::size_t partial_count = 0;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    SeededRandom random(seed);
    TestNetwork network(LinkProtocol::kCompact, seed);
    std::vector<TestPass> passes;
    for (Duration start = 1s; start < 10s; start += 2s)
      passes.push_back(
          {start, start + random.draw_duration(100ms, 600ms), 20, seed % 4 == 0 ? 0.0 : 2, 0.2, 30ms, 12});
    network.set_plan(passes);
    network.set_passes(passes, seed % 3 == 0 ? 1100 : kDefaultMtu);
    network.get_record(kOrbital, kStation).draw_payload_size = [&] {
      return 1 + random.draw_bits() % 50'000;
    };
    for (Duration time = 1s; time < 12s; time += 50ms) {
      network.get_record(kOrbital, kStation).pending_bundle_count = 0;
      network.offer_bundles(kOrbital, kStation, 3);
      network.run_to(time);
    }
    partial_count += network.get_record(kStation, kOrbital).partial_bundles.size();
  }
  EXPECT_GT(partial_count, 100);
}

}  // namespace
}  // namespace obt
