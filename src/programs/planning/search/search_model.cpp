#include "programs/planning/search/search_model.h"

namespace obt {
namespace {

// Antenna time that is free of charge is worth booking for traffic that nobody predicted.
constexpr double kSpareMinuteReward = 0.01;

Seconds round_up(Duration duration) {
  return static_cast<Seconds>(std::chrono::ceil<std::chrono::seconds>(duration).count());
}

}  // namespace

SearchModel::SearchModel(const SchedulingProblem& problem, const SearchOptions& options)
    : origin(std::chrono::floor<std::chrono::seconds>(problem.period.start)),
      end_time(to_window(problem.period).end),
      slew(round_up(problem.slew)),
      nodes(problem.traffic.size()),
      passes_by_group(problem.groups.size()) {
  for (std::uint32_t group = 0; group < problem.groups.size(); ++group) {
    for (const std::uint32_t node : problem.groups[group].nodes) nodes[node].group = group;
  }
  passes.reserve(problem.passes.size());
  std::vector<std::uint32_t> first_antennas;
  for (const Station& station : problem.stations) {
    first_antennas.push_back(antenna_setups.size());
    antenna_setups.insert(antenna_setups.end(), station.antenna_count, round_up(station.setup));
  }
  for (const Pass& pass : problem.passes)
    add_pass(pass, problem.stations[pass.station], first_antennas[pass.station],
             problem.get_goodput_fraction());

  Seconds commitment_end = 0;
  for (const auto& [reservation, is_frozen] : problem.commitments) {
    SearchPass& pass = passes[reservation.pass_index];
    pass.committed_window = to_window(reservation.interval);
    pass.is_frozen = is_frozen;
    commitment_end = std::max(commitment_end, pass.committed_window.end);
  }
  for (SearchPass& pass : passes) {
    if (pass.window.start < commitment_end) pass.change_cost = options.change_cost;
  }
}

Window SearchModel::to_window(TimeInterval interval) const {
  return {-round_up(origin - interval.start), round_up(interval.end - origin)};
}

void SearchModel::add_pass(const Pass& pass, const Station& station, std::uint32_t first_antenna,
                           double goodput_fraction) {
  const Window window = to_window({pass.start, pass.end});
  const Duration rounding = std::chrono::seconds(window.get_duration()) - (pass.end - pass.start);
  const Seconds minimum_duration = std::clamp(
      round_up(std::max<Duration>(station.minimum_contact, 1s) + rounding), 1, window.get_duration());
  SearchNode& node = nodes[pass.node];
  node.passes.push_back(passes.size());
  if (node.group != kNoGroup) passes_by_group[node.group].push_back(passes.size());
  passes.push_back(
      {.window = window,
       .minimum_duration = station.books_whole_passes ? window.get_duration() : minimum_duration,
       .node = pass.node,
       .first_antenna = first_antenna,
       .antenna_count = station.antenna_count,
       .first_step = static_cast<std::uint32_t>(steps.size()),
       .failure_probability = static_cast<float>(station.failure_probability),
       .uplink_bytes_per_second =
           static_cast<float>(compute_pass_bytes(pass, &Contact::uplink) * goodput_fraction *
                              (1 - station.failure_probability) / window.get_duration()),
       .cost_per_second = static_cast<float>((station.price > 0 ? station.price : -kSpareMinuteReward) / 60),
       .is_offer = station.books_whole_passes});
  const double uplink_bytes_per_second = passes.back().uplink_bytes_per_second;
  node.uplink_bytes += uplink_bytes_per_second * window.get_duration();
  node.highest_uplink_bytes_per_second =
      std::max(node.highest_uplink_bytes_per_second, uplink_bytes_per_second);
  double preceding_bytes = 0;
  for (const Contact& row : pass.rows) {
    const double start = row.start == pass.start ? window.start : to_seconds(row.start - origin);
    const double end = row.end == pass.end ? window.end : to_seconds(row.end - origin);
    const double size_bytes = compute_capacity_bytes(row.downlink, row.end - row.start) * goodput_fraction;
    steps.push_back({static_cast<float>(start), static_cast<float>(size_bytes / (end - start)),
                     static_cast<float>(preceding_bytes)});
    preceding_bytes += size_bytes;
  }
  steps.push_back({static_cast<float>(window.end), 0, static_cast<float>(preceding_bytes)});
}

}  // namespace obt
