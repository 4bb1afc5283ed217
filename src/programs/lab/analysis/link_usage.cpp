#include "programs/lab/analysis/link_usage.h"

namespace obt {
namespace {

// Sets of times are IntervalSets of nanoseconds.
Range to_time_range(Duration start, Duration end) {
  return {static_cast<std::uint64_t>(std::max(start, 0ns).count()),
          static_cast<std::uint64_t>(std::max(end, 0ns).count())};
}

double get_bytes_per_second(const ScenarioContact& contact, Direction direction) {
  const BitRate rate = direction == Direction::kPush ? contact.downlink : contact.uplink;
  return static_cast<double>(rate.bits_per_second) / 8 * (1 - contact.loss_fraction);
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
    for (std::size_t index = 0; index < run_.passes.size(); ++index) count_capacity(index);
    // Bytes of an excluded row count only if the capacity that they used does.
    for (const ExcludedCrossing& crossing : excluded_crossings_) {
      const IntervalSet& backlog_times = backlog_times_[{crossing.pass->node, crossing.direction}];
      if (!backlog_times.contains_range(to_time_range(crossing.time, crossing.time + 1ns))) continue;
      crossing.pass->get_usage(crossing.direction).new_bytes += crossing.new_bytes;
      crossing.pass->get_usage(crossing.direction).new_file_bytes += crossing.new_bytes;
    }
    return std::move(usage_);
  }

 private:
  struct ExcludedCrossing {
    PassMetrics* pass = nullptr;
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
    IntervalSet& crossed = crossed_ranges_[row_index];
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
      excluded_crossings_.push_back({&pass, event.direction, observed.time, new_bytes});
    }
    crossed |= event.ranges;
    if (crossed.contains_range({0, run_.rows[row_index].payload_bytes}))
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

  void count_capacity(std::size_t pass_index) {
    for (const ScenarioContact& contact : run_.passes[pass_index].rows) {
      for (const Direction direction : {Direction::kPush, Direction::kPull}) {
        const IntervalSet times =
            to_time_range(contact.start, contact.end) & backlog_times_[{contact.node, direction}];
        usage_.passes[pass_index].get_usage(direction).capacity_bytes +=
            get_bytes_per_second(contact, direction) * to_seconds(Duration(times.count_bytes()));
      }
    }
  }

  const RunIndex& run_;
  SpaceLinkUsage usage_;
  std::vector<IntervalSet> crossed_ranges_;
  std::vector<ExcludedCrossing> excluded_crossings_;
  std::map<std::pair<NodeId, Direction>, IntervalSet> backlog_times_;
};

// Sends one node's files first in, first out, at the summed rate of all its contacts.
class IdealSender {
 public:
  void add_window(Range times, double bytes_per_second) {
    rate_changes_[Duration(times.begin)] += bytes_per_second;
    rate_changes_[Duration(times.end)] -= bytes_per_second;
  }

  // Returns the completion time. Call it in order of submission_time.
  Duration send_file(Duration submission_time, double remaining_bytes) {
    time_ = std::max(time_, submission_time);
    while (remaining_bytes > 0) {
      if (rate_changes_.empty()) return time_ = kUnlimitedDuration;
      const auto [change_time, rate_change] = *rate_changes_.begin();
      const double available_bytes = bytes_per_second_ * to_seconds(std::max(change_time - time_, 0ns));
      if (available_bytes >= remaining_bytes)
        return time_ += from_seconds(remaining_bytes / bytes_per_second_);
      remaining_bytes -= available_bytes;
      time_ = std::max(time_, change_time);
      bytes_per_second_ += rate_change;
      rate_changes_.erase(rate_changes_.begin());
    }
    return time_;
  }

 private:
  std::map<Duration, double> rate_changes_;
  Duration time_{};
  double bytes_per_second_ = 0;
};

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
  std::map<NodeId, IdealSender> senders;
  for (const ScenarioContact& contact : run.scenario.contacts) {
    IntervalSet times = to_time_range(contact.start, contact.end);
    if (model == OutageModel::kExcludeCrashedNodes)
      times -= find_crash_times(run, contact.node) | find_crash_times(run, contact.station);
    for (const Range window : times)
      senders[contact.node].add_window(window, get_bytes_per_second(contact, Direction::kPush));
  }
  std::vector<const ScenarioTransfer*> pushes;
  for (std::size_t index = 0; index < run.rows.size(); ++index) {
    const ScenarioTransfer& transfer = run.scenario.transfers[index];
    if (transfer.direction == Direction::kPush && is_measured(run.rows[index].outcome))
      pushes.push_back(&transfer);
  }
  std::ranges::stable_sort(pushes, {}, &ScenarioTransfer::time);
  std::vector<Duration> latencies;
  for (const ScenarioTransfer* push : pushes) {
    const Duration completion_time =
        senders[push->node].send_file(push->time, static_cast<double>(push->size_bytes));
    latencies.push_back(std::min(completion_time, run.observation.end_time) - push->time);
  }
  return latencies;
}

}  // namespace obt
