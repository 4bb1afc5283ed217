// The checks of visible files: integrity and stream order.
#include <set>

#include "lab/analysis/promise_checker.h"
#include "lab/scenario_cluster.h"

namespace obt {
namespace {

// An inbox is part of its node's data directory, so a wipe or a rollback removes files from it.
bool has_lost_inbox(const RunIndex& run, const ObservedFile& file, Duration start, Duration end) {
  return file.direction == Direction::kPull && run.has_fault(file.node, FaultType::kDiskLoss, start, end);
}

bool are_in_different_inboxes(const RunIndex& run, const ObservedFile& earlier, const ObservedFile& later) {
  return has_lost_inbox(run, later, earlier.time - run.observation.maximum_detection_delay, later.time);
}

std::optional<std::string> find_file_defect(const RunIndex& run, std::size_t row_index,
                                            const ObservedFile& file) {
  const ScenarioTransfer& transfer = run.scenario.transfers[row_index];
  const ObservedTransfer& observed = run.observation.transfers[row_index];
  if (file.sha256 != observed.source_sha256) {
    return fmt::format("has sha256={}, but its source has {}", format_hex(file.sha256),
                       format_hex(observed.source_sha256));
  }
  if (file.node != transfer.node || file.direction != transfer.direction || file.stream != transfer.stream) {
    return "is not in the stream that it was submitted to";
  }
  if (!file.is_intact_at_end && !file.is_lost_with_store &&
      !has_lost_inbox(run, file, transfer.time, kUnlimitedDuration)) {
    return "changed or disappeared after it became visible";
  }
  const std::vector<const ObservedFile*>& files = run.rows[row_index].files;
  if (&file == files.front()) return std::nullopt;
  const ObservedFile& previous_file = **std::prev(std::ranges::find(files, &file));
  // A node that loses its disk before it replies also loses the idempotency key.
  const bool may_repeat = are_in_different_inboxes(run, previous_file, file) ||
                          run.has_fault(file.node, FaultType::kDiskLoss, transfer.time, observed.reply_time);
  if (!may_repeat) return fmt::format("is a second publication of {}", previous_file.path);
  return std::nullopt;
}

// The time from which the row no longer blocks its successors.
Duration get_unblocking_time(const RunIndex& run, std::size_t row_index) {
  const IndexedRow& row = run.rows[row_index];
  const ObservedTransfer& observed = run.observation.transfers[row_index];
  if (row.outcome.visible_time) return *row.outcome.visible_time;
  const bool is_forgotten = row.final_statuses.empty() && run.has_lost_submission(row_index);
  if (row.outcome.state == RowState::kRefused || !observed.reply || is_forgotten) return Duration::min();
  return observed.abandon_request_time.value_or(kUnlimitedDuration);
}

// Whether a pull was abandoned by `time`, and became visible after a disk loss had undone that.
bool has_lost_abandonment(const RunIndex& run, std::size_t row_index, Duration time) {
  const std::vector<const ObservedFile*>& files = run.rows[row_index].files;
  const Duration request_time =
      run.observation.transfers[row_index].abandon_request_time.value_or(kUnlimitedDuration);
  return !files.empty() && request_time <= time &&
         has_lost_inbox(run, *files.front(), time, files.front()->time);
}

// Whether the node had ended a pull that it may refuse before later_file appeared, and another inbox, which
// lacked that refusal, admitted the pull.
bool has_lost_refusal(const RunIndex& run, std::size_t row_index, const ObservedFile& later_file) {
  const std::vector<const ObservedFile*>& files = run.rows[row_index].files;
  if (run.scenario.transfers[row_index].if_infeasible != InfeasiblePolicy::kRefuse || files.empty() ||
      !are_in_different_inboxes(run, later_file, *files.front()))
    return false;
  return std::ranges::any_of(run.observation.trace, [&](const ObservedTraceEvent& observed) {
    return observed.node == later_file.node && observed.event.type == TraceEventType::kReleased &&
           observed.time <= later_file.time && run.find_row_index(observed.event.id) == row_index;
  });
}

bool has_event(const RunIndex& run, NodeId node, EventAction action) {
  return std::ranges::any_of(run.scenario.events, [&](const ScenarioEvent& event) {
    return event.target == node && event.action == action;
  });
}

// Only a disk that was lost and has returned can do this. Its inbox lacks the later files. Its pushes are
// marked, and even that takes a wrong clock.
bool may_appear_after_successor(const RunIndex& run, std::size_t row_index) {
  const ScenarioTransfer& transfer = run.scenario.transfers[row_index];
  if (run.count_faults(transfer.node, FaultType::kDiskLoss) < 2) return false;
  const bool is_marked = std::ranges::any_of(run.rows[row_index].final_statuses, [](const NodeStatus& entry) {
    return entry.status->is_order_unproven;
  });
  return transfer.direction == Direction::kPull ||
         (is_marked && has_event(run, transfer.node, EventAction::kClockSkew));
}

// Whether the stream may continue without a lost row that never becomes visible. After one loss, a survey
// that every ground node answers finds each push whose manifest is on the ground.
bool may_be_passed(const RunIndex& run, std::size_t row_index) {
  const ScenarioTransfer& transfer = run.scenario.transfers[row_index];
  const bool has_ground_fault = std::ranges::any_of(
      run.observation.faults, [&](const ObservedFault& fault) { return !run.is_orbital(fault.node); });
  const bool is_surveyed =
      transfer.direction == Direction::kPush && run.observation.fully_surveyed_nodes.contains(transfer.node);
  return run.count_faults(transfer.node, FaultType::kDiskLoss) > 1 || run.observation.has_decommission ||
         (has_ground_fault && !is_surveyed);
}

// After a loss, a restart with a wrong clock looks exactly like the return of an older disk.
bool may_look_like_returned_disk(const RunIndex& run, std::size_t row_index) {
  const NodeId node = run.scenario.transfers[row_index].node;
  const std::optional<TransferStatus>& reply = run.observation.transfers[row_index].reply;
  return reply && run.observation.excluded_chains.contains(reply->position.chain) &&
         run.count_faults(node, FaultType::kDiskLoss) >
             (has_event(run, node, EventAction::kClockSkew) ? 0 : 1);
}

// Whether the later row may be visible although the earlier one was neither visible nor abandoned.
bool may_overtake(const RunIndex& run, std::size_t earlier_index, std::size_t later_index) {
  const std::optional<Duration>& overlap_time = run.observation.transfers[later_index].overlap_time;
  if (overlap_time && *overlap_time <= run.observation.transfers[earlier_index].reply_time) return true;
  if (may_look_like_returned_disk(run, earlier_index)) return run.rows[earlier_index].files.empty();
  const ScenarioTransfer& earlier = run.scenario.transfers[earlier_index];
  const ScenarioTransfer& later = run.scenario.transfers[later_index];
  // The log has a ground request before its reply, so only a concurrent submission can precede it.
  if (earlier.ordered_by != kNoNode)
    return run.has_lost_submission(earlier_index) ||
           (earlier.ordered_by != later.ordered_by &&
            later.time <= run.observation.transfers[earlier_index].reply_time);
  const Duration later_time = run.observation.transfers[later_index].reply_time;
  const bool are_on_one_disk = !run.has_fault(earlier.node, FaultType::kDiskLoss, earlier.time, later_time);
  if (are_on_one_disk) return false;
  return run.rows[earlier_index].files.empty() ? may_be_passed(run, earlier_index)
                                               : may_appear_after_successor(run, earlier_index);
}

void check_submission_order(const RunIndex& run, const std::vector<std::size_t>& row_indexes,
                            std::vector<Violation>& violations) {
  // A request in orbit precedes a ground request only once it has reached the archive.
  // Each set holds the unblocking time, the sequence and the index of earlier rows.
  std::set<std::tuple<Duration, std::uint64_t, std::size_t>> all_rows;
  decltype(all_rows) ground_rows;
  for (const std::size_t index : row_indexes) {
    auto& earlier_rows = run.scenario.transfers[index].ordered_by == kNoNode ? all_rows : ground_rows;
    const ObservedFile* file = run.rows[index].files.empty() ? nullptr : run.rows[index].files.front();
    const auto position =
        earlier_rows.emplace(get_unblocking_time(run, index), file ? file->sequence : 0, index).first;
    all_rows.insert(*position);
    if (!file) continue;
    const auto blocker = std::find_if(std::next(position), earlier_rows.end(), [&](const auto& earlier) {
      return !may_overtake(run, std::get<2>(earlier), index) &&
             !has_lost_abandonment(run, std::get<2>(earlier), file->time) &&
             !has_lost_refusal(run, std::get<2>(earlier), *file);
    });
    if (blocker == earlier_rows.end()) continue;
    violations.push_back({Promise::kStreamOrder, file->time, index,
                          fmt::format("{} became visible before row {} was visible or abandoned", file->path,
                                      std::get<2>(*blocker) + 1)});
  }
}

void check_sequence_order(const RunIndex& run, const std::vector<std::size_t>& row_indexes,
                          std::vector<Violation>& violations) {
  std::vector<const ObservedFile*> files;
  for (const std::size_t index : row_indexes)
    std::ranges::copy(run.rows[index].files, std::back_inserter(files));
  std::ranges::sort(files, {},
                    [](const ObservedFile* file) { return std::pair(file->time, file->sequence); });
  for (std::size_t index = 1; index < files.size(); ++index) {
    const ObservedFile& file = *files[index];
    if (file.sequence > files[index - 1]->sequence || are_in_different_inboxes(run, *files[index - 1], file))
      continue;
    violations.push_back(
        {Promise::kStreamOrder, file.time, parse_transfer_name(file.name),
         fmt::format("{} has no higher sequence than the earlier {}", file.path, files[index - 1]->path)});
  }
}

// Only an abandoned transfer may leave a sequence number unused.
void check_sequence_gaps(const RunIndex& run, const std::vector<std::size_t>& row_indexes,
                         std::vector<Violation>& violations) {
  const ObservedFile* last_file = nullptr;
  std::uint64_t decided_count = 0;
  for (const std::size_t index : row_indexes) {
    decided_count +=
        run.rows[index].files.size() + run.observation.transfers[index].abandon_request_time.has_value();
    for (const ObservedFile* file : run.rows[index].files) {
      if (!last_file || file->sequence > last_file->sequence) last_file = file;
    }
  }
  if (!last_file || last_file->sequence <= decided_count) return;
  violations.push_back(
      {Promise::kStreamOrder, last_file->time, parse_transfer_name(last_file->name),
       fmt::format("{} has sequence={}, but only {} files of its stream are visible or abandoned",
                   last_file->path, last_file->sequence, decided_count)});
}

}  // namespace

void check_integrity(const RunIndex& run, std::vector<Violation>& violations) {
  const Duration end_time = run.observation.end_time;
  for (const std::string& path : run.observation.unexpected_paths) {
    violations.push_back({Promise::kIntegrity, end_time, {}, path + " is not a published file"});
  }
  for (const ObservedFile& file : run.observation.files) {
    if (parse_transfer_name(file.name).value_or(run.rows.size()) < run.rows.size()) continue;
    violations.push_back({Promise::kIntegrity, file.time, {}, file.path + " was never submitted"});
  }
  for (std::size_t index = 0; index < run.rows.size(); ++index) {
    const IndexedRow& row = run.rows[index];
    for (const ObservedFile* file : row.files) {
      if (const auto defect = find_file_defect(run, index, *file)) {
        violations.push_back({Promise::kIntegrity, file->time, index, file->path + " " + *defect});
      }
    }
    for (const auto& [node, status] : row.final_statuses) {
      if (status->state != TransferState::kVisible || !row.files.empty()) continue;
      violations.push_back({Promise::kIntegrity, end_time, index,
                            run.scenario.get_node(node).name + " reports it visible, but no file appeared"});
    }
  }
}

void check_stream_order(const RunIndex& run, std::vector<Violation>& violations) {
  std::map<std::tuple<NodeId, Direction, std::string_view>, std::vector<std::size_t>> streams;
  for (std::size_t index = 0; index < run.rows.size(); ++index) {
    const ScenarioTransfer& transfer = run.scenario.transfers[index];
    streams[{transfer.node, transfer.direction, transfer.stream}].push_back(index);
  }
  for (const auto& [key, row_indexes] : streams) {
    for (const auto check : {check_submission_order, check_sequence_order, check_sequence_gaps})
      check(run, row_indexes, violations);
  }
}

}  // namespace obt
