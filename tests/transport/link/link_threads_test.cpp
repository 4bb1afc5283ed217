// What the link threads do while the engine is busy, and how the two agree on a contact.
#include <gmock/gmock.h>

#include "transport/link/test_network.h"

namespace obt {
namespace {

using testing::ElementsAre;
using enum ContactState;

class LinkThreadsTest : public testing::Test {
 protected:
  LinkThreadsTest() {
    network.set_plan({{.end = 11s, .downlink_mbps = 40}});
    network.set_passes({{.end = 11s, .downlink_mbps = 40}});
    network.offer_bundles(kOrbital, kStation);
    network.run_to(3s);
  }
  void stall_engine(NodeId node, Duration duration) {
    network.get_engine_loop(node).pause();
    network.scheduler.run_for(duration);
    network.get_engine_loop(node).resume();
  }

  TestNetwork network{LinkProtocol::kCompact};
};

TEST_F(LinkThreadsTest, StallOfTheReceivingEngineCostsNoCapacity) {
  stall_engine(kStation, 5s);
  network.run_to(12s);
  EXPECT_THAT(network.get_record(kStation, kOrbital).states, ElementsAre(kOpen, kClosed));
  EXPECT_GT(network.compute_efficiency(kOrbital, kStation), 0.96);
}

TEST_F(LinkThreadsTest, BriefStallsOfTheSendingEngineCostNoCapacity) {
  for (int index = 0; index < 100; ++index) {
    stall_engine(kOrbital, 45ms);
    network.scheduler.run_for(1ms);
  }
  network.run_to(12s);
  EXPECT_GT(network.compute_efficiency(kOrbital, kStation), 0.96);
}

TEST_F(LinkThreadsTest, LongStallOfTheSendingEngineKeepsTheContactOpen) {
  stall_engine(kOrbital, 5s);
  network.run_to(10s);
  EXPECT_THAT(network.get_record(kOrbital, kStation).states, ElementsAre(kBlind, kOpen));
}

TEST_F(LinkThreadsTest, MessageForAClosedContactDoesNotEnterTheNextOne) {
  network.get_engine_loop(kOrbital).pause();
  network.start_node(kStation);
  network.scheduler.run_for(1s);
  ASSERT_EQ(network.get_status(kOrbital, kStation).contact_number, 0);
  network.get_link(kOrbital).send_control_message(kStation, {1}, 0s);
  network.get_engine_loop(kOrbital).resume();
  network.scheduler.run_for(1s);
  network.get_link(kOrbital).send_control_message(kStation, {2}, 0s);
  network.scheduler.run_for(1s);
  EXPECT_THAT(network.get_record(kStation, kOrbital).control_messages, ElementsAre(Bytes{2}));
}

TEST_F(LinkThreadsTest, CoalescedDatagramsOfTwoPeersReachTheirThreads) {
  std::map<NodeId, Bytes> beacons;
  network.filter_datagram = [&](const CapturedDatagram& datagram) {
    if (datagram.to == kArchive) beacons.emplace(datagram.from, datagram.bytes);
    return true;
  };
  for (const NodeId station : {kStation, kSecondStation})
    network.get_link(station).maintain_contact(kArchive);
  network.scheduler.run_for(1ms);
  Bytes batch = beacons.at(kStation);
  batch.insert(batch.end(), beacons.at(kSecondStation).begin(), beacons.at(kSecondStation).end());
  SingleLoopThreads& threads = network.get_link_threads(kArchive);
  ASSERT_NE(select_link_thread(kStation, threads.get_thread_count()),
            select_link_thread(kSecondStation, threads.get_thread_count()));
  threads.handle_datagrams(0, batch, beacons.at(kStation).size());
  network.scheduler.run_for(1ms);
  for (const NodeId station : {kStation, kSecondStation})
    EXPECT_EQ(network.get_status(kArchive, station).state, kOpen);
}

}  // namespace
}  // namespace obt
