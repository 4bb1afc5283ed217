// The orbits and station sites of generated fleets, and the contacts that the planner books for them.
#pragma once

#include "format/plan/pass.h"
#include "programs/planning/node_demand.h"

namespace obt {

std::string format_station_name(std::size_t station_index);

struct FleetShape {
  std::size_t station_count = 0;
  std::uint32_t antennas_per_station = 0;
  std::vector<NodeDemand> demands;  // One for each satellite.
};

// At true scale. A contact lasts at least 6 minutes, and its `node` and `station` are indexes. The result is
// sorted by start, and may extend beyond `period` on both sides.
std::vector<Pass> plan_fleet_contacts(const FleetShape& fleet, TimeInterval period);

}  // namespace obt
