#include "programs/cli/traffic_weights.h"

#include <cmath>
#include <numeric>
#include <ranges>

#include "base/config/text_values.h"
#include "custody/messaging/gateway_assignment.h"

namespace obt {
namespace {

constexpr Duration kTrafficWindow = 24h;
constexpr std::size_t kTrafficPageSize = 10'000;
constexpr std::size_t kTrafficPageCount = 10;
constexpr double kMeanTrafficWeight = 32;  // An idle node has the weight 1, which must count for little.
constexpr double kMinimumBalanceGain = 1.05;

double compute_total_traffic(const TrafficTable& traffic) {
  const auto sizes = std::views::values(traffic);
  return std::accumulate(sizes.begin(), sizes.end(), 0.0);
}

double compute_imbalance(const ClusterConfig& cluster, const TrafficTable& traffic) {
  const std::vector<NodeId> orbital_nodes = cluster.list_nodes(Role::kOrbital);
  const std::vector<NodeId> gateways = cluster.list_nodes(Role::kArchive);
  std::map<NodeId, std::uint32_t> weights;
  for (const NodeId node : orbital_nodes) weights[node] = cluster.get_node(node).traffic_weight;
  const auto rankings = rank_gateways(orbital_nodes, gateways, std::move(weights));
  std::map<NodeId, double> loads;
  for (const auto& [node, size_bytes] : traffic) loads[rankings.at(node).front()] += size_bytes;
  return std::ranges::max(std::views::values(loads)) * gateways.size() / compute_total_traffic(traffic);
}

}  // namespace

// Pending pushes count too, because the nodes of an overloaded gateway publish less than they offer.
TrafficTable fetch_recent_traffic(ApiClient& client, const ClusterConfig& cluster) {
  std::map<std::string, NodeId> ids;
  for (const NodeId node : cluster.list_nodes(Role::kOrbital)) ids[cluster.get_node(node).name] = node;
  TrafficTable traffic;
  QueryParameters query{{"direction", "push"}, {"limit", std::to_string(kTrafficPageSize)}};
  for (std::size_t page_index = 0; page_index < kTrafficPageCount; ++page_index) {
    const Json page = client.get_json("/v1/status", query);
    if (page["is_catching_up"] == true || page.contains("warning")) {
      throw Error(ErrorCode::kUnavailable, "the traffic is unknown, so nothing was applied: {}",
                  page.value("warning", "an archive node is still reading the archive's records"));
    }
    const WallTime start_time = parse_time(page["time"].get<std::string>()) - kTrafficWindow;
    bool has_older_push = false;
    for (const Json& push : page["transfers"]) {
      const auto id = ids.find(push["node"]);
      if (parse_time(push["submit_time"].get<std::string>()) < start_time) {
        has_older_push = true;
      } else if (id != ids.end() && push["state"] != "refused" && !push["size_bytes"].is_null()) {
        traffic[id->second] += push["size_bytes"].get<std::uint64_t>();
      }
    }
    if (has_older_push || page["truncated"] != true) break;
    query["before"] = page["next_before"];
  }
  return traffic;
}

void inherit_traffic_weights(ClusterConfig& cluster, const FleetDocument& document) {
  if (cluster.has_traffic_weights || document.header.has_configured_weights) return;
  std::map<NodeId, std::uint32_t> weights;
  std::uint64_t total_weight = 0;
  for (const auto& [id, member] : document.members) {
    if (member->identity.role == Role::kOrbital && !member->identity.is_removed)
      total_weight += weights[id] = member->identity.traffic_weight;
  }
  for (NodeConfig& node : cluster.nodes) {
    if (node.role == Role::kOrbital && !weights.empty())
      node.traffic_weight = weights.contains(node.id) ? weights.at(node.id) : total_weight / weights.size();
  }
}

GatewayImbalance balance_traffic_weights(ClusterConfig& cluster, const TrafficTable& traffic) {
  const double total_bytes = compute_total_traffic(traffic);
  if (total_bytes == 0) return {};
  const double weight_per_byte = kMeanTrafficWeight * cluster.list_nodes(Role::kOrbital).size() / total_bytes;
  ClusterConfig balanced = cluster;
  for (NodeConfig& node : balanced.nodes) {
    const std::uint64_t size_bytes = traffic.contains(node.id) ? traffic.at(node.id) : 0;
    node.traffic_weight = std::max(std::lround(weight_per_byte * size_bytes), 1L);
  }
  const GatewayImbalance imbalance{compute_imbalance(cluster, traffic), compute_imbalance(balanced, traffic)};
  if (imbalance.ratio * kMinimumBalanceGain > imbalance.previous_ratio)
    return {imbalance.previous_ratio, imbalance.previous_ratio};
  cluster = std::move(balanced);
  return imbalance;
}

}  // namespace obt
