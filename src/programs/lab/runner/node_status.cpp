#include "programs/lab/runner/node_status.h"

#include "api/transfer_json.h"
#include "base/core/parallel_jobs.h"

namespace obt {
namespace {

std::vector<TransferStatus> fetch_transfers(ApiClient& client) {
  std::vector<TransferStatus> statuses;
  std::ranges::transform(client.get_json("/v1/status", {{"limit", "0"}}).at("transfers"),
                         std::back_inserter(statuses), parse_transfer_status);
  return statuses;
}

std::map<NodePair, ReportedTraffic> fetch_traffic(ApiClient& client, const ClusterConfig& cluster,
                                                  NodeId node) {
  std::map<NodePair, ReportedTraffic> traffic;
  const Json document = client.get_json("/v1/links");
  for (const Json& link : document.at("links")) {
    const NodeId peer = cluster.get_node(link.at("peer").get<std::string>()).id;
    traffic[{node, peer}] = {link.at("sent_bytes"), link.at("sent_feedback_bytes")};
  }
  return traffic;
}

}  // namespace

TransferStatus parse_transfer_status(const Json& transfer) {
  const auto get_text = [&](const char* name) { return transfer.at(name).get<std::string>(); };
  TransferStatus status{
      .id = parse_transfer_id(get_text("id")),
      .direction = parse_enum<Direction, kDirectionNames>(get_text("direction")),
      .stream = get_text("stream"),
      .name = get_text("name"),
      .state = parse_enum<TransferState, kTransferStateNames>(get_text("state")),
      .reason = {parse_reason_code(get_text("reason_code")), get_text("reason")},
      .custody_bytes = transfer.at("custody_bytes"),
      .deadline_status = parse_enum<DeadlineStatus, kDeadlineStatusNames>(get_text("deadline_status"))};
  if (!transfer.at("eta").is_null()) status.eta = transfer.at("eta").get<WallTime>();
  if (!transfer.at("size_bytes").is_null()) {
    status.content = {.size_bytes = transfer.at("size_bytes"), .payload_bytes = transfer.at("payload_bytes")};
  }
  return status;
}

void collect_node_statuses(LabCluster& cluster, Observation& observation) {
  const ClusterConfig& config = cluster.get_config();
  std::mutex mutex;
  run_parallel_jobs(config.nodes.size(), [&](std::size_t index) {
    const NodeConfig& node = config.nodes[index];
    if (!cluster.get_process(node.id).is_responsive()) return;
    try {
      ApiClient client(config, node);
      auto statuses = node.role == Role::kStation ? std::nullopt : std::optional(fetch_transfers(client));
      auto traffic = fetch_traffic(client, config, node.id);
      const std::scoped_lock lock(mutex);
      if (statuses) observation.final_statuses[node.id] = std::move(*statuses);
      observation.reported_traffic.merge(traffic);
    } catch (const Error& error) {
      fmt::print(stderr, "warning: no final status from node {}: {}\n", node.name, error.what());
    }
  });
}

}  // namespace obt
