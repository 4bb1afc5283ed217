// Forged, altered, replayed and wrong-key packets change nothing and are counted.
#include <gmock/gmock.h>

#include "transport/link/test_network.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum ContactState;

class AuthenticationTest : public testing::Test {
 protected:
  AuthenticationTest() {
    const std::vector<TestPass> passes{{.loss_fraction = 0}, {.start = 10s, .end = 20s, .loss_fraction = 0}};
    network.set_plan(passes);
    network.set_passes(passes);
  }

  // Returns datagrams that the station has received: beacons, five bundles and one control message.
  std::vector<CapturedDatagram> capture_traffic() {
    std::vector<CapturedDatagram> datagrams;
    network.run_to(1s);
    network.filter_datagram = [&](const CapturedDatagram& datagram) {
      if (datagram.to == kStation) datagrams.push_back(datagram);
      return true;
    };
    network.run_to(1200ms);
    network.offer_bundles(kOrbital, kStation, 5);
    network.get_link(kOrbital).send_control_message(kStation, {42}, 0s);
    network.run_to(1400ms);
    network.filter_datagram = nullptr;
    network.run_to(1500ms);
    return datagrams;
  }
  void deliver_datagrams(const std::vector<CapturedDatagram>& datagrams) {
    for (const CapturedDatagram& datagram : datagrams) network.deliver_datagram(datagram);
    network.scheduler.run_for(1s);
  }
  std::uint64_t count_rejected_packets(NodeId node = kStation) {
    const RejectedPacketCounts counts = network.get_link(node).get_rejected_packet_counts();
    return counts.malformed + counts.unauthenticated + counts.replayed;
  }
  void expect_all_rejected(const std::vector<CapturedDatagram>& datagrams) {
    const PeerRecord earlier = get_receiver();
    const std::uint64_t earlier_count = count_rejected_packets();
    deliver_datagrams(datagrams);
    EXPECT_EQ(count_rejected_packets() - earlier_count, datagrams.size());
    EXPECT_EQ(get_receiver().states, earlier.states);
    EXPECT_EQ(get_receiver().received_tokens, earlier.received_tokens);
    EXPECT_EQ(get_receiver().control_messages, earlier.control_messages);
  }
  PeerRecord& get_receiver() { return network.get_record(kStation, kOrbital); }

  TestNetwork network{LinkProtocol::kCompact};
  SeededRandom random{1};
};

TEST_F(AuthenticationTest, RejectsRandomDatagrams) {
  capture_traffic();
  std::vector<CapturedDatagram> datagrams;
  while (datagrams.size() < 5000) {
    datagrams.push_back(
        {kOrbital, kStation, random.draw_bytes(random.draw_integer(0, random.draw_bool(0.9) ? 100 : 20000))});
  }
  expect_all_rejected(datagrams);
}

TEST_F(AuthenticationTest, RejectsAlteredAndTruncatedDatagramsAsInvalid) {
  std::vector<CapturedDatagram> altered;
  for (const CapturedDatagram& datagram : capture_traffic()) {
    for (std::size_t index = 0; index < datagram.bytes.size(); index += index < 30 ? 1 : 37) {
      altered.emplace_back(datagram).bytes[index] ^= 1 << random.draw_integer(0, 7);
      altered.emplace_back(datagram).bytes.resize(index);
    }
  }
  expect_all_rejected(altered);
  EXPECT_EQ(network.get_link(kStation).get_rejected_packet_counts().replayed, 0);
}

TEST_F(AuthenticationTest, RejectsReplayDuringAndAfterTheContactAndInTheNextOne) {
  const std::vector<CapturedDatagram> datagrams = capture_traffic();
  ASSERT_EQ(get_receiver().received_tokens.size(), 5);
  for (const Duration time : {2s, 8s, 12s}) {
    network.run_to(time);
    expect_all_rejected(datagrams);
  }
}

TEST_F(AuthenticationTest, ReplayToRestartedNodeOpensNoContact) {
  network.get_link(kOrbital).set_beacon_payload(kStation, {1});
  const std::vector<CapturedDatagram> datagrams = capture_traffic();
  network.stop_node(kOrbital);
  network.scheduler.run_for(100ms);
  network.start_node(kStation);
  deliver_datagrams(datagrams);
  EXPECT_THAT(get_receiver().states, IsEmpty());
  EXPECT_THAT(get_receiver().beacon_payloads, IsEmpty());
  EXPECT_THAT(get_receiver().control_messages, IsEmpty());
  EXPECT_THAT(get_receiver().received_tokens, IsEmpty());
}

TEST_F(AuthenticationTest, ReplayOfEarlierBootsDoesNotBreakLiveContact) {
  const std::vector<CapturedDatagram> datagrams = capture_traffic();
  network.stop_node(kOrbital);
  network.scheduler.run_for(100ms);
  network.start_node(kStation);
  network.start_node(kOrbital);
  network.scheduler.run_for(300ms);
  expect_all_rejected(datagrams);
  EXPECT_THAT(get_receiver().states, ElementsAre(kOpen));
}

TEST_F(AuthenticationTest, RejectsDatagramsForAnotherReceiver) {
  std::vector<CapturedDatagram> datagrams = capture_traffic();
  for (const NodeId receiver : {kSecondStation, kOrbital}) {
    for (CapturedDatagram& datagram : datagrams) datagram.to = receiver;
    const std::uint64_t earlier_count = count_rejected_packets(receiver);
    deliver_datagrams(datagrams);
    EXPECT_EQ(count_rejected_packets(receiver) - earlier_count, datagrams.size());
  }
}

TEST_F(AuthenticationTest, WrongKeyOpensNoContact) {
  network.get_keys(kOrbital).set_key_versions({9});
  network.offer_bundles(kOrbital, kStation, 5);
  network.run_to(3s);
  EXPECT_THAT(get_receiver().states, IsEmpty());
  EXPECT_THAT(get_receiver().received_tokens, IsEmpty());
  EXPECT_GT(network.get_link(kStation).get_rejected_packet_counts().unauthenticated, 100);
}

TEST_F(AuthenticationTest, RotationKeepsContactUntilTheOldKeyIsRetired) {
  const std::vector<CapturedDatagram> datagrams = capture_traffic();
  const auto set_key_versions = [&](const std::vector<std::uint8_t>& versions) {
    for (const NodeId node : {kOrbital, kStation}) {
      network.get_keys(node).set_key_versions(versions);
      network.scheduler.run_for(300ms);
    }
  };
  set_key_versions({1, 2});
  set_key_versions({2, 1});
  EXPECT_THAT(get_receiver().states, ElementsAre(kOpen));
  set_key_versions({2});
  expect_all_rejected(datagrams);
  network.offer_bundles(kOrbital, kStation, 5);
  network.scheduler.run_for(300ms);
  EXPECT_EQ(get_receiver().received_tokens.size(), 10);
}

}  // namespace
}  // namespace obt
