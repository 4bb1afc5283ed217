#include "programs/planning/orbit/crosslink_visibility.h"

#include <algorithm>
#include <boost/qvm/vec_operations.hpp>
#include <utility>

#include "base/config/text_values.h"
#include "base/core/error.h"
#include "base/core/interval_set.h"
#include "base/core/parallel_jobs.h"
#include "programs/planning/orbit/ephemeris.h"

namespace obt {
namespace {

constexpr double kGrazingRadiusKilometres = 6378.137 + 80;  // The atmosphere blocks a lower line of sight.
constexpr double kMaximumCrosslinkPairDayCount = 2e7;
// Each satellite keeps its share of this many lines of sight. The shorter ones would find no free terminal.
constexpr std::size_t kMaximumLineOfSightCount = 16'000'000;

// `steps` counts the intervals between the samples of an Ephemeris.
struct LineOfSight {
  NodeId node = 0;
  NodeId peer = 0;
  Range steps;
  double longest_range_kilometres = 0;
};

bool clears_atmosphere(const Vector3& first, const Vector3& second) {
  const Vector3 direction = second - first;
  const double fraction = std::clamp(-dot(first, direction) / std::max(mag_sqr(direction), 1e-9), 0.0, 1.0);
  return mag(first + direction * fraction) >= kGrazingRadiusKilometres;
}

// A step counts if the satellites see each other at both of its ends.
void add_lines_of_sight(std::span<const std::vector<StateVector>> orbits, NodeId node, NodeId peer,
                        double maximum_range_kilometres, std::vector<LineOfSight>& lines) {
  const std::size_t sample_count = std::min(orbits[node].size(), orbits[peer].size());
  for (std::size_t index = 0; index < sample_count; ++index) {
    LineOfSight line{node, peer, {index, index}};
    for (; index < sample_count; ++index) {
      const Vector3& first = orbits[node][index].position;
      const Vector3& second = orbits[peer][index].position;
      const double range_kilometres = mag(second - first);
      if (range_kilometres > maximum_range_kilometres || !clears_atmosphere(first, second)) break;
      line.steps.end = index;
      line.longest_range_kilometres = std::max(line.longest_range_kilometres, range_kilometres);
    }
    if (!line.steps.empty()) lines.push_back(line);
  }
}

// The longest first.
std::vector<LineOfSight> list_lines_of_sight(std::span<const std::vector<StateVector>> orbits,
                                             double maximum_range_kilometres) {
  const auto get_rank = [](const LineOfSight& line) {
    return std::pair(~line.steps.size(), line.longest_range_kilometres);
  };
  std::vector<std::vector<LineOfSight>> lines_by_peer(orbits.size());
  run_parallel_jobs(orbits.size(), [&](std::size_t peer) {
    std::vector<LineOfSight> lines;
    for (NodeId node = 0; node < peer; ++node)
      add_lines_of_sight(orbits, node, peer, maximum_range_kilometres, lines);
    std::ranges::stable_sort(lines, {}, get_rank);
    lines_by_peer[peer].assign(
        lines.begin(), lines.begin() + std::min(lines.size(), kMaximumLineOfSightCount / orbits.size()));
  });
  std::vector<LineOfSight> lines;
  for (std::vector<LineOfSight>& part : lines_by_peer)
    std::ranges::move(std::exchange(part, {}), std::back_inserter(lines));
  std::ranges::stable_sort(lines, {}, get_rank);
  return lines;
}

std::vector<StateVector> sample_orbit(const Satellite& satellite, TimeInterval period,
                                      std::vector<std::string>& warnings) {
  try {
    const Ephemeris ephemeris(satellite, period);
    if (const std::optional<WallTime> time = ephemeris.get_decay_time())
      warnings.push_back(fmt::format("{} has decayed by {}", satellite.name, format_time(*time)));
    return {ephemeris.get_samples().begin(), ephemeris.get_samples().end()};
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kInvalidArgument) throw;
    warnings.push_back(fmt::format("{} is skipped: {}", satellite.name, error.what()));
    return {};
  }
}

// The steps in which each terminal of one satellite is in use. A later terminal is used only with all earlier
// ones.
class TerminalUse {
 public:
  explicit TerminalUse(std::uint32_t terminal_count) : busy_steps_(terminal_count) {}

  const IntervalSet& get_full_steps() const { return busy_steps_.back(); }

  void add_link(Range steps) {
    IntervalSet remaining = steps;
    for (IntervalSet& busy : busy_steps_) {
      const IntervalSet overlap = remaining & busy;
      busy |= std::exchange(remaining, overlap);
    }
  }

 private:
  std::vector<IntervalSet> busy_steps_;
};

}  // namespace

CrosslinkSelection select_crosslinks(std::span<const Satellite> satellites, const CrosslinkOptions& options) {
  check_range("terminal_count", options.terminal_count, 1, 16);
  check_range("maximum range in km", options.maximum_range_kilometres, 1, 1e5);
  const double day_count = check_range("duration in seconds", to_seconds(options.period.get_duration()), 1,
                                       to_seconds(366 * 24h)) /
                           to_seconds(24h);
  if (satellites.size() * satellites.size() * day_count / 2 > kMaximumCrosslinkPairDayCount) {
    throw Error(ErrorCode::kInvalidArgument, "the pairs of {} objects x {:g} days exceed the limit of {}",
                satellites.size(), day_count, kMaximumCrosslinkPairDayCount);
  }
  CrosslinkSelection selection;
  std::vector<std::vector<StateVector>> orbits;
  orbits.reserve(satellites.size());
  for (const Satellite& satellite : satellites)
    orbits.push_back(sample_orbit(satellite, options.period, selection.warnings));
  const std::vector<LineOfSight> lines = list_lines_of_sight(orbits, options.maximum_range_kilometres);

  const auto get_time = [&](std::int64_t step) {
    return std::min(options.period.start + step * from_seconds(Ephemeris::kStepSeconds), options.period.end);
  };
  std::vector<TerminalUse> terminals(satellites.size(), TerminalUse(options.terminal_count));
  for (const LineOfSight& line : lines) {
    const IntervalSet free_steps =
        line.steps - terminals[line.node].get_full_steps() - terminals[line.peer].get_full_steps();
    for (const Range steps : free_steps) {
      const Crosslink link{line.node, line.peer, get_time(steps.begin), get_time(steps.end), options.rate};
      const bool is_clipped = link.start == options.period.start || link.end == options.period.end;
      if (!is_clipped && link.end - link.start < options.minimum_duration) continue;
      for (const NodeId node : {line.node, line.peer}) terminals[node].add_link(steps);
      selection.crosslinks.push_back(link);
    }
  }
  std::ranges::sort(selection.crosslinks, {},
                    [](const Crosslink& link) { return std::tuple(link.start, link.node, link.peer); });
  if (selection.crosslinks.empty())
    selection.warnings.emplace_back("no two objects have a line of sight in this period");
  return selection;
}

}  // namespace obt
