#include "programs/lab/analysis/run_index.h"

#include "archive/object_store/record_log.h"
#include "programs/lab/scenario_cluster.h"

namespace obt {
namespace {

constexpr Duration kCheckpointInterval = 100ms;

}  // namespace

std::string_view to_string(RowState state) {
  constexpr std::array kNames{"visible", "refused", "abandoned", "pending", "failed", "recovered"};
  return kNames.at(static_cast<std::size_t>(state));
}

RunIndex::RunIndex(const Scenario& run_scenario, const Observation& run_observation)
    : scenario(run_scenario),
      observation(run_observation),
      faults(scenario, observation.faults),
      rows(scenario.transfers.size()) {
  OBT_CHECK(observation.transfers.size() == rows.size());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    rows[index].payload_bytes = scenario.transfers[index].size_bytes;
    if (const auto& reply = observation.transfers[index].reply) index_status(*reply, index);
  }
  for (const ObservedStatus& observed : observation.pending_statuses) {
    statuses.push_back({observed.start, observed.end, observed.node, &observed.status});
    if (const auto index = parse_transfer_name(observed.status.name);
        index && !is_supply_stream(observed.status.stream))
      index_status(observed.status, *index);
  }
  for (const auto& [node, final_statuses] : observation.final_statuses) {
    for (const TransferStatus& status : final_statuses) {
      statuses.push_back({observation.end_time, observation.end_time, node, &status});
      const std::size_t index = parse_transfer_name(status.name).value_or(rows.size());
      if (index >= rows.size()) continue;
      index_status(status, index);
      rows[index].final_statuses.push_back({node, &status});
    }
  }
  for (const ObservedFile& file : observation.files) {
    const std::size_t index = parse_transfer_name(file.name).value_or(rows.size());
    if (index < rows.size()) rows[index].files.push_back(&file);
  }
  for (std::size_t index = 0; index < rows.size(); ++index) {
    std::ranges::stable_sort(rows[index].files, {}, &ObservedFile::time);
    rows[index].outcome = determine_outcome(index);
    rows[index].outcome.source_sha256 = observation.transfers[index].source_sha256;
    if (const std::optional<TransferStatus>& reply = observation.transfers[index].reply; reply && reply->eta)
      rows[index].outcome.eta = *reply->eta - observation.origin;
  }
  for (const ObservedTraceEvent& event : observation.trace) trace.push_back(&event);
  std::ranges::stable_sort(trace, {}, &ObservedTraceEvent::time);
  index_passes();
  index_crosslink_groups();
}

std::optional<std::size_t> RunIndex::find_row_index(const TransferId& id) const {
  const auto entry = row_indexes_.find(id);
  return entry == row_indexes_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<std::size_t> RunIndex::find_pass_index(NodeId first, NodeId second, Duration time) const {
  const auto [node, station] = is_orbital(first) ? NodePair(first, second) : NodePair(second, first);
  const auto group = crosslink_groups_.find(node);
  if (group == crosslink_groups_.end()) return find_own_pass_index(node, station, time);
  std::optional<std::size_t> best_index;
  const auto get_rank = [&](std::size_t index) {
    return std::pair(std::min(passes[index].end, time),
                     passes[index].node == first || passes[index].node == second);
  };
  for (const NodeId member : *group->second) {
    const std::optional<std::size_t> index = find_own_pass_index(member, station, time);
    if (index && (!best_index || get_rank(*index) > get_rank(*best_index))) best_index = index;
  }
  return best_index;
}

std::optional<std::size_t> RunIndex::find_own_pass_index(NodeId node, NodeId station, Duration time) const {
  auto pass =
      std::ranges::upper_bound(passes, std::tuple(node, station, time), {}, [](const ActualPass& candidate) {
        return std::tuple(candidate.node, candidate.station, candidate.start);
      });
  if (pass == passes.begin()) return std::nullopt;
  --pass;
  if (pass->node != node || pass->station != station) return std::nullopt;
  return pass - passes.begin();
}

bool RunIndex::is_orbital(NodeId node) const {
  return node != kNoNode && scenario.get_node(node).role == Role::kOrbital;
}

const ObservedFault* RunIndex::find_submission_loss(std::size_t row_index, Duration time) const {
  const ScenarioTransfer& transfer = scenario.transfers[row_index];
  const ObservedTransfer& observed = observation.transfers[row_index];
  const Period write_period{transfer.time, observed.reply ? observed.reply_time : time};
  return transfer.ordered_by == kNoNode
             ? faults.find_disk_loss(transfer.node, write_period, time)
             : faults.find_request_loss(get_log_key(row_index), write_period, time);
}

const ObservedFault* RunIndex::find_command_loss(std::size_t row_index, Period write_period,
                                                 Duration time) const {
  const ObservedFault* loss = faults.find_request_loss(get_log_key(row_index), write_period, time);
  return loss ? loss : faults.find_record_loss(fmt::format("{}/commands", kFleetLogsKey), write_period, time);
}

Duration RunIndex::get_manifest_time(std::size_t row_index, NodeId node, Duration time) const {
  const auto& reply = observation.transfers[row_index].reply;
  for (const auto& [event_time, event_node, event] : observation.trace) {
    if (event.type == TraceEventType::kManifestStored && event_node == node && reply && event.id == reply->id)
      time = std::min(time, event_time);
  }
  return time;
}

std::string RunIndex::get_log_key(std::size_t row_index) const {
  const ScenarioTransfer& transfer = scenario.transfers[row_index];
  return format_log_key(transfer.direction, scenario.get_node(transfer.node).name);
}

const ObservedFault* RunIndex::find_file_loss(const ObservedFile& file, Duration time) const {
  return faults.find_disk_loss(file.direction == Direction::kPull ? file.node : kObjectStore,
                               {file.time - observation.maximum_detection_delay, file.time}, time);
}

const ObservedFault* RunIndex::find_commit_loss(const ObservedFile& file, Duration time) const {
  if (file.direction == Direction::kPull) return find_file_loss(file, time);
  const auto reports_last_loss = [&](const ObservedProblem& problem) {
    return problem.kind == "store_rolled_back" && file.time < problem.start && problem.start < time &&
           !faults.find_fault(kObjectStore, {FaultType::kDiskLoss, FaultType::kRecordLoss},
                              {problem.start, time});
  };
  const auto is_remembered_outcome = [&](const StatusPeriod& period) {
    return period.node == file.node && period.status->state == TransferState::kVisible &&
           period.status->name == file.name && period.status->sequence == file.sequence &&
           period.start < time &&
           !faults.find_fault(file.node, {FaultType::kDiskLoss, FaultType::kDecommission}, {file.time, time});
  };
  const bool is_noticed = std::ranges::any_of(observation.problems, reports_last_loss);
  if (is_noticed && std::ranges::any_of(statuses, is_remembered_outcome)) return nullptr;
  if (const ObservedFault* loss = find_file_loss(file, time)) return loss;
  const auto has_lost_outcome = [&](NodeId gateway) {
    using enum FaultType;
    // A partitioned gateway still reads the store, but a stopped one does not.
    const ObservedFault* outage =
        faults.find_fault(gateway, {kCrash, kDiskLoss, kPause}, {file.time, file.time});
    // Once the loss is noticed, the fleet waits for a silent gateway.
    return faults.find_disk_loss(gateway, {file.time, outage ? outage->end : file.time}, time) ||
           (faults.find_outage(gateway, {time, time}) &&
            faults.find_fault(gateway, {kDecommission}, {{}, time})) ||
           (!is_noticed && faults.find_fault(gateway, {FaultType::kCrash}, {time, time}));
  };
  if (!std::ranges::all_of(list_nodes(scenario, Role::kArchive), has_lost_outcome)) return nullptr;
  return faults.find_record_loss(get_log_key(parse_transfer_name(file.name).value()), {file.time, file.time},
                                 time);
}

const ObservedFault* RunIndex::find_ledger_loss(NodeId node, Duration write_time, Duration time) const {
  using enum FaultType;
  Period write_period{write_time,
                      std::min(time, write_time + kCheckpointInterval + observation.maximum_sync_delay)};
  if (faults.find_fault(node, {kPause, kDiskError}, write_period)) write_period.end = time;
  if (const ObservedFault* disk_loss = faults.find_disk_loss(node, write_period, time)) return disk_loss;
  return faults.find_fault([&](const ObservedFault& fault) {
    return fault.type == kCrash && fault.node == node && fault.end >= write_time &&
           fault.start <= (fault.destroys_machine() ? time : write_period.end);
  });
}

const ObservedFault* RunIndex::find_ambiguous_disk_loss(std::size_t row_index, Duration time) const {
  using enum FaultType;
  const ScenarioTransfer& transfer = scenario.transfers[row_index];
  const Duration reply_time = observation.transfers[row_index].reply_time;
  // Two disks that were both lost have no provable order. A current one is dated by the node's clock.
  const ObservedFault* submission_loss = find_submission_loss(row_index, time);
  const ObservedFault* process_end = submission_loss;
  if (process_end == nullptr && faults.find_fault(transfer.node, {kClockError}, {{}, time})) {
    // A later process may have replied, to a retry.
    const Duration acceptance_time = get_manifest_time(row_index, transfer.node, reply_time);
    process_end = faults.find_fault(transfer.node, {kCrash, kDiskLoss}, {acceptance_time, time});
  }
  if (process_end == nullptr) return nullptr;
  // No gateway need have learnt of the disk between the two faults.
  return faults.find_fault([&](const ObservedFault& fault) {
    const auto [start, end] = std::minmax(fault.start, process_end->start);
    return fault.type == kDiskLoss && fault.node == transfer.node && &fault != process_end &&
           fault.start <= (submission_loss ? time : reply_time) &&
           !faults.has_converged({start, end - 1ns}, transfer.node);
  });
}

const ObservedFault* RunIndex::find_object_loss(std::size_t row_index, Duration time) const {
  const ScenarioTransfer& transfer = scenario.transfers[row_index];
  return faults.find_fault([&](const ObservedFault& fault) {
    return fault.type == FaultType::kFileLoss && fault.node == kObjectStore && fault.row_index == row_index &&
           fault.start <= time &&
           (transfer.direction == Direction::kPush ||
            !faults.has_converged({fault.end, time}, transfer.node));
  });
}

std::uint64_t RunIndex::get_payload_bytes(const TransferId& id) const {
  const auto size = payload_sizes_.find(id);
  return size == payload_sizes_.end() ? scenario.transfers[row_indexes_.at(id)].size_bytes : size->second;
}

bool RunIndex::is_decided(const TransferId& id, Duration time) const {
  const std::optional<std::size_t> row_index = find_row_index(id);
  if (!row_index) return false;
  const RowOutcome& outcome = rows[*row_index].outcome;
  const ObservedTransfer& transfer = observation.transfers[*row_index];
  const bool is_accepted = transfer.reply && transfer.reply->id == id && outcome.state != RowState::kRefused;
  const bool is_visible =
      outcome.visible_time && *outcome.visible_time <= time + observation.maximum_detection_delay;
  const bool is_abandoned = transfer.abandon_request_time.value_or(kUnlimitedDuration) <= time;
  const bool is_recovered =
      transfer.recovery_time ? *transfer.recovery_time <= time : outcome.state == RowState::kRecovered;
  return !is_accepted || is_visible || is_abandoned || is_recovered;
}

void RunIndex::index_status(const TransferStatus& status, std::size_t row_index) {
  row_indexes_[status.id] = row_index;
  if (status.content)
    payload_sizes_[status.id] = rows[row_index].payload_bytes = status.content->payload_bytes;
}

void RunIndex::index_passes() {
  std::vector<ScenarioContact> contacts = scenario.contacts;
  std::ranges::sort(contacts, {},
                    [](const ScenarioContact& row) { return std::tuple(row.node, row.station, row.start); });
  for (const ScenarioContact& row : contacts) {
    const bool is_adjacent = !passes.empty() && passes.back().node == row.node &&
                             passes.back().station == row.station && passes.back().end == row.start;
    if (!is_adjacent) passes.push_back({row.node, row.station, row.start});
    passes.back().end = row.end;
    passes.back().rows.push_back(row);
  }
}

void RunIndex::index_crosslink_groups() {
  for (const ScenarioCrosslink& row : scenario.crosslinks) {
    for (const NodeId node : {row.node, row.peer})
      crosslink_groups_.try_emplace(node, std::make_shared<std::set<NodeId>>(std::set{node}));
    const auto group = crosslink_groups_.at(row.node);
    const auto other_group = crosslink_groups_.at(row.peer);
    if (group == other_group) continue;
    for (const NodeId member : *other_group) crosslink_groups_[member] = group;
    group->merge(*other_group);
  }
}

RowOutcome RunIndex::determine_outcome(std::size_t row_index) const {
  const IndexedRow& row = rows[row_index];
  const std::optional<TransferStatus>& reply = observation.transfers[row_index].reply;
  if (!row.files.empty()) return {RowState::kVisible, row.files.front()->time, row.files.front()->path};
  if (reply && reply->state == TransferState::kRefused)
    return {.state = RowState::kRefused, .reason = reply->reason.text};
  constexpr std::array kStatesByPrecedence{std::pair(TransferState::kRecovered, RowState::kRecovered),
                                           std::pair(TransferState::kAbandoned, RowState::kAbandoned),
                                           std::pair(TransferState::kRefused, RowState::kRefused),
                                           std::pair(TransferState::kFailed, RowState::kFailed)};
  for (const auto& [transfer_state, row_state] : kStatesByPrecedence) {
    for (const auto& [node, status] : row.final_statuses) {
      if (status->state == transfer_state)
        return {.state = row_state, .path = status->path, .reason = status->reason.text};
    }
  }
  if (!row.final_statuses.empty()) return {.reason = row.final_statuses.front().status->reason.text};
  if (reply && find_submission_loss(row_index)) {
    return {.state = RowState::kFailed, .reason = "the node that accepted it lost its disk"};
  }
  return {.reason = reply ? "no running node reports it" : "the submission got no reply"};
}

}  // namespace obt
