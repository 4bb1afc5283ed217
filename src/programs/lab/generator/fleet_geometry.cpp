#include "programs/lab/generator/fleet_geometry.h"

#include <boost/qvm/vec_operations.hpp>
#include <cmath>
#include <set>

#include "programs/planning/antenna_limits.h"
#include "programs/planning/orbit/ephemeris.h"
#include "programs/planning/orbit/visibility.h"
#include "programs/planning/search/contact_scheduler.h"

namespace obt {
namespace {

// Circular and sun-synchronous, at 550 km.
constexpr double kRevolutionsPerDay = 15.055;
constexpr double kInclinationDegrees = 97.6;
constexpr Duration kMinimumContact = 6min;
constexpr Duration kAntennaSetup = 30s;
constexpr Duration kPeriodMargin = 30min;  // Keeps the first contacts of all antennas from starting together.
constexpr double kMaximumCrosslinkRangeKm = 5000;  // A longer line of sight passes below 80 km.
constexpr double kLightSpeedKmPerSecond = 299'792.458;
constexpr double kSearchEffort = 0.02;

struct NamedSite {
  std::string_view name;
  double latitude_degrees = 0;
  double longitude_degrees = 0;
};

// Approximate locations of existing ground stations. Every prefix is spread over the globe.
constexpr auto kSites = std::to_array<NamedSite>({
    {"svalbard", 78.2, 15.4},       {"troll", -72.0, 2.5},           {"fairbanks", 64.8, -147.5},
    {"punta-arenas", -52.9, -70.9}, {"kiruna", 67.9, 21.1},          {"awarua", -46.5, 168.4},
    {"inuvik", 68.3, -133.5},       {"hartebeesthoek", -25.9, 27.7}, {"dongara", -29.0, 115.3},
    {"hawaii", 19.0, -155.7},       {"wallops", 37.9, -75.5},        {"singapore", 1.4, 103.8},
    {"mcmurdo", -77.8, 166.7},      {"weilheim", 47.9, 11.1},        {"santiago", -33.2, -70.7},
    {"katsuura", 35.2, 140.3},      {"prince-albert", 53.2, -105.9}, {"kerguelen", -49.4, 70.3},
    {"maspalomas", 27.8, -15.6},    {"bengaluru", 13.0, 77.5},       {"o-higgins", -63.3, -57.9},
    {"nuuk", 64.2, -51.7},          {"alice-springs", -23.8, 133.9}, {"kourou", 5.3, -52.8},
    {"malindi", -3.0, 40.2},        {"white-sands", 32.5, -106.6},   {"hobart", -42.8, 147.4},
    {"dubai", 25.2, 55.5},          {"santa-maria", 37.0, -25.1},    {"guam", 13.6, 144.9},
    {"mauritius", -20.5, 57.5},     {"goonhilly", 50.0, -5.2},
});

std::vector<Satellite> create_walker_constellation(const FleetShape& fleet) {
  const std::size_t satellite_count = fleet.demands.size();
  const std::size_t plane_count = fleet.plane_count;
  std::vector<Satellite> satellites(satellite_count);
  for (std::size_t index = 0; index < satellite_count; ++index) {
    satellites[index].element_sets = {{.revolutions_per_day = kRevolutionsPerDay,
                                       .inclination_degrees = kInclinationDegrees,
                                       .ascending_node_degrees = 360.0 * (index % plane_count) / plane_count,
                                       .mean_anomaly_degrees = 360.0 * index / satellite_count}};
  }
  return satellites;
}

}  // namespace

std::string format_station_name(std::size_t station_index) {
  return fmt::format("{}-{}", kSites[station_index % kSites.size()].name, station_index / kSites.size() + 1);
}

std::vector<FleetCrosslink> list_fleet_crosslinks(const FleetShape& fleet, TimeInterval period,
                                                  bool joins_planes) {
  const std::size_t satellite_count = fleet.demands.size();
  std::set<std::pair<std::size_t, std::size_t>> pairs;
  for (std::size_t index = 0; index < satellite_count; ++index) {
    const std::size_t next_index = index + fleet.plane_count;
    pairs.insert(std::minmax({index, next_index < satellite_count ? next_index : index % fleet.plane_count}));
    if (joins_planes) pairs.insert(std::minmax({index, (index + 1) % satellite_count}));
  }
  const std::vector<Satellite> satellites = create_walker_constellation(fleet);
  const Duration step = from_seconds(Ephemeris::kStepSeconds);
  std::vector<FleetCrosslink> crosslinks;
  for (const auto& [first_index, second_index] : pairs) {
    if (first_index == second_index) continue;
    const Ephemeris first(satellites[first_index], period);
    const Ephemeris second(satellites[second_index], period);
    bool was_visible = false;
    for (WallTime time = period.start; time < period.end; time += step) {
      const double seconds = to_seconds(time - period.start);
      const double range_km =
          boost::qvm::mag(first.interpolate_position(seconds) - second.interpolate_position(seconds));
      const bool is_visible = range_km <= kMaximumCrosslinkRangeKm;
      if (!std::exchange(was_visible, is_visible) && is_visible)
        crosslinks.push_back({first_index, second_index, {time}});
      if (!is_visible) continue;
      crosslinks.back().interval.end = std::min(time + step, period.end);
      crosslinks.back().delay =
          std::max(crosslinks.back().delay, from_seconds(range_km / kLightSpeedKmPerSecond));
    }
  }
  return crosslinks;
}

std::vector<Pass> plan_fleet_contacts(const FleetShape& fleet, TimeInterval period) {
  SchedulingProblem problem{.period = {period.start - kPeriodMargin, period.end + kPeriodMargin}};
  for (std::size_t index = 0; index < fleet.station_count; ++index) {
    const NamedSite& site = kSites[index % kSites.size()];
    problem.stations.push_back({.site = {site.latitude_degrees, site.longitude_degrees},
                                .antenna_count = fleet.antennas_per_station,
                                .setup = kAntennaSetup,
                                .minimum_contact = kMinimumContact});
  }
  Visibility visibility =
      compute_visibility(create_walker_constellation(fleet), problem.stations, {problem.period});
  problem.passes = list_bookable_passes(std::move(visibility.passes), problem.stations);
  for (const NodeDemand& demand : fleet.demands)
    problem.traffic.push_back(compute_traffic(demand, problem.period));
  return list_reserved_passes(problem.passes,
                              schedule_contacts(problem, {.effort = kSearchEffort}).reservations);
}

}  // namespace obt
