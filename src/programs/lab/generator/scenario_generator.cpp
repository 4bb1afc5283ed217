#include "programs/lab/generator/scenario_generator.h"

#include <cmath>

#include "base/config/text_values.h"
#include "base/core/split_mix.h"
#include "programs/lab/generator/fleet_geometry.h"

namespace obt {
namespace {

struct Workload {
  Direction direction;
  const char* stream;
  double file_bytes;
  Duration interval;
};

// True-scale figures.
constexpr Workload kCheckpoints = {Direction::kPush, "checkpoints", 40e9, 3h};
constexpr Duration kLongestTrueDuration = 31 * 24h;
constexpr double kDailyShardBytes = 200e9;
constexpr double kBackhaulMbpsPerAntenna = 2500;
constexpr double kCrosslinkLossFraction = 0.001;
constexpr std::size_t kDefaultRingSize = 12;
constexpr double kOrbitalStorageBytes = 2e12;
constexpr double kStationStorageBytes = 50e12;

constexpr std::uint32_t kBusyNodeInterval = 8;  // Every eighth node has kBusyNodeWeight times the traffic.
constexpr std::uint32_t kBusyNodeWeight = 4;

std::uint32_t get_traffic_weight(std::uint32_t node_index) {
  return node_index % kBusyNodeInterval == 0 ? kBusyNodeWeight : 1;
}

void validate_options(const GeneratorOptions& options) {
  check_range("orbital_count", options.orbital_count, 1, 4096);
  check_range("station_count", options.station_count, 1, 256);
  check_range("archive_count", options.archive_count, 1, 32);
  check_range("antennas_per_station", options.antennas_per_station, 1, 100);
  check_range("time_scale", options.time_scale, 1, 1000);
  check_range("bandwidth_scale", options.bandwidth_scale, 1e-5, 10);
  check_range("duration in seconds", to_seconds(options.duration), 1,
              to_seconds(kLongestTrueDuration) / options.time_scale);
  check_range("push_load", options.push_load, 0, 20);
  check_range("pull_load", options.pull_load, 0, 20);
  check_range("file_size_scale", options.file_size_scale, 0.01, 100);
  check_range("submission_fraction", options.submission_fraction, 0, 1);
  check_range("drift_fraction", options.drift_fraction, 0, 1);
  check_range("fault_count", options.fault_count, 0, 10000);
  check_range("crosslink_mbps", options.crosslink_mbps, 1, 100'000);
  check_range("plane_count", options.plane_count, 0, options.orbital_count);
}

std::size_t choose_plane_count(const GeneratorOptions& options) {
  if (options.plane_count > 0) return options.plane_count;
  const auto plane_count = static_cast<std::size_t>(std::sqrt(options.orbital_count));
  if (options.crosslinks == CrosslinkTopology::kNone) return plane_count;
  return std::clamp<std::size_t>(options.orbital_count / kDefaultRingSize, 1, plane_count);
}

Duration round_to_milliseconds(double seconds) {
  return std::chrono::round<std::chrono::milliseconds>(from_seconds(seconds));
}

class ScenarioGenerator {
 public:
  explicit ScenarioGenerator(const GeneratorOptions& options) : options_(options), random_(options.seed) {}

  Scenario build_scenario() && {
    scenario_.name =
        fmt::format("fleet_{}x{}x{}", options_.orbital_count, options_.station_count, options_.archive_count);
    scenario_.seed = options_.seed;
    scenario_.duration = options_.duration;
    scenario_.drain = 10s;
    add_nodes();
    add_workload(kCheckpoints, options_.push_load);
    const Duration shard_interval = from_seconds(to_seconds(24h) * options_.shard_bytes / kDailyShardBytes);
    add_workload({Direction::kPull, "shards", options_.shard_bytes, shard_interval}, options_.pull_load);
    std::ranges::stable_sort(scenario_.transfers, {}, &ScenarioTransfer::time);
    const TimeInterval period{origin_, origin_ + to_true_duration(to_seconds(options_.duration))};
    const FleetShape fleet{options_.station_count, options_.antennas_per_station, demands_,
                           choose_plane_count(options_)};
    for (const Pass& pass : plan_fleet_contacts(fleet, period)) add_pass(scale_pass(pass));
    if (options_.crosslinks != CrosslinkTopology::kNone) add_crosslinks(fleet, period);
    for (std::uint32_t index = 0; index < options_.fault_count; ++index) add_fault(index);
    return std::move(scenario_);
  }

 private:
  double draw_number(double minimum, double maximum) {
    return std::lerp(minimum, maximum, random_.draw_fraction());
  }
  Duration draw_duration(double minimum_seconds, double maximum_seconds) {
    return round_to_milliseconds(draw_number(minimum_seconds, maximum_seconds));
  }
  Duration scale_time(Duration time) const {
    return round_to_milliseconds(to_seconds(time) / options_.time_scale);
  }
  Duration to_true_duration(double scenario_seconds) const {
    return from_seconds(std::min(scenario_seconds * options_.time_scale, to_seconds(kLongestTrueDuration)));
  }
  BitRate scale_rate(double mbps) const { return convert_mbps(mbps * options_.bandwidth_scale); }
  std::uint64_t scale_size(double bytes) const {
    return std::llround(bytes * options_.bandwidth_scale / options_.time_scale);
  }

  void add_nodes() {
    for (std::uint32_t index = 0; index < options_.orbital_count; ++index) {
      scenario_.nodes.push_back(
          {fmt::format("sat-{:02}", index + 1), Role::kOrbital, scale_size(kOrbitalStorageBytes)});
      scenario_.nodes.back().traffic_weight = get_traffic_weight(index);
    }
    for (std::uint32_t index = 0; index < options_.station_count; ++index) {
      scenario_.nodes.push_back({format_station_name(index), Role::kStation, scale_size(kStationStorageBytes),
                                 scale_rate(kBackhaulMbpsPerAntenna * options_.antennas_per_station),
                                 draw_duration(0.005, 0.040)});
    }
    for (std::uint32_t index = 0; index < options_.archive_count; ++index) {
      scenario_.nodes.push_back({fmt::format("archive-{}", index + 1), Role::kArchive});
    }
  }

  std::vector<ScenarioContact> scale_pass(const Pass& pass) const {
    std::vector<ScenarioContact> rows;
    rows.reserve(pass.rows.size());
    for (const Contact& row : pass.rows) {
      rows.push_back({row.node + 1, options_.orbital_count + row.station + 1, scale_time(row.start - origin_),
                      scale_time(row.end - origin_), scale_rate(row.downlink.to_mbps()),
                      scale_rate(row.uplink.to_mbps())});
    }
    return rows;
  }

  // Shortens or extends the pass `rows` to the interval from `start` to `end`, within the scenario.
  void append_rows(std::vector<ScenarioContact>& table, std::vector<ScenarioContact> rows, Duration start,
                   Duration end) const {
    rows.front().start = start;
    rows.back().end = end;
    for (ScenarioContact& row : rows) {
      row.start = std::max({row.start, start, Duration::zero()});
      row.end = std::min({row.end, end, options_.duration});
      if (row.start < row.end) table.push_back(row);
    }
  }

  void add_pass(std::vector<ScenarioContact> rows) {
    Duration start = rows.front().start;
    Duration end = rows.back().end;
    const double seconds = to_seconds(end - start);
    const bool has_drift = random_.draw_fraction() < options_.drift_fraction;
    const double outcome = random_.draw_fraction();
    const bool is_unplanned = has_drift && outcome < 0.05;
    const bool is_missed = has_drift && outcome > 0.9;
    if (!is_unplanned) append_rows(scenario_.plan, rows, start, end);
    if (is_missed) return;
    if (has_drift) {
      start += draw_duration(-0.05 * seconds, 0.2 * seconds);
      end -= draw_duration(-0.05 * seconds, 0.3 * seconds);
    }
    const double loss_fraction = std::round(draw_number(30, 80)) / 1000;
    const Duration delay = draw_duration(0.020, 0.040);
    const double burst_packets = random_.draw_fraction() < 0.25 ? 4 : 1;
    for (ScenarioContact& row : rows) {
      row.loss_fraction = loss_fraction;
      row.delay = delay;
      row.burst_packets = burst_packets;
    }
    append_rows(scenario_.contacts, std::move(rows), start, end);
  }

  // Draws no random number, so the same options give the same passes, traffic and faults without crosslinks.
  void add_crosslinks(const FleetShape& fleet, TimeInterval period) {
    for (const FleetCrosslink& link :
         list_fleet_crosslinks(fleet, period, options_.crosslinks == CrosslinkTopology::kMesh)) {
      ScenarioCrosslink row{static_cast<NodeId>(link.first_index + 1),
                            static_cast<NodeId>(link.second_index + 1),
                            scale_time(link.interval.start - origin_),
                            scale_time(link.interval.end - origin_), scale_rate(options_.crosslink_mbps)};
      if (row.start == row.end) continue;
      scenario_.crosslink_plan.push_back(row);
      row.loss_fraction = kCrosslinkLossFraction;
      row.delay = round_to_milliseconds(to_seconds(link.delay));
      scenario_.crosslinks.push_back(row);
    }
    if (!scenario_.crosslinks.empty()) return;
    throw Error(
        ErrorCode::kInvalidArgument,
        "with orbital_count={} and plane_count={}, no neighbours have a line of sight; a ring needs {} "
        "orbital nodes in a plane",
        options_.orbital_count, fleet.plane_count, kMinimumRingSize);
  }

  void add_workload(const Workload& workload, double load) {
    if (load == 0) return;
    const double busy_fraction =
        std::ceil(1.0 * options_.orbital_count / kBusyNodeInterval) / options_.orbital_count;
    const double mean_weight = std::lerp(1.0, double{kBusyNodeWeight}, busy_fraction);
    const double submission_seconds = to_seconds(options_.duration) * options_.submission_fraction;
    for (std::uint32_t index = 0; index < options_.orbital_count; ++index) {
      const double node_load = load * get_traffic_weight(index) / mean_weight;
      const double interval_seconds =
          to_seconds(workload.interval) * options_.file_size_scale / options_.time_scale / node_load;
      const double phase = random_.draw_fraction();
      if (workload.direction == Direction::kPush) {
        demands_[index].first_push = origin_ + to_true_duration(phase * interval_seconds);
        demands_[index].push_interval = to_true_duration(interval_seconds);
        demands_[index].push_bytes = workload.file_bytes * options_.file_size_scale;
      } else {
        demands_[index].pull_bytes_per_day = kDailyShardBytes * node_load;
      }
      for (int count = 0; (count + phase) * interval_seconds < submission_seconds; ++count) {
        scenario_.transfers.push_back({round_to_milliseconds((count + phase) * interval_seconds), index + 1,
                                       workload.direction, workload.stream,
                                       scale_size(workload.file_bytes * options_.file_size_scale)});
      }
    }
  }

  // Faults are evenly spaced and do not overlap. They target an archive node, or an end of the nearest
  // contact.
  void add_fault(std::uint32_t index) {
    constexpr auto kFaults =
        std::to_array<std::pair<EventAction, Role>>({{EventAction::kKill, Role::kStation},
                                                     {EventAction::kKill, Role::kOrbital},
                                                     {EventAction::kKill, Role::kArchive},
                                                     {EventAction::kPartition, Role::kStation},
                                                     {EventAction::kPause, Role::kArchive},
                                                     {EventAction::kWipe, Role::kStation},
                                                     {EventAction::kPause, Role::kOrbital}});
    if (scenario_.contacts.empty())
      throw Error(ErrorCode::kInvalidArgument, "faults need a contact: increase the duration");
    const auto [action, role] = kFaults[index % kFaults.size()];
    const double spacing_seconds = to_seconds(options_.duration) / (options_.fault_count + 1);
    const Duration time = round_to_milliseconds(spacing_seconds * (index + 1));
    const ScenarioContact contact = std::ranges::min(scenario_.contacts, {}, [&](const ScenarioContact& row) {
      return std::chrono::abs((row.start + row.end) / 2 - time);
    });
    NodeId target = role == Role::kOrbital ? contact.node : contact.station;
    if (role == Role::kArchive)
      target = scenario_.nodes.size() - random_.draw_integer() % options_.archive_count;
    scenario_.events.push_back(
        {time, action, target, draw_duration(0.05 * spacing_seconds, 0.2 * spacing_seconds)});
  }

  const GeneratorOptions& options_;
  SplitMix64 random_;
  WallTime origin_{draw_duration(0, to_seconds(24h))};  // The true time at which the scenario starts.
  std::vector<NodeDemand> demands_ = std::vector<NodeDemand>(options_.orbital_count);
  Scenario scenario_;
};

}  // namespace

Scenario generate_scenario(const GeneratorOptions& options) {
  validate_options(options);
  return ScenarioGenerator(options).build_scenario();
}

}  // namespace obt
