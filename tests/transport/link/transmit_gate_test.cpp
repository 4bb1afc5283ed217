// transmit = "planned" and the inhibit.
#include <gtest/gtest.h>

#include "transport/link/test_network.h"

namespace obt {
namespace {

class TransmitGateTest : public testing::TestWithParam<LinkProtocol> {
 protected:
  TransmitGateTest() {
    network.cluster.links = {{.from = kOrbital, .to = kStation, .protocol = GetParam()}};
    for (const NodeId node : {kOrbital, kStation}) network.start_node(node);
    network.set_plan({{3s, 6s, 10, 2}});
    network.set_passes({{0s, 30s, 10, 2}});
    network.offer_bundles(kOrbital, kStation);
    network.offer_bundles(kStation, kOrbital);
    network.filter_datagram = [this](const CapturedDatagram& datagram) {
      if (datagram.to != kArchive) send_times[datagram.from].push_back(network.scheduler.get_elapsed_time());
      return true;
    };
  }

  TestNetwork network{LinkProtocol::kCompact};
  std::map<NodeId, std::vector<Duration>> send_times;  // On space links.
};

TEST_P(TransmitGateTest, ConfinedNodesTransmitOnlyInThePlannedContact) {
  for (NodeConfig& node : network.cluster.nodes) node.transmit = TransmitPolicy::kPlanned;
  network.run_to(30s);
  for (const auto& [node, peer] : {std::pair(kOrbital, kStation), {kStation, kOrbital}}) {
    EXPECT_GE(send_times.at(node).front(), 3s);
    EXPECT_LT(send_times.at(node).back(), 6s);
    EXPECT_GT(network.get_record(peer, node).received_payload_bytes, 500'000);
    EXPECT_EQ(network.get_status(node, peer).state, ContactState::kClosed);
  }
}

TEST_P(TransmitGateTest, InhibitStopsSpaceLinksAtOnceUntilItIsCancelled) {
  network.connect_nodes(kStation, kArchive, {.delay = 5ms});
  network.get_link(kStation).request_contact(kArchive, MonotonicTime::max());
  for (const NodeId node : {kOrbital, kStation}) {
    network.scheduler.run_for(4s);
    ASSERT_EQ(network.get_status(kOrbital, kStation).state, ContactState::kOpen);
    network.get_link(node).set_inhibited(true);
    send_times.clear();
    network.scheduler.run_for(5s);
    EXPECT_FALSE(send_times.contains(node));
    EXPECT_EQ(network.get_status(kArchive, kStation).state, ContactState::kOpen);
    network.get_link(node).set_inhibited(false);
  }
  network.scheduler.run_for(1s);
  EXPECT_EQ(network.get_status(kOrbital, kStation).state, ContactState::kOpen);
}

INSTANTIATE_TEST_SUITE_P(Protocols, TransmitGateTest,
                         testing::Values(LinkProtocol::kCompact, LinkProtocol::kPlainLtp));

TEST(InhibitedStationTest, ReceivesWhatIsSentBlind) {
  TestNetwork network(LinkProtocol::kCompact);
  network.set_plan({{1s, 11s, 40}});
  network.set_passes({{1s, 11s, 40}});
  network.offer_bundles(kOrbital, kStation);
  network.run_to(3s);
  network.get_link(kStation).set_inhibited(true);
  network.run_to(13s);
  EXPECT_GT(network.compute_efficiency(kOrbital, kStation), 0.86);  // The sender needs 0.5 s to notice.
}

}  // namespace
}  // namespace obt
