#include "programs/lab/runner/lab_network.h"

#include <cmath>

#include "base/core/parallel_jobs.h"
#include "programs/lab/emulator/udp_port.h"

namespace obt {
namespace {

// More threads than the traffic needs waste CPU time, because each wakes by itself.
// Counts the contacts of `station`, or all contacts and crosslinks.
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
  for (const ScenarioCrosslink& row : scenario.crosslinks) {
    if (station != kNoNode) break;
    const double load = row.rate.to_mbps() / kMbpsPerThread;
    load_changes[row.start] += load;
    load_changes[row.end] -= load;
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
  for (NodeConfig& node : cluster.nodes) {
    node.listen = reserve_address(scenario.uses_ipv6 ? AF_INET6 : AF_INET);
    node.api = reserve_address(AF_INET);
  }
  space_emulator_.emplace(create_space_config(scenario, cluster));
  if (auto config = create_ground_config(scenario, cluster);
      config && scenario.ground_protocol == LinkProtocol::kTcp) {
    stream_emulator_.emplace(scenario, cluster, config->thread_count);
  } else if (config) {
    ground_emulator_.emplace(std::move(*config));
  }
  // IPv6 has one loopback address, so its ports are reserved only until the emulators have bound theirs.
  reservations_.erase(AF_INET6);
  for (NodeConfig& node : cluster.nodes) {
    node.space_address = space_emulator_->get_proxy_address(node.id);
    if (ground_emulator_ && node.role != Role::kOrbital)
      node.ground_address = ground_emulator_->get_proxy_address(node.id);
  }
}

// The lab keeps a port bound on 127.0.0.1, and the node binds the same port on 127.0.0.2. So the kernel
// assigns that port to no other program, also while the node is down.
std::string LabNetwork::reserve_address(int family) {
  const auto create_socket = [&](int type) {
    return reservations_[family]
        .emplace_back(socket(family, type | SOCK_CLOEXEC, 0), "create a socket")
        .get();
  };
  SocketAddress address;
  do {
    address = bind_socket(create_socket(SOCK_STREAM), create_loopback_address(family));
  } while (bind(create_socket(SOCK_DGRAM), address.get(), address.size) != 0);
  return fmt::format("{}:{}", family == AF_INET6 ? "[::1]" : "127.0.0.2", get_port(address));
}

void LabNetwork::set_origin(MonotonicTime origin) {
  space_emulator_->set_origin(origin);
  if (ground_emulator_) ground_emulator_->set_origin(origin);
  if (stream_emulator_) stream_emulator_->set_origin(origin);
}

EmulatorStatistics LabNetwork::stop_forwarding() {
  EmulatorStatistics statistics = space_emulator_->stop_forwarding();
  if (ground_emulator_) statistics += ground_emulator_->stop_forwarding();
  return statistics;
}

}  // namespace obt
