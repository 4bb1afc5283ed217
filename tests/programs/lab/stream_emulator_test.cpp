#include "programs/lab/emulator/stream_emulator.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "programs/lab/emulator/udp_port.h"

namespace obt {
namespace {

bool wait_until_readable(const FileDescriptor& socket, std::chrono::milliseconds timeout) {
  pollfd request{.fd = socket.get(), .events = POLLIN};
  return poll(&request, 1, static_cast<int>(timeout.count())) > 0;
}

TEST(StreamEmulatorTest, AbandonedAttemptInAPartitionIsClosedAndNeverReachesItsTarget) {
  const FileDescriptor target(socket(AF_INET, SOCK_STREAM, 0), "create a socket");
  const SocketAddress target_address = bind_socket(target.get(), create_loopback_address(AF_INET));
  ASSERT_EQ(listen(target.get(), 1), 0);
  Scenario scenario;
  scenario.nodes = {{"gs-1", Role::kStation}, {"gs-2", Role::kStation}};
  scenario.events = {{.action = EventAction::kPartition, .target = 1}};
  ClusterConfig cluster;
  cluster.nodes = {{"gs-2", 2, Role::kStation, to_string(target_address)}};
  StreamEmulator emulator(scenario, cluster, 1);
  emulator.set_origin(std::chrono::steady_clock::now());

  const FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0), "create a socket");
  const SocketAddress relay = resolve_address(cluster.nodes[0].ground_address, HostLookup::kNumericOnly);
  ASSERT_EQ(connect(client.get(), relay.get(), relay.size), 0);
  const ConnectionPreface preface{'O', 'B', 'T', 'G', 0, 0, 0, 1};
  ASSERT_EQ(send(client.get(), preface.data(), preface.size(), 0), std::ssize(preface));
  shutdown(client.get(), SHUT_WR);
  EXPECT_TRUE(wait_until_readable(client, 10s));
  EXPECT_FALSE(wait_until_readable(target, 0s));
}

}  // namespace
}  // namespace obt
