#include "lab/analysis/run_index.h"

#include "lab/scenario_cluster.h"

namespace obt {

std::string_view to_string(RowState state) {
  constexpr std::array kNames{"visible", "refused", "abandoned", "pending", "failed", "recovered"};
  return kNames.at(static_cast<std::size_t>(state));
}

RunIndex::RunIndex(const Scenario& run_scenario, const Observation& run_observation)
    : scenario(run_scenario),
      observation(run_observation),
      rows(scenario.transfers.size()),
      faults_by_node_(scenario.nodes.size() + 1) {
  OBT_CHECK(observation.transfers.size() == rows.size());
  for (const ObservedFault& fault : observation.faults) faults_by_node_.at(fault.node).push_back(fault);
  for (std::size_t index = 0; index < rows.size(); ++index) {
    rows[index].payload_bytes = scenario.transfers[index].size_bytes;
    if (const auto& reply = observation.transfers[index].reply) index_status(*reply, index);
  }
  for (const auto& [node, statuses] : observation.final_statuses) {
    for (const TransferStatus& status : statuses) {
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
  }
  for (const ObservedTraceEvent& event : observation.trace) trace.push_back(&event);
  std::ranges::stable_sort(trace, {}, &ObservedTraceEvent::time);
  index_passes();
}

std::optional<std::size_t> RunIndex::find_row_index(const TransferId& id) const {
  const auto entry = row_indexes_.find(id);
  return entry == row_indexes_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<std::size_t> RunIndex::find_pass_index(NodeId first, NodeId second, Duration time) const {
  const auto [node, station] = is_orbital(first) ? NodePair(first, second) : NodePair(second, first);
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

bool RunIndex::has_fault(NodeId node, FaultType type, Duration start, Duration end) const {
  return std::ranges::any_of(get_faults(node), [&](const ObservedFault& fault) {
    return fault.type == type && fault.start <= end && fault.end >= start;
  });
}

std::size_t RunIndex::count_faults(NodeId node, FaultType type) const {
  return std::ranges::count(get_faults(node), type, &ObservedFault::type);
}

bool RunIndex::has_lost_submission(std::size_t row_index) const {
  const ScenarioTransfer& transfer = scenario.transfers[row_index];
  if (transfer.ordered_by != kNoNode) return observation.transfers[row_index].is_lost_with_store;
  return has_fault(transfer.node, FaultType::kDiskLoss, transfer.time);
}

bool RunIndex::is_decided(const ObservedTraceEvent& observed) const {
  const std::optional<std::size_t> row_index = find_row_index(observed.event.id);
  if (!row_index) return false;
  const RowOutcome& outcome = rows[*row_index].outcome;
  const ObservedTransfer& transfer = observation.transfers[*row_index];
  const bool is_accepted =
      transfer.reply && transfer.reply->id == observed.event.id && outcome.state != RowState::kRefused;
  const bool is_visible =
      outcome.visible_time && *outcome.visible_time <= observed.time + observation.maximum_detection_delay;
  const bool is_abandoned = transfer.abandon_request_time.value_or(kUnlimitedDuration) <= observed.time;
  const bool is_recovered = transfer.recovery_time ? *transfer.recovery_time <= observed.time
                                                   : outcome.state == RowState::kRecovered;
  return !is_accepted || is_visible || is_abandoned || is_recovered;
}

void RunIndex::index_status(const TransferStatus& status, std::size_t row_index) {
  row_indexes_[status.id] = row_index;
  if (status.content) rows[row_index].payload_bytes = status.content->payload_bytes;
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
  if (reply && has_lost_submission(row_index)) {
    return {.state = RowState::kFailed, .reason = "the node that accepted it lost its disk"};
  }
  return {.reason = reply ? "no running node reports it" : "the submission got no reply"};
}

}  // namespace obt
