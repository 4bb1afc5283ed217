// The channels and partitions of a scenario's network, for the emulator and the simulator.
#pragma once

#include "programs/lab/scenario.h"

namespace obt {

using NodePair = std::pair<NodeId, NodeId>;  // Sender, receiver.

std::vector<NodeId> list_nodes(const Scenario& scenario, Role role);

// Both directions of every pair that has a contact or a crosslink. Other space pairs never communicate.
std::map<NodePair, Channel> create_space_channels(const Scenario& scenario);

// A ground datagram crosses its sender's egress channel, and then its receiver's ingress channel.
// Returns one of the two, or nullopt if the node has neither a backhaul rate nor a delay.
std::optional<Channel> create_backhaul_channel(const ScenarioNode& node);

class PartitionSchedule {
 public:
  explicit PartitionSchedule(const std::vector<ScenarioEvent>& events);

  bool has_partitions(NodeId node) const { return periods_.contains(node); }
  bool is_partitioned(NodeId node, Duration time) const;

 private:
  std::multimap<NodeId, std::pair<Duration, Duration>> periods_;
};

}  // namespace obt
