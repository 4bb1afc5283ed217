#include "programs/lab/emulator/emulator.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "programs/lab/emulator/udp_port.h"

namespace obt {
namespace {

constexpr std::size_t kDatagramBytes = 1472;
constexpr BitRate kPacketPerMillisecond = BitRate::from_mbps(12);

struct Arrival {
  Duration time;
  Bytes bytes;
  SocketAddress source;
};

// Three programs, with the ids 1 to 3. Only lower bounds on times are asserted: a busy machine adds delay.
class EmulatorTest : public testing::Test {
 protected:
  EmulatorTest() {
    for (NodeId id = 1; id <= 3; ++id) {
      const UdpPort& port = ports.try_emplace(id, create_loopback_address()).first->second;
      config.endpoints.push_back({.id = id, .address = to_string(port.get_address())});
    }
  }

  void start_emulator() {
    emulator.emplace(config);
    origin = std::chrono::steady_clock::now();
    emulator->set_origin(origin - 1s);
  }

  // Datagram N consists of bytes of the value N.
  void send_datagrams(NodeId sender, NodeId receiver, std::size_t count) {
    Bytes batch;
    for (std::size_t index = 0; index < count; ++index) batch.insert(batch.end(), kDatagramBytes, index);
    ASSERT_TRUE(ports.at(sender).send_batch(get_proxy(receiver), batch, kDatagramBytes));
  }

  std::vector<Arrival> receive_datagrams(NodeId receiver, std::size_t count) {
    std::vector<Arrival> arrivals;
    Bytes buffer(64 * kKibibyte);
    pollfd request{.fd = ports.at(receiver).get_descriptor(), .events = POLLIN};
    while (arrivals.size() < count && poll(&request, 1, 30'000) > 0) {
      const ReceivedBatch batch = *ports.at(receiver).receive_batch(buffer);
      for (ByteView rest = batch.bytes; !rest.empty(); rest = rest.subspan(arrivals.back().bytes.size())) {
        const ByteView bytes = rest.first(std::min(rest.size(), batch.datagram_size));
        arrivals.push_back({batch.arrival_time - origin, {bytes.begin(), bytes.end()}, batch.source});
      }
    }
    EXPECT_EQ(arrivals.size(), count);
    return arrivals;
  }

  SocketAddress get_proxy(NodeId id) const {
    return resolve_address(emulator->get_proxy_address(id), HostLookup::kNumericOnly);
  }

  std::map<NodeId, UdpPort> ports;
  EmulatorConfig config;
  std::optional<Emulator> emulator;
  MonotonicTime origin;
};

TEST_F(EmulatorTest, DeliversWhatTheChannelModelDeliversAndNoEarlier) {
  Channel model({{.rate = kPacketPerMillisecond, .loss_fraction = 0.25, .delay = 30ms}}, 1500, 7);
  config.channels.emplace(NodePair{1, 2}, model);
  start_emulator();
  std::vector<Arrival> expected;
  for (std::uint8_t index = 0; index < 40; ++index) {
    if (const auto time = model.transmit_datagram(0s, kDatagramBytes))
      expected.push_back({*time, Bytes(kDatagramBytes, index)});
  }

  send_datagrams(1, 2, 40);

  const std::vector<Arrival> arrivals = receive_datagrams(2, expected.size());
  for (std::size_t index = 0; index < expected.size(); ++index) {
    EXPECT_EQ(arrivals.at(index).bytes, expected[index].bytes);
    EXPECT_GE(arrivals.at(index).time, expected[index].time);
    EXPECT_EQ(to_string(arrivals.at(index).source), to_string(get_proxy(1)));
  }
  const EmulatorStatistics statistics = emulator->stop_forwarding();
  EXPECT_EQ(statistics.channels.at({1, 2}).serialized_bytes, 40 * 1500);
  EXPECT_EQ(statistics.overrun_count, 0);
}

TEST_F(EmulatorTest, KeepsDatagramBoundariesOfMixedSizes) {
  config.channels.emplace(NodePair{1, 2}, Channel({{.delay = 20ms}}, kUnlimitedMtu, 1));
  start_emulator();
  const std::vector<std::size_t> sizes = {100, 100, 40, 100, 1472, 1472, 1, 1, 60000, 9000, 9000};

  for (const std::size_t size : sizes) ports.at(1).send_batch(get_proxy(2), Bytes(size, 7), size);

  const std::vector<Arrival> arrivals = receive_datagrams(2, sizes.size());
  for (std::size_t index = 0; index < sizes.size(); ++index)
    EXPECT_EQ(arrivals.at(index).bytes.size(), sizes[index]);
}

TEST_F(EmulatorTest, BackhaulIsSharedBySendersAndAddsBothDelays) {
  config.endpoints[0].egress = config.endpoints[1].egress = create_backhaul_channel({.backhaul_delay = 10ms});
  config.endpoints[2].ingress =
      create_backhaul_channel({.backhaul = kPacketPerMillisecond, .backhaul_delay = 15ms});
  start_emulator();

  send_datagrams(1, 3, 20);
  send_datagrams(2, 3, 20);

  EXPECT_GE(receive_datagrams(3, 40).at(39).time, 10ms + 40ms + 15ms);
}

TEST_F(EmulatorTest, DropsDatagramsOfAPartitionedNode) {
  for (EmulatorEndpoint& endpoint : config.endpoints)
    endpoint.egress = create_backhaul_channel({.backhaul_delay = 1ms});
  config.partitions = PartitionSchedule({{.action = EventAction::kPartition, .target = 1}});
  start_emulator();

  send_datagrams(1, 3, 5);
  send_datagrams(2, 3, 1);

  EXPECT_EQ(to_string(receive_datagrams(3, 1).at(0).source), to_string(get_proxy(2)));
  EXPECT_EQ(emulator->stop_forwarding().delivered_count, 1);
}

TEST(UdpPortTest, CountsReceiveBufferOverflows) {
  UdpPort port(create_loopback_address());
  set_socket_option(port.get_descriptor(), SOL_SOCKET, SO_RCVBUF, 8192);
  Bytes buffer(kDatagramBytes);
  for (int index = 0; index < 100; ++index) port.send_batch(port.get_address(), buffer, buffer.size());

  EXPECT_GT(port.get_drop_count(), 0);
}

}  // namespace
}  // namespace obt
