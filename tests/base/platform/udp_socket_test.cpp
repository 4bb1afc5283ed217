#include "base/platform/udp_socket.h"

#include <gmock/gmock.h>

#include "base/platform/system_event_loop.h"

namespace obt {
namespace {

class UdpSocketTest : public testing::TestWithParam<std::tuple<const char*, bool>> {};

TEST_P(UdpSocketTest, DeliversABatchAsItsDatagrams) {
  const auto [host, is_segmentation_refused] = GetParam();
  ClusterConfig cluster;
  cluster.nodes = {{.id = 1, .listen = "127.0.0.1:1"}, {.id = 2, .listen = "127.0.0.1:1"}};
  SystemEventLoop loop;
  const auto bind_ephemeral_port = [&](NodeId self) {
    SocketAddress address = resolve_address("127.0.0.1:1", HostLookup::kNumericOnly);
    address.storage.sin6_port = 0;
    return UdpSocket(address, cluster, self, loop);
  };
  UdpSocket sender = bind_ephemeral_port(1);
  UdpSocket receiver = bind_ephemeral_port(2);
  // Without checksums, the kernel refuses UDP_SEGMENT.
  ASSERT_TRUE(set_socket_option(sender.get_descriptor(), SOL_SOCKET, SO_NO_CHECK, is_segmentation_refused));
  SocketAddress bound_address{.size = sizeof(sockaddr_in6)};
  getsockname(receiver.get_descriptor(), reinterpret_cast<sockaddr*>(&bound_address.storage),
              &bound_address.size);
  cluster.nodes[1].listen = fmt::format("{}:{}", host, ntohs(bound_address.storage.sin6_port));

  std::vector<std::string> datagrams;
  loop.watch_descriptor(receiver.get_descriptor(), [&] {
    receiver.receive_datagrams([&](SourceAddress, ByteView batch, std::size_t size) {
      for (std::size_t offset = 0; offset < batch.size(); offset += size)
        datagrams.emplace_back(as_text(batch).substr(offset, size));
    });
    if (datagrams.size() >= 3) loop.request_stop();
  });
  // A batch is lost while the host name is being resolved.
  std::function<void()> send_repeatedly = [&] {
    sender.send_datagrams(2, as_bytes("aaabbbc"), 3);
    loop.schedule_callback(loop.get_time() + 10ms, send_repeatedly);
  };
  send_repeatedly();
  loop.run_until_stopped();
  datagrams.resize(3);
  EXPECT_THAT(datagrams, testing::ElementsAre("aaa", "bbb", "c"));
}

INSTANTIATE_TEST_SUITE_P(Hosts, UdpSocketTest,
                         testing::Combine(testing::Values("127.0.0.1", "localhost"), testing::Bool()));

}  // namespace
}  // namespace obt
