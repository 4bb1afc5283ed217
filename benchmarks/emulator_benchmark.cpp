// Offers paced traffic to the link emulator, with 5% loss and 30 ms delay, and prints what arrives.
// Usage: emulator_benchmark LINK_COUNT MBPS_PER_LINK DATAGRAMS_PER_SEND
#include <thread>

#include "api/json.h"
#include "programs/lab/emulator/emulator.h"
#include "programs/lab/emulator/udp_port.h"

namespace obt {
namespace {

constexpr Duration kSendDuration = 5s;
constexpr std::size_t kDatagramBytes = 1472;

// Returns the number of datagrams that arrived.
std::uint64_t drive_link(UdpPort& sender, UdpPort& receiver, SocketAddress proxy, BitRate rate,
                         std::size_t batch_count) {
  const Bytes batch(batch_count * kDatagramBytes);
  Bytes buffer(64 * kKibibyte);
  const MonotonicTime end_time = std::chrono::steady_clock::now() + kSendDuration;
  std::uint64_t received_count = 0;
  for (MonotonicTime time = end_time - kSendDuration; time < end_time + 200ms;
       time += *compute_transmission_time(batch_count * kDefaultMtu, rate)) {
    std::this_thread::sleep_until(time);
    if (time < end_time) sender.send_batch(proxy, batch, kDatagramBytes);
    while (const auto received = receiver.receive_batch(buffer))
      received_count += received->bytes.size() / kDatagramBytes;
  }
  return received_count;
}

void run_benchmark(NodeId link_count, BitRate rate, std::size_t batch_count) {
  std::map<NodeId, UdpPort> ports;
  EmulatorConfig config;
  for (NodeId id = 1; id <= 2 * link_count; ++id) {
    const UdpPort& port = ports.try_emplace(id, create_loopback_address()).first->second;
    config.endpoints.push_back({.id = id, .address = to_string(port.get_address())});
    if (id > link_count) continue;
    config.channels.emplace(NodePair{id, id + link_count},
                            Channel({{.rate = rate, .loss_fraction = 0.05, .delay = 30ms}}, kDefaultMtu, id));
  }
  Emulator emulator(std::move(config));
  emulator.set_origin(std::chrono::steady_clock::now());
  std::atomic<std::uint64_t> received_count = 0;
  std::vector<std::jthread> threads;
  for (NodeId id = 1; id <= link_count; ++id) {
    threads.emplace_back([&, id] {
      const SocketAddress proxy =
          resolve_address(emulator.get_proxy_address(id + link_count), HostLookup::kNumericOnly);
      received_count += drive_link(ports.at(id), ports.at(id + link_count), proxy, rate, batch_count);
    });
  }
  threads.clear();
  const Json statistics = describe_statistics(emulator.stop_forwarding(), [](NodeId) { return true; });
  fmt::print(
      "delivered_fraction={:.4f} queue_dropped_packets={} overrun_count={} mean_lateness_ms={:.3f} "
      "maximum_lateness_ms={:.1f}\n",
      static_cast<double>(received_count * kDefaultMtu) /
          compute_capacity_bytes(rate, link_count * kSendDuration),
      statistics.at("downlink").at("queue_dropped_packets").dump(), statistics.at("overrun_count").dump(),
      statistics.at("mean_lateness_ms").get<double>(), statistics.at("maximum_lateness_ms").get<double>());
}

}  // namespace
}  // namespace obt

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    fmt::print(stderr, "usage: emulator_benchmark LINK_COUNT MBPS_PER_LINK DATAGRAMS_PER_SEND\n");
    return 2;
  }
  obt::run_benchmark(std::stoul(arguments[1]), obt::BitRate::from_mbps(std::stod(arguments[2])),
                     std::stoul(arguments[3]));
}
