// Reads what a running fleet has observed from a node's API.
#pragma once

#include "api/client.h"
#include "programs/planning/fleet_measurements.h"

namespace obt {

// Only the latest transfers.
NodeMeasurements fetch_transfer_measurements(ApiClient& client, const std::string& orbital_node);

struct StationMeasurements {
  PassCounts recent_passes;
  std::string outage;  // Why it can take no data, such as "unreachable", or empty.
};

struct FleetMeasurements {  // By names in lower case.
  WallTime time;
  std::uint64_t plan_version = 0;
  std::map<std::string, NodeMeasurements> nodes;
  std::map<std::string, StationMeasurements> stations;
  std::map<std::string, MonotonicTime> transfer_fetch_times;  // By node.
};

// The transfers take three requests for each node. They are fetched, the most outdated first, until
// time_limit.
void update_fleet_measurements(ApiClient& archive_client, FleetMeasurements& fleet, Duration time_limit);

}  // namespace obt
