#include "programs/lab/analysis/link_usage.h"

#include <deque>

#include "programs/lab/analysis/space_network.h"

namespace obt {
namespace {

// Sets of times are IntervalSets of nanoseconds.
Range to_time_range(Duration start, Duration end) {
  return {static_cast<std::uint64_t>(std::max(start, 0ns).count()),
          static_cast<std::uint64_t>(std::max(end, 0ns).count())};
}

class SpaceLinkMeter {
 public:
  explicit SpaceLinkMeter(const RunIndex& run) : run_(run), crossed_ranges_(run.rows.size()) {
    usage_.crossing_times.resize(run.rows.size());
    for (const ActualPass& pass : run.passes)
      usage_.passes.push_back({pass.node, pass.station, pass.start, pass.end});
  }

  SpaceLinkUsage measure_usage() {
    for (const ObservedTraceEvent* observed : run_.trace) count_event(*observed);
    find_backlog_times();
    for (const Direction direction : {Direction::kPush, Direction::kPull}) count_capacity(direction);
    // Bytes of an excluded row count only if the capacity that they used does.
    for (const ExcludedCrossing& crossing : excluded_crossings_) {
      const IntervalSet& backlog_times = backlog_times_[{crossing.node, crossing.direction}];
      if (!backlog_times.contains_range(to_time_range(crossing.time, crossing.time + 1ns))) continue;
      crossing.pass->get_usage(crossing.direction).new_bytes += crossing.new_bytes;
      crossing.pass->get_usage(crossing.direction).new_file_bytes += crossing.new_bytes;
    }
    return std::move(usage_);
  }

 private:
  struct ExcludedCrossing {
    PassMetrics* pass = nullptr;
    NodeId node = kNoNode;  // The transfer's orbital node.
    Direction direction = Direction::kPush;
    Duration time{};
    std::uint64_t new_bytes = 0;
  };

  void count_event(const ObservedTraceEvent& observed) {
    using enum TraceEventType;
    const TraceEvent& event = observed.event;
    const std::optional<std::size_t> pass_index =
        run_.find_pass_index(observed.node, event.peer, observed.time);
    const std::optional<std::size_t> row_index = run_.find_row_index(event.id);
    if (row_index && event.type == kStored && run_.is_orbital(observed.node) && run_.is_orbital(event.peer))
      return add_crossed_ranges(observed, *row_index);  // A neighbor's ranges have crossed for another row.
    if (!pass_index || !row_index) return;
    PassMetrics& pass = usage_.passes[*pass_index];
    const bool is_receiver = run_.is_orbital(observed.node) == (event.direction == Direction::kPull);
    if (event.type == kSent || event.type == kSentBlind || event.type == kSentRepair) {
      count_send(observed, *row_index, pass);
    } else if (is_receiver && (event.type == kStored || event.type == kSignalled)) {
      count_crossing(observed, *row_index, pass);  // A signal covers a kStored event that a crash lost.
    }
  }

  void count_send(const ObservedTraceEvent& observed, std::size_t row_index, PassMetrics& pass) const {
    const TraceEvent& event = observed.event;
    LinkUsage& usage = pass.get_usage(event.direction);
    usage.sent_bytes += event.ranges.count_bytes();
    if (event.type == TraceEventType::kSentRepair) usage.repair_bytes += event.ranges.count_bytes();
    if (!pass.startup_time && observed.time < pass.end &&
        run_.observation.transfers[row_index].reply_time <= pass.start &&
        !(event.ranges - crossed_ranges_[row_index]).empty()) {
      pass.startup_time = observed.time - pass.start;
    }
  }

  void count_crossing(const ObservedTraceEvent& observed, std::size_t row_index, PassMetrics& pass) {
    const TraceEvent& event = observed.event;
    const IntervalSet& crossed = crossed_ranges_[row_index];
    LinkUsage& usage = pass.get_usage(event.direction);
    const std::uint64_t new_bytes = (event.ranges - crossed).count_bytes();
    if (event.type == TraceEventType::kStored)
      usage.duplicate_bytes += event.ranges.count_bytes() - new_bytes;
    if (new_bytes == 0) return;
    if (is_measured(run_.rows[row_index].outcome)) {
      usage.new_bytes += new_bytes;
      usage.new_file_bytes += 1.0 * run_.scenario.transfers[row_index].size_bytes /
                              run_.rows[row_index].payload_bytes * new_bytes;
    } else {
      excluded_crossings_.push_back(
          {&pass, run_.scenario.transfers[row_index].node, event.direction, observed.time, new_bytes});
    }
    add_crossed_ranges(observed, row_index);
  }

  void add_crossed_ranges(const ObservedTraceEvent& observed, std::size_t row_index) {
    IntervalSet& crossed = crossed_ranges_[row_index] |= observed.event.ranges;
    if (crossed.contains_range({0, run_.rows[row_index].payload_bytes}) && !usage_.crossing_times[row_index])
      usage_.crossing_times[row_index] = observed.time;
  }

  void find_backlog_times() {
    for (std::size_t index = 0; index < run_.rows.size(); ++index) {
      const ScenarioTransfer& transfer = run_.scenario.transfers[index];
      const RowOutcome& outcome = run_.rows[index].outcome;
      if (!is_measured(outcome) || transfer.size_bytes == 0) continue;
      const Duration end =
          usage_.crossing_times[index].value_or(outcome.visible_time.value_or(run_.observation.end_time));
      backlog_times_[{transfer.node, transfer.direction}].add_range(to_time_range(transfer.time, end));
    }
  }

  // The capacity is the maximum flow between the ground and the nodes that have bytes left.
  void count_capacity(Direction direction) {
    std::map<Duration, std::vector<NodeId>> toggled_nodes{
        {kUnlimitedDuration, {}}};  // Their backlog starts or ends.
    for (const NodeId node : list_nodes(run_.scenario, Role::kOrbital)) {
      for (const Range times : backlog_times_[{node, direction}]) {
        for (const std::uint64_t time : {times.begin, times.end})
          toggled_nodes[Duration(time)].push_back(node);
      }
    }
    SpaceNetwork network(list_space_edges(run_, direction));
    std::set<NodeId> backlogged_nodes;
    for (Duration time{}; time < kUnlimitedDuration;) {
      if (const auto toggled = toggled_nodes.extract(time)) {
        for (const NodeId node : toggled.mapped()) {
          if (backlogged_nodes.erase(node) == 0) backlogged_nodes.insert(node);
        }
      }
      network.advance_time(time);
      for (const NodeId node : backlogged_nodes) network.add_maximum_flow(node);
      const Duration end = std::min(toggled_nodes.begin()->first, network.get_next_change_time());
      for (const auto& [pass_index, rate] : network.get_pass_rates())
        usage_.passes[pass_index].get_usage(direction).capacity_bytes += rate * to_seconds(end - time);
      time = end;
    }
  }

  const RunIndex& run_;
  SpaceLinkUsage usage_;
  std::vector<IntervalSet> crossed_ranges_;
  std::vector<ExcludedCrossing> excluded_crossings_;
  std::map<std::pair<NodeId, Direction>, IntervalSet> backlog_times_;
};

// Each node sends its files first in, first out, over all passes that it reaches, and relays store nothing.
// An older file takes all the capacity that it can use. `pushes` are sorted by time, as is the result.
std::vector<Duration> compute_completion_times(const std::vector<const ScenarioTransfer*>& pushes,
                                               SpaceNetwork network) {
  std::vector<Duration> completion_times(pushes.size(), kUnlimitedDuration);
  std::map<NodeId, std::deque<std::size_t>> queues;  // Of indexes into `pushes`.
  std::map<std::size_t, double> remaining_bytes;     // Of the first push of each queue.
  std::size_t submitted_count = 0;
  for (Duration time{}; time < kUnlimitedDuration;) {
    for (; submitted_count < pushes.size() && pushes[submitted_count]->time <= time; ++submitted_count) {
      std::deque<std::size_t>& queue = queues[pushes[submitted_count]->node];
      if (queue.empty()) remaining_bytes[submitted_count] = pushes[submitted_count]->size_bytes;
      queue.push_back(submitted_count);
    }
    network.advance_time(time);
    Duration end =
        std::min(network.get_next_change_time(),
                 submitted_count < pushes.size() ? pushes[submitted_count]->time : kUnlimitedDuration);
    struct Progress {
      std::size_t index;
      double rate;
      Duration completion_time;
    };
    std::vector<Progress> progress;
    for (const auto& [index, size_bytes] : remaining_bytes) {
      const double rate = size_bytes > 0 ? network.add_maximum_flow(pushes[index]->node) : 1;
      if (rate == 0) continue;
      const double seconds = std::min(size_bytes / rate, to_seconds(kUnlimitedDuration));
      end = std::min(
          end, progress.emplace_back(Progress{index, rate, time + from_seconds(seconds)}).completion_time);
    }
    for (const auto& [index, rate, completion_time] : progress) {
      remaining_bytes[index] = std::max(0.0, remaining_bytes[index] - rate * to_seconds(end - time));
      if (completion_time > end) continue;
      completion_times[index] = end;
      remaining_bytes.erase(index);
      std::deque<std::size_t>& queue = queues[pushes[index]->node];
      queue.pop_front();
      if (!queue.empty()) remaining_bytes[queue.front()] = pushes[queue.front()]->size_bytes;
    }
    time = end;
  }
  return completion_times;
}

IntervalSet find_crash_times(const RunIndex& run, NodeId node) {
  IntervalSet times;
  for (const ObservedFault& fault : run.faults.get_faults()) {
    if (fault.node == node && (fault.type == FaultType::kCrash || fault.type == FaultType::kDiskLoss))
      times.add_range(to_time_range(fault.start, fault.end));
  }
  return times;
}

}  // namespace

SpaceLinkUsage measure_space_links(const RunIndex& run) { return SpaceLinkMeter(run).measure_usage(); }

bool is_measured(const RowOutcome& outcome) {
  return outcome.state != RowState::kRefused && outcome.state != RowState::kAbandoned;
}

std::vector<Duration> compute_ideal_push_latencies(const RunIndex& run, OutageModel model) {
  std::vector<SpaceEdge> edges;
  for (SpaceEdge edge : list_space_edges(run, Direction::kPush)) {
    if (model == OutageModel::kExcludeCrosslinks && edge.peer != kNoNode) continue;
    IntervalSet times = to_time_range(edge.start, edge.end);
    if (model == OutageModel::kExcludeCrashedNodes) {
      const NodeId peer = edge.peer != kNoNode ? edge.peer : run.passes[edge.pass_index].station;
      times -= find_crash_times(run, edge.node) | find_crash_times(run, peer);
    }
    for (const Range window : times) {
      edge.start = Duration(window.begin);
      edge.end = Duration(window.end);
      edges.push_back(edge);
    }
  }
  std::vector<const ScenarioTransfer*> pushes;
  for (std::size_t index = 0; index < run.rows.size(); ++index) {
    const ScenarioTransfer& transfer = run.scenario.transfers[index];
    if (transfer.direction == Direction::kPush && is_measured(run.rows[index].outcome))
      pushes.push_back(&transfer);
  }
  std::ranges::stable_sort(pushes, {}, &ScenarioTransfer::time);
  std::vector<Duration> latencies = compute_completion_times(pushes, SpaceNetwork(std::move(edges)));
  // Without its crosslinks, the run would have used all of its drain time.
  const Duration end_time =
      model == OutageModel::kExcludeCrosslinks
          ? std::max(run.observation.end_time, run.scenario.duration + run.scenario.drain)
          : run.observation.end_time;
  for (std::size_t index = 0; index < pushes.size(); ++index)
    latencies[index] = std::min(latencies[index], end_time) - pushes[index]->time;
  return latencies;
}

}  // namespace obt
