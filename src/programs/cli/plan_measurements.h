// Reads what a running fleet has observed from a node's API.
#pragma once

#include "api/client.h"
#include "programs/planning/fleet_measurements.h"

namespace obt {

// Only the latest transfers.
NodeMeasurements fetch_transfer_measurements(ApiClient& client, const std::string& orbital_node);

struct FleetMeasurements {  // By names in lower case.
  WallTime time;
  std::map<std::string, NodeMeasurements> nodes;
  std::map<std::string, PassCounts> stations;
};

FleetMeasurements fetch_fleet_measurements(ApiClient& archive_client);

}  // namespace obt
