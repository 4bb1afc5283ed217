// What a link needs above 5 Gbit/s: a larger window, and threads for its system calls.
#include <gtest/gtest.h>

#include "base/platform/udp_socket.h"
#include "transport/link/receive_window.h"
#include "transport/link/session/outbound_session.h"
#include "transport/link/test_network.h"

namespace obt {
namespace {

// Returns what the orbital node sends on a link of 25 Gbit/s before any of it can be reported.
std::uint64_t measure_unreported_bytes(bool does_station_know_rate) {
  const BitRate rate = BitRate::from_mbps(25'000);
  // The planned pass is later, so that nothing is sent blind.
  const auto plan = std::make_shared<ContactPlan>(
      0,
      std::vector<Contact>{{kOrbital, kStation, kSimulationEpoch + 10s, kSimulationEpoch + 11s, rate, rate}});
  TestNetwork network(LinkProtocol::kCompact);
  network.get_link(kOrbital).set_plan(plan);
  if (does_station_know_rate) network.get_link(kStation).set_plan(plan);
  network.set_passes({{.start = 0s, .downlink_mbps = 25'000, .loss_fraction = 0, .delay = 50ms}}, kJumboMtu);
  network.run_to(2s);
  EXPECT_EQ(network.get_status(kOrbital, kStation).state, ContactState::kOpen);
  network.filter_datagram = [](const CapturedDatagram& datagram) { return datagram.from == kStation; };
  network.offer_bundles(kOrbital, kStation);
  network.scheduler.run_for(100ms);
  return network.get_status(kOrbital, kStation).sent_bytes;
}

TEST(FastLinkTest, ExceedsTheDefaultWindowIfThePeerAnnouncesMore) {
  EXPECT_GT(measure_unreported_bytes(/*does_station_know_rate=*/true), kDefaultWindowBytes * 9 / 8);
}

TEST(FastLinkTest, KeepsTheDefaultWindowIfThePeerAnnouncesNone) {
  const std::uint64_t sent_bytes = measure_unreported_bytes(/*does_station_know_rate=*/false);
  EXPECT_GT(sent_bytes, kDefaultWindowBytes);
  EXPECT_LT(sent_bytes, kDefaultWindowBytes * 104 / 100);  // Headers add 3.2%.
}

// Two sockets on loopback. Their clock is virtual, so the test decides which rate they measure.
class SocketThreadsTest : public testing::Test {
 protected:
  SocketThreadsTest() {
    SocketAddress bound_address{.size = sizeof(sockaddr_in6)};
    getsockname(receiver.get_descriptor(), reinterpret_cast<sockaddr*>(&bound_address.storage),
                &bound_address.size);
    cluster.nodes[1].listen = fmt::format("127.0.0.1:{}", ntohs(bound_address.storage.sin6_port));
  }

  UdpSocket bind_ephemeral_port(NodeId self) {
    SocketAddress address = resolve_address("127.0.0.1:1", HostLookup::kNumericOnly);
    address.storage.sin6_port = 0;
    return {address, cluster, self, loop};
  }

  ClusterConfig cluster{.nodes = {{.id = 1, .listen = "127.0.0.1:1"}, {.id = 2, .listen = "127.0.0.1:1"}}};
  VirtualScheduler scheduler;
  SimulatedEventLoop loop{scheduler};
  UdpSocket sender = bind_ephemeral_port(1);
  UdpSocket receiver = bind_ephemeral_port(2);
};

// The nonce is the packet number. A small socket buffer may drop packets, which leaves gaps.
TEST_F(SocketThreadsTest, NoNonceRepeatsOrIsOvertakenWhenTheSendThreadStartsAndStops) {
  constexpr std::size_t kContentBytes = 8000;
  constexpr int kFastPacketCount = 2600;  // More than 8 Gbit/s for 20 ms.
  DatagramBatch batch(sender);
  OutboundSession session(PairKey{1}, {.sender = 1}, 2, batch);
  std::uint64_t end_packet_number = 0;
  Bytes plaintext(kContentBytes);
  const auto check_datagram = [&](ByteView datagram) {
    const ShortHeader header = *parse_short_header(datagram);
    EXPECT_GE(header.truncated_packet_number, end_packet_number);
    end_packet_number = header.truncated_packet_number + 1;
    EXPECT_TRUE(session.get_cipher().decrypt_message(header.truncated_packet_number,
                                                     build_associated_data(header, {}),
                                                     datagram.subspan(kShortHeaderBytes), plaintext));
  };
  const auto send_and_receive = [&](int packet_count) {
    for (int index = 0; index < packet_count; ++index) {
      session.send_packet(PacketKind::kSegment, kContentBytes);
      receiver.receive_datagrams([&](SourceAddress, ByteView bytes, std::size_t size) {
        visit_datagrams(bytes, size, check_datagram);
      });
    }
    batch.flush_datagrams();
  };
  for (const int packet_count : {kFastPacketCount, kFastPacketCount, 20, 20, kFastPacketCount, 200}) {
    send_and_receive(packet_count);
    scheduler.run_for(20ms);
  }
  const std::uint64_t sent_count = session.get_next_packet_number();
  const auto has_later_packet_arrived = [&] { return end_packet_number > sent_count; };
  while (!has_later_packet_arrived()) {
    send_and_receive(1);
    scheduler.run_for(20ms);
  }
}

TEST_F(SocketThreadsTest, ReceiveThreadDeliversABacklogInOrder) {
  ReceiveThread thread(receiver.get_descriptor());
  auto messages = std::make_unique<ReceivedMessages>();
  for (const std::uint8_t message_count : {0, 5, 16, 150}) {
    for (std::uint8_t index = 0; index < message_count; ++index) sender.send_datagrams(2, {&index, 1}, 1);
    for (int next_index = 0; next_index < message_count || thread.is_active();) {
      if (!thread.is_active()) thread.start_reading();
      thread.take_messages(messages);
      for (std::size_t index = 0; index < messages->get_count(); ++index)
        ASSERT_EQ(messages->get_message(index).batch[0], next_index++);
    }
  }
}

}  // namespace
}  // namespace obt
