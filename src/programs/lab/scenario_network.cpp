#include "programs/lab/scenario_network.h"

namespace obt {

std::vector<NodeId> list_nodes(const Scenario& scenario, Role role) {
  std::vector<NodeId> nodes;
  for (NodeId node = 1; node <= scenario.nodes.size(); ++node) {
    if (scenario.get_node(node).role == role) nodes.push_back(node);
  }
  return nodes;
}

std::map<NodePair, Channel> create_space_channels(const Scenario& scenario) {
  std::map<NodePair, std::vector<ChannelWindow>> windows;
  for (const ScenarioContact& contact : scenario.contacts) {
    const auto add_window = [&](NodePair pair, BitRate rate, const RateLimiter& limiter) {
      windows[pair].push_back({contact.start, contact.end, rate, contact.loss_fraction, contact.delay,
                               contact.burst_packets, limiter, contact.bit_error_rate});
    };
    add_window({contact.node, contact.station}, contact.downlink, contact.downlink_limiter);
    add_window({contact.station, contact.node}, contact.uplink, contact.uplink_limiter);
  }
  for (const ScenarioCrosslink& row : scenario.crosslinks) {
    for (const NodePair& pair : {NodePair(row.node, row.peer), NodePair(row.peer, row.node)})
      windows[pair].push_back(
          {row.start, row.end, row.rate, row.loss_fraction, row.delay, row.burst_packets});
  }
  std::map<NodePair, Channel> channels;
  for (auto& [pair, pair_windows] : windows) {
    const std::uint64_t seed =
        compute_split_mix(scenario.seed, std::uint64_t{pair.first} << 32 | pair.second);
    channels.try_emplace(pair, std::move(pair_windows), scenario.mtu, seed, scenario.get_header_bytes());
  }
  return channels;
}

std::optional<Channel> create_backhaul_channel(const ScenarioNode& node) {
  if (!node.backhaul && node.backhaul_delay == Duration::zero()) return std::nullopt;
  const ChannelWindow window{.start = -kUnlimitedDuration,
                             .rate = node.backhaul.value_or(kUnlimitedRate),
                             .delay = node.backhaul_delay};
  return Channel({window}, kUnlimitedMtu, 0);
}

PartitionSchedule::PartitionSchedule(const std::vector<ScenarioEvent>& events) {
  for (const ScenarioEvent& event : events) {
    if (event.action != EventAction::kPartition) continue;
    periods_.insert({event.target, {event.time, event.time + event.duration.value_or(kUnlimitedDuration)}});
  }
}

bool PartitionSchedule::is_partitioned(NodeId node, Duration time) const {
  const auto [begin, end] = periods_.equal_range(node);
  return std::any_of(begin, end, [&](const auto& entry) {
    return entry.second.first <= time && time < entry.second.second;
  });
}

}  // namespace obt
