// Derives the orbital nodes' traffic weights from their recent pushes. See journal/gateway-assignment.md.
#pragma once

#include "api/client.h"
#include "base/security/fleet_document.h"

namespace obt {

using TrafficTable = std::map<NodeId, std::uint64_t>;  // Bytes, by orbital node.

// The busiest gateway's traffic over the mean.
struct GatewayImbalance {
  double previous_ratio = 1;
  double ratio = 1;
};

// Of the last day's pushes, or of the newest 100,000. The client's node must be a gateway.
TrafficTable fetch_recent_traffic(ApiClient& client, const ClusterConfig& cluster);
// Unless `cluster` has weights of its own, gives it those of `document`. A new node gets their mean.
void inherit_traffic_weights(ClusterConfig& cluster, const FleetDocument& document);
// Replaces the weights only for a gain of 5%, because each change of owner moves data.
GatewayImbalance balance_traffic_weights(ClusterConfig& cluster, const TrafficTable& traffic);

}  // namespace obt
