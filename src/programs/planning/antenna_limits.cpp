#include "programs/planning/antenna_limits.h"

namespace obt {
namespace {

// The time from which each antenna can start its next contact.
class AntennaPool {
 public:
  explicit AntennaPool(std::span<const Station> stations) : stations_(stations) {
    ready_times_.reserve(stations.size());
    for (const Station& station : stations) ready_times_.emplace_back(station.antenna_count, WallTime::min());
  }

  WallTime get_ready_time(NodeId station) const {
    return ready_times_[station].empty() ? WallTime::max() : std::ranges::min(ready_times_[station]);
  }
  void occupy_antenna(const Pass& pass) {
    *std::ranges::min_element(ready_times_[pass.station]) = pass.end + stations_[pass.station].setup;
  }

 private:
  std::span<const Station> stations_;
  std::vector<std::vector<WallTime>> ready_times_;
};

// Each period is extended by `recovery`.
std::vector<Pass> remove_unavailable_periods(Pass pass, const Station& station, Duration recovery) {
  std::vector<Pass> parts;
  for (const TimeInterval& period : station.unavailable_periods) {
    if (pass.rows.empty() || !period.overlaps({pass.start - recovery, pass.end})) continue;
    parts.push_back(clip_pass(pass, pass.start, period.start));
    pass = clip_pass(pass, period.end + recovery, pass.end);
  }
  parts.push_back(std::move(pass));
  std::erase_if(parts, [](const Pass& part) { return part.rows.empty(); });
  return parts;
}

}  // namespace

std::vector<Pass> list_bookable_passes(std::vector<Pass> passes, std::span<const Station> stations) {
  std::vector<Pass> bookable;
  bookable.reserve(passes.size());
  for (Pass& pass : passes) {
    const Station& station = stations[pass.station];
    if (station.antenna_count == 0) continue;
    const Duration minimum_duration = station.get_minimum_contact(pass.end - pass.start);
    for (Pass& part : remove_unavailable_periods(std::move(pass), station, station.setup)) {
      if (part.end - part.start >= minimum_duration) bookable.push_back(std::move(part));
    }
  }
  if (!std::ranges::is_sorted(bookable, {}, &Pass::start))
    std::ranges::stable_sort(bookable, {}, &Pass::start);
  return bookable;
}

std::vector<Reservation> book_first_come(std::span<const Pass> passes, std::span<const Station> stations,
                                         Duration slew) {
  AntennaPool antennas(stations);
  std::unordered_map<NodeId, WallTime> node_ready_times;
  std::vector<Reservation> reservations;
  for (std::size_t index = 0; index < passes.size(); ++index) {
    const Pass& pass = passes[index];
    if (pass.start < std::max(antennas.get_ready_time(pass.station), node_ready_times[pass.node])) continue;
    antennas.occupy_antenna(pass);
    node_ready_times[pass.node] = pass.end + slew;
    reservations.push_back({index, {pass.start, pass.end}});
  }
  return reservations;
}

AntennaCheck check_antennas(std::span<const Pass> passes, std::span<const Station> stations,
                            const PassNames& names, Duration slew) {
  AntennaPool antennas(stations);
  std::unordered_map<NodeId, WallTime> node_ready_times;
  AntennaCheck check;
  for (const Pass& pass : passes) {
    const Station& station = stations[pass.station];
    const auto describe_finding = [&](std::string_view finding) {
      return fmt::format("the contact of {} and {} at {} {}", names.nodes.get_names()[pass.node],
                         station.name, format_time(pass.start), finding);
    };
    if (pass.start < node_ready_times[pass.node])
      check.warnings.push_back(describe_finding(fmt::format(
          "starts less than {} s after the node's previous one ends, so it needs a second terminal",
          to_seconds(slew))));
    node_ready_times[pass.node] = std::max(node_ready_times[pass.node], pass.end + slew);
    if (pass.end - pass.start < station.minimum_contact)
      check.warnings.push_back(describe_finding(
          fmt::format("is shorter than minimum_contact_s={}", to_seconds(station.minimum_contact))));
    if (!station.is_available({pass.start, pass.end}))
      check.errors.push_back(describe_finding("overlaps an unavailable period"));

    const Pass served = clip_pass(pass, antennas.get_ready_time(pass.station), pass.end);
    if (served.start > pass.start)
      check.errors.push_back(describe_finding(fmt::format("has no free antenna: antenna_count={} setup_s={}",
                                                          station.antenna_count, to_seconds(station.setup))));
    if (served.rows.empty()) continue;
    antennas.occupy_antenna(served);
    std::ranges::move(remove_unavailable_periods(served, station, 0s),
                      std::back_inserter(check.served_passes));
  }
  return check;
}

}  // namespace obt
