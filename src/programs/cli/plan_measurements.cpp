#include "programs/cli/plan_measurements.h"

namespace obt {
namespace {

constexpr std::size_t kSampledTransferCount = 256;

std::vector<MeasuredTransfer> fetch_transfers(ApiClient& client, const std::string& node,
                                              const std::string& direction) {
  const Json listing = client.get_json("/v1/status", {{"node", node},
                                                      {"direction", direction},
                                                      {"state", "queued,active,visible"},
                                                      {"limit", std::to_string(kSampledTransferCount)}});
  std::vector<MeasuredTransfer> transfers;
  for (const Json& transfer : listing.at("transfers")) {
    if (!transfer.at("payload_bytes").is_null())
      transfers.push_back({transfer.at("submit_time").get<WallTime>(), transfer.at("size_bytes"),
                           transfer.at("payload_bytes")});
  }
  std::ranges::sort(transfers, {}, &MeasuredTransfer::submit_time);
  return transfers;
}

std::vector<PendingPull> fetch_pending_pulls(ApiClient& client, const std::string& node) {
  std::vector<PendingPull> pulls;
  QueryParameters query{{"node", node}, {"direction", "pull"}, {"state", "queued,active"}};
  for (bool has_more = true; has_more;) {
    const Json listing = client.get_json("/v1/status", query);
    for (const Json& transfer : listing.at("transfers")) {
      PendingPull& pull = pulls.emplace_back(PendingPull{transfer.at("id"), transfer.at("stream")});
      pull.priority = transfer.at("priority");
      if (const Json& size = transfer.at("payload_bytes"); !size.is_null())
        pull.remaining_bytes = std::max(0.0, size.get<double>() - transfer.at("custody_bytes").get<double>());
      if (!transfer.at("deadline").is_null()) pull.deadline = transfer.at("deadline").get<WallTime>();
    }
    std::ranges::sort(pulls, {}, &PendingPull::id);
    has_more = listing.at("truncated");
    if (has_more) query.insert_or_assign("before", pulls.front().id);
  }
  return pulls;
}

}  // namespace

NodeMeasurements fetch_transfer_measurements(ApiClient& client, const std::string& orbital_node) {
  return {fetch_transfers(client, orbital_node, "push"), fetch_transfers(client, orbital_node, "pull")};
}

FleetMeasurements fetch_fleet_measurements(ApiClient& archive_client) {
  const Json overview = archive_client.get_json("/v1/overview");
  FleetMeasurements fleet{overview.at("time").get<WallTime>()};
  for (const Json& node : overview.at("nodes")) {
    if (node.at("role") != to_string(Role::kOrbital)) continue;
    const std::string name = node.at("name");
    NodeMeasurements& measurements = fleet.nodes[to_lower_case(name)] =
        fetch_transfer_measurements(archive_client, name);
    measurements.push_backlog_bytes = node.value("push_backlog_bytes", 0.0);
    measurements.pull_backlog_bytes = node.value("pull_backlog_bytes", 0.0);
    measurements.pending_pulls = fetch_pending_pulls(archive_client, name);
    measurements.has_outdated_plan = !node.value("has_current_plan", true);
  }
  for (const Json& pass : overview.at("passes")) {
    const bool is_missed = pass.at("is_missed");
    if (pass.at("planned").is_null() || (pass.at("actual").is_null() && !is_missed)) continue;
    PassCounts& counts = fleet.stations[to_lower_case(pass.at("station").get<std::string>())];
    ++counts.planned_count;
    if (is_missed) ++counts.missed_count;
  }
  return fleet;
}

}  // namespace obt
