#include "programs/cli/plan_measurements.h"

namespace obt {
namespace {

constexpr std::size_t kSampledTransferCount = 256;
constexpr Duration kTransferFetchInterval = 30s;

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

// A gateway that reaches no station at all is more likely cut off itself, so that counts against none.
std::map<std::string, StationMeasurements> parse_station_measurements(const Json& overview) {
  std::map<std::string, StationMeasurements> stations;
  bool reaches_a_station = false;
  for (const Json& node : overview.at("nodes")) {
    if (node.at("role") != to_string(Role::kStation)) continue;
    StationMeasurements& station = stations[to_lower_case(node.at("name").get<std::string>())];
    station.recent_passes = {node.at("recent_pass_count"), node.at("missed_pass_count")};
    const std::string state = node.at("state");
    if (state == "unreachable" || state == "draining") station.outage = state;
    if (state == "out_of_service") station.outage = "out of service";
    reaches_a_station |= state != "unreachable" && state != "out_of_service";
  }
  for (auto& [name, station] : stations) {
    if (!reaches_a_station && station.outage == "unreachable") station.outage.clear();
  }
  return stations;
}

}  // namespace

NodeMeasurements fetch_transfer_measurements(ApiClient& client, const std::string& orbital_node) {
  return {fetch_transfers(client, orbital_node, "push"), fetch_transfers(client, orbital_node, "pull")};
}

void update_fleet_measurements(ApiClient& archive_client, FleetMeasurements& fleet, Duration time_limit) {
  const MonotonicTime start_time = MonotonicTime::clock::now();
  const Json overview = archive_client.get_json("/v1/overview");
  fleet.time = overview.at("time").get<WallTime>();
  fleet.stations = parse_station_measurements(overview);
  std::multimap<MonotonicTime, std::string> nodes_by_fetch_time;
  for (const Json& node : overview.at("nodes")) {
    const std::string name = node.at("name");
    if (node.at("name") == overview.at("node")) fleet.plan_version = node.at("plan_version");
    if (node.at("role") != to_string(Role::kOrbital)) continue;
    NodeMeasurements& measurements = fleet.nodes[to_lower_case(name)];
    measurements.push_backlog_bytes = node.value("push_backlog_bytes", 0.0);
    measurements.pull_backlog_bytes = node.value("pull_backlog_bytes", 0.0);
    measurements.has_outdated_plan = !node.value("has_current_plan", true);
    nodes_by_fetch_time.emplace(
        fleet.transfer_fetch_times.try_emplace(name, MonotonicTime::min()).first->second, name);
  }
  const MonotonicTime fetch_start_time = MonotonicTime::clock::now();
  for (const auto& [fetch_time, name] : nodes_by_fetch_time) {
    if (fetch_time > start_time - kTransferFetchInterval ||
        MonotonicTime::clock::now() - fetch_start_time > time_limit)
      break;
    NodeMeasurements& measurements = fleet.nodes[to_lower_case(name)];
    measurements.pushes = fetch_transfers(archive_client, name, "push");
    measurements.pulls = fetch_transfers(archive_client, name, "pull");
    measurements.pending_pulls = fetch_pending_pulls(archive_client, name);
    fleet.transfer_fetch_times[name] = start_time;
  }
}

}  // namespace obt
