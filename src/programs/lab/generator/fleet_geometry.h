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
  std::size_t plane_count = 1;      // Satellite `index` is in plane `index % plane_count`.
};

// With fewer satellites in a plane, the Earth blocks the line of sight between neighbours.
inline constexpr std::size_t kMinimumRingSize = 9;

struct FleetCrosslink {
  std::size_t first_index = 0;
  std::size_t second_index = 0;
  TimeInterval interval;
  Duration delay{};  // At the longest range in `interval`.
};

// Joins each satellite to the next one of its plane, and with joins_planes also to one in the next plane,
// whenever they have a line of sight. The intervals lie within `period`.
std::vector<FleetCrosslink> list_fleet_crosslinks(const FleetShape& fleet, TimeInterval period,
                                                  bool joins_planes);

// At true scale. A contact lasts at least 6 minutes, and its `node` and `station` are indexes. The result is
// sorted by start, and may extend beyond `period` on both sides.
std::vector<Pass> plan_fleet_contacts(const FleetShape& fleet, TimeInterval period);

}  // namespace obt
