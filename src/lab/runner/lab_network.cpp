#include "lab/runner/lab_network.h"

#include <cmath>
#include <deque>

#include "core/parallel_jobs.h"
#include "lab/emulator/udp_port.h"

namespace obt {
namespace {

// More threads than the traffic needs waste CPU time, because each wakes by itself.
// Counts the contacts of `station`, or of all stations.
std::size_t choose_thread_count(const Scenario& scenario, NodeId station = kNoNode) {
  constexpr double kContactsPerThread = 16;
  constexpr double kMbpsPerThread = 1500;
  std::map<Duration, double> load_changes;
  for (const ScenarioContact& contact : scenario.contacts) {
    if (station != kNoNode && contact.station != station) continue;
    const double load =
        1 / kContactsPerThread + (contact.downlink.to_mbps() + contact.uplink.to_mbps()) / kMbpsPerThread;
    load_changes[contact.start] += load;
    load_changes[contact.end] -= load;
  }
  double load = 0;
  double peak_load = 1;
  for (const auto& [time, change] : load_changes) peak_load = std::max(peak_load, load += change);
  return std::min<std::size_t>(std::ceil(peak_load), count_usable_cores());
}

EmulatorConfig create_space_config(const Scenario& scenario, const ClusterConfig& cluster) {
  EmulatorConfig config{.channels = create_space_channels(scenario),
                        .thread_count = choose_thread_count(scenario),
                        .uses_ipv6 = scenario.uses_ipv6};
  for (const NodeConfig& node : cluster.nodes) {
    config.endpoints.push_back(
        {.id = node.id, .address = node.listen, .thread_count = choose_thread_count(scenario, node.id)});
  }
  return config;
}

std::optional<EmulatorConfig> create_ground_config(const Scenario& scenario, const ClusterConfig& cluster) {
  EmulatorConfig config{.partitions = PartitionSchedule(scenario.events),
                        .thread_count = choose_thread_count(scenario),
                        .uses_ipv6 = scenario.uses_ipv6};
  const std::size_t threads_per_archive =
      std::max<std::size_t>(config.thread_count / cluster.list_nodes(Role::kArchive).size(), 1);
  bool is_constrained = false;
  for (const NodeConfig& node : cluster.nodes) {
    if (node.role == Role::kOrbital) continue;
    const std::optional<Channel> backhaul = create_backhaul_channel(scenario.get_node(node.id));
    is_constrained |= backhaul || config.partitions.has_partitions(node.id);
    config.endpoints.push_back(
        {.id = node.id,
         .address = node.listen,
         .egress = backhaul.value_or(Channel({{.start = -kUnlimitedDuration}}, kUnlimitedMtu, 0)),
         .ingress = backhaul,
         .thread_count = node.role == Role::kArchive && !backhaul ? threads_per_archive : 1});
  }
  if (!is_constrained) return std::nullopt;
  return config;
}

}  // namespace

LabNetwork::LabNetwork(const Scenario& scenario, ClusterConfig& cluster) {
  // IPv6 has one loopback address, so these ports are reserved only until the emulators have bound theirs.
  std::deque<UdpPort> ipv6_ports;
  for (NodeConfig& node : cluster.nodes) {
    node.listen = scenario.uses_ipv6
                      ? to_string(ipv6_ports.emplace_back(create_loopback_address(AF_INET6)).get_address())
                      : reserve_address(SOCK_DGRAM);
    node.api = reserve_address(SOCK_STREAM);
  }
  space_emulator_.emplace(create_space_config(scenario, cluster));
  if (auto config = create_ground_config(scenario, cluster)) ground_emulator_.emplace(std::move(*config));
  for (NodeConfig& node : cluster.nodes) {
    node.space_address = space_emulator_->get_proxy_address(node.id);
    if (ground_emulator_ && node.role != Role::kOrbital)
      node.ground_address = ground_emulator_->get_proxy_address(node.id);
  }
}

// The lab keeps a port bound on 127.0.0.1, and the node binds the same port on 127.0.0.2. So the kernel
// assigns that port to no other program, also while the node is down.
std::string LabNetwork::reserve_address(int socket_type) {
  const int descriptor =
      reservations_.emplace_back(socket(AF_INET, socket_type | SOCK_CLOEXEC, 0), "create a socket").get();
  return fmt::format("127.0.0.2:{}", get_port(bind_socket(descriptor, create_loopback_address())));
}

void LabNetwork::set_origin(MonotonicTime origin) {
  space_emulator_->set_origin(origin);
  if (ground_emulator_) ground_emulator_->set_origin(origin);
}

EmulatorStatistics LabNetwork::stop_forwarding() {
  EmulatorStatistics statistics = space_emulator_->stop_forwarding();
  if (ground_emulator_) statistics += ground_emulator_->stop_forwarding();
  return statistics;
}

}  // namespace obt
