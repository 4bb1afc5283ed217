// What a link needs above 5 Gbit/s: a larger window, and threads for its encryption and system calls.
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

TEST(FastLinkTest, BatchCiphersFillTheLinkAndRejectReplaysDuringAndAfterAContact) {
  const TestPass pass{.end = 3s};
  TestNetwork network(LinkProtocol::kCompact);
  network.uses_batch_ciphers = true;
  network.set_plan({pass});
  network.set_passes({pass});
  network.offer_bundles(kOrbital, kStation);
  network.run_to(2s);
  std::vector<CapturedDatagram> captured;
  network.filter_datagram = [&](const CapturedDatagram& datagram) {
    if (datagram.to == kStation && datagram.bytes.size() > 1400) captured.push_back(datagram);
    return true;
  };
  network.run_to(2100ms);
  network.filter_datagram = nullptr;
  const auto replay_datagrams = [&] {
    const std::uint64_t earlier_count = network.batch_decryption_count;
    for (const CapturedDatagram& datagram : captured) network.deliver_datagram(datagram);
    network.scheduler.run_for(1ms);
    EXPECT_GE(network.batch_decryption_count - earlier_count, captured.size());
  };

  network.run_to(2500ms);
  replay_datagrams();
  network.run_to(5s);
  EXPECT_GT(network.get_link(kStation).get_rejected_packet_counts().replayed, captured.size() * 8 / 10);
  EXPECT_GT(network.compute_efficiency(kOrbital, kStation), 0.9);
  const LinkStatus closed = network.get_status(kStation, kOrbital);
  ASSERT_EQ(closed.state, ContactState::kClosed);
  replay_datagrams();
  EXPECT_EQ(network.get_status(kStation, kOrbital).received_bytes, closed.received_bytes);
}

// The packets of one session around the end of its first key epoch.
class BatchCipherTest : public testing::Test {
 protected:
  static constexpr std::size_t kDatagramBytes = 100;

  static Bytes create_plaintext(Range packet_numbers) {
    Bytes batch = SeededRandom(1).draw_bytes(packet_numbers.size() * kDatagramBytes);
    visit_datagrams(MutableByteView(batch), kDatagramBytes, [&](MutableByteView datagram) {
      write_short_header({PacketKind::kSegment, 1, static_cast<std::uint32_t>(packet_numbers.begin++)},
                         datagram);
    });
    return batch;
  }

  Bytes encrypt_each_packet(Range packet_numbers) const {
    Bytes batch = create_plaintext(packet_numbers);
    visit_datagrams(MutableByteView(batch), kDatagramBytes, [&](MutableByteView datagram) {
      session.encrypt_in_place(packet_numbers.begin++,
                               build_associated_data(*parse_short_header(datagram), token),
                               datagram.subspan(kShortHeaderBytes));
    });
    return batch;
  }

  const SessionCipher session{PairKey{1}, {.sender = 1}, 2};
  const SessionToken token{7};
};

TEST_F(BatchCipherTest, UsesTheKeyAndNonceOfEachPacketNumber) {
  for (const std::uint64_t first : {0UL, kPacketsPerKey - 5, kPacketsPerKey, 2 * kPacketsPerKey}) {
    const BatchCipher cipher(session, first, token);
    const Bytes plaintext = create_plaintext({first, first + 5});
    Bytes batch = plaintext;
    cipher.encrypt_batch(batch, kDatagramBytes);
    EXPECT_EQ(batch, encrypt_each_packet({first, first + 5}));
    ASSERT_TRUE(cipher.decrypt_batch(batch, kDatagramBytes));
    constexpr std::size_t kPrefixBytes = kDatagramBytes - kAuthenticationTagBytes;
    EXPECT_EQ(as_text(batch).substr(kDatagramBytes, kPrefixBytes),
              as_text(plaintext).substr(kDatagramBytes, kPrefixBytes));
  }
}

TEST_F(BatchCipherTest, LeavesABatchUnchangedUnlessAllOfItIsAuthentic) {
  const BatchCipher cipher(session, 0, token);
  std::vector<Bytes> batches{encrypt_each_packet({kPacketsPerKey - 2, kPacketsPerKey + 2}),
                             encrypt_each_packet({2 * kPacketsPerKey, 2 * kPacketsPerKey + 4})};
  for (std::size_t offset = 0; offset < 4 * kDatagramBytes; ++offset)
    batches.emplace_back(encrypt_each_packet({0, 4}))[offset] ^= 1;
  for (const Bytes& expected : batches) {
    Bytes batch = expected;
    EXPECT_FALSE(cipher.decrypt_batch(batch, kDatagramBytes));
    EXPECT_EQ(batch, expected);
  }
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
TEST_F(SocketThreadsTest, NoNonceRepeatsOrIsOvertakenWhenTheSendThreadsStartAndStop) {
  constexpr std::size_t kContentBytes = 8000;
  constexpr int kFastPacketCount = 1300;  // More than 4 Gbit/s for 20 ms.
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

TEST_F(SocketThreadsTest, ReceiveThreadsDecryptABacklogAndDeliverItInOrder) {
  ReceiveThreads threads(receiver.get_descriptor());
  const auto decrypt_odd_batch = [](MutableByteView batch, std::size_t) {
    batch[1] += batch[0] % 2;
    return batch[0] % 2 == 1;
  };
  threads.set_decryptor(std::make_shared<BatchDecryptor>(BatchDecryptor{decrypt_odd_batch}));
  auto messages = std::make_unique<ReceivedMessages>();
  for (const std::uint8_t message_count : {5, 16, 180}) {
    for (std::uint8_t index = 0; index < message_count; ++index) sender.send_datagrams(2, Bytes{index, 0}, 2);
    for (int next_index = 0; next_index < message_count || threads.is_active();) {
      if (!threads.is_active()) threads.start_reading(/*thread_count=*/3);
      threads.take_messages(messages);
      for (std::size_t index = 0; index < messages->get_count(); ++index, ++next_index) {
        const ReceivedMessages::Message message = messages->get_message(index);
        ASSERT_EQ(message.batch[0], next_index);
        ASSERT_EQ(message.batch[1], next_index % 2);
        ASSERT_EQ(message.decryptor != nullptr, next_index % 2 == 1);
      }
    }
  }
}

}  // namespace
}  // namespace obt
