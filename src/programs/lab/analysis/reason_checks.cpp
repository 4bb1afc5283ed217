// The check that each reason and each problem names an obstacle that the run really had, and does not outlive
// it.
#include "programs/lab/analysis/promise_checker.h"

namespace obt {
namespace {

using enum FaultType;

// A node that cannot write gives no answers, and a gateway that cannot use its store counts as unreachable.
const std::vector kServiceFaults{kCrash, kDiskLoss, kPause, kPartition, kDiskError, kStoreError, kRecordLoss};
const std::vector kDestructiveFaults{kDiskLoss, kCorruption, kFileLoss, kRecordLoss, kDecommission};

struct ProblemRule {
  std::vector<FaultType> causes;
  bool is_local = false;       // The fault must be of the node that lists the problem.
  bool is_persistent = false;  // The problem stays after its fault, until an operator acts.
};

// Any fault may cause another kind of problem, which must end with it.
const std::map<std::string_view, ProblemRule> kProblemRules{
    {"archive_mismatch", {}},
    {"base_missing", {.causes = {kFileLoss, kDiskLoss}, .is_persistent = true}},
    {"data_corrupted", {.causes = {kCorruption, kDiskError, kFileLoss}, .is_persistent = true}},
    {"disk_error", {.causes = {kDiskError, kCorruption}, .is_local = true, .is_persistent = true}},
    {"disk_replaced", {.causes = {kDiskLoss}, .is_local = true, .is_persistent = true}},
    {"disk_rolled_back", {.causes = {kDiskLoss}, .is_local = true, .is_persistent = true}},
    {"disk_unwritable", {.causes = {kDiskError, kStoreError, kPause}}},
    {"file_missing", {.causes = {kFileLoss}, .is_persistent = true}},
    {"file_recovered", {.causes = {kDiskLoss, kRecordLoss}, .is_persistent = true}},
    {"gateway_slow",
     {.causes = {kDiskError, kStoreError, kPause, kPartition, kPacketLoss}, .is_persistent = true}},
    {"message_rejected", {.causes = {kKeyChange}, .is_persistent = true}},
    {"mirror_unavailable",
     {.causes = {kMirrorError, kStoreError, kDiskError, kPause, kDiskLoss, kRecordLoss, kFileLoss}}},
    {"newest_file_vanished", {.causes = {kFileLoss}, .is_persistent = true}},
    {"orphaned_spill", {.causes = {kDiskLoss}, .is_persistent = true}},
    {"peer_incompatible", {.causes = {kKeyChange}, .is_persistent = true}},
    {"plan_missing", {.causes = {kDiskLoss, kCrash, kPartition, kPause, kStoreError}, .is_persistent = true}},
    {"plan_rejected", {.causes = {kKeyChange}, .is_persistent = true}},
    {"publication_blocked",
     {.causes = {kStoreError, kDiskError, kDiskLoss, kRecordLoss, kCorruption, kFileLoss, kPause}}},
    {"quarantined_files", {}},
    {"release_blocked", {.causes = {kFileLoss, kStoreError, kDiskError, kDiskLoss}, .is_persistent = true}},
    {"store_empty", {.causes = {kStoreError}}},
    {"store_foreign", {}},
    {"store_unavailable", {.causes = {kStoreError, kDiskError, kPause}}},
    {"stream_awaits_manifests", {.causes = {kDiskLoss}, .is_persistent = true}},
    {"streams_await_report", {.causes = {kDiskLoss, kRecordLoss, kPromotion}}},
    {"transfers_stranded", {}},
    {"transmitter_inhibited", {}},
};

class ReasonChecker {
 public:
  explicit ReasonChecker(const RunIndex& run) : run_(run) {}

  bool is_reason_true(const StatusPeriod& period, std::size_t row_index) const {
    using enum ReasonCode;
    const ScenarioTransfer& transfer = run_.scenario.transfers[row_index];
    const auto has_cause = [&](const std::vector<FaultType>& types) {
      return has_current_fault(kAnyNode, types, {period.start, period.end}, transfer.node);
    };
    switch (period.status->reason.code) {
      case kUnknown:
      case kTransmitterInhibited:
      case kContentInvalid:
        return false;
      case kDeadlineInfeasible:
        return transfer.deadline && (period.status->state != TransferState::kRefused ||
                                     transfer.if_infeasible == InfeasiblePolicy::kRefuse);
      case kAbandonmentRequested:
        return run_.observation.transfers[row_index].abandon_request_time.value_or(kUnlimitedDuration) <=
               period.start;
      case kWaitingForNodeStorage:
        return transfer.prefetch_bytes > 0 || may_lack_storage(transfer.node, period.start);
      case kStorageExhausted:
        return may_lack_storage(transfer.node, period.start);
      case kWaitingForStationStorage:
        return may_lack_station_storage(period.start);
      case kWaitingForPredecessor:
        return has_pending_predecessor(period, transfer);
      case kWaitingForSilentNode:
      case kArchiveUnreachable:
      case kStoreUnavailable:
        return has_cause(kServiceFaults);
      case kPeerIncompatible:
        return run_.faults.find_fault(kAnyNode, {kKeyChange}, {{}, period.start}) && has_cause({kKeyChange});
      case kWaitingForRepublication:
        return run_.faults.find_fault(kObjectStore, {kPromotion}, {{}, period.start});
      case kWaitingForBase:
        return run_.faults.find_fault(kAnyNode, kDestructiveFaults, {{}, period.start});
      case kObjectMissing:
        return run_.find_object_loss(row_index, period.start) && run_.find_object_loss(row_index, period.end);
      case kOutOfOrder:
        if (transfer.direction == Direction::kPull && may_lack_position(row_index, period.start)) return true;
        [[fallthrough]];
      case kLostWithDisk:
        return period.status->state == TransferState::kRecovered ||
               run_.faults.find_fault(transfer.node, {kDiskLoss}, {transfer.time, period.start});
      case kNodeStarting:
      case kVerifying:
      case kRecordingOutcome:
        return !run_.faults.has_converged({period.start, period.end}, transfer.node);
      default:
        return true;
    }
  }

  bool is_problem_true(const ObservedProblem& problem) const {
    const Period period{problem.start, problem.end};
    if (problem.kind == "empty_disk") return true;  // Every node starts on one.
    if (problem.kind == "store_rolled_back")
      return run_.faults.find_fault(kObjectStore, {kDiskLoss, kRecordLoss}, {{}, problem.start});
    if (problem.kind == "storage_nearly_full") return may_lack_storage(problem.node, problem.start);
    if (problem.kind == "no_second_copy" && may_lack_station_storage(problem.start)) return true;
    if (problem.kind == "streams_await_report" && awaits_silent_gateway(problem)) return true;
    if (problem.kind == "data_corrupted" && has_lying_neighbor(problem)) return true;
    if (problem.kind == "crosslink_down" && has_dead_crosslink(problem.node, problem.end)) return true;
    const auto rule = kProblemRules.find(problem.kind);
    if (rule == kProblemRules.end())
      return has_current_fault(kAnyNode, kServiceFaults, period, problem.orbital_node);
    const NodeId node = rule->second.is_local ? problem.node : kAnyNode;
    if (!run_.faults.find_fault(node, rule->second.causes, {{}, problem.start})) return false;
    return rule->second.is_persistent ||
           has_current_fault(node, rule->second.causes, period, problem.orbital_node);
  }

 private:
  // Only orbital nodes receive data from neighbors.
  bool has_lying_neighbor(const ObservedProblem& problem) const {
    return run_.is_orbital(problem.node) && run_.faults.find_fault([&](const ObservedFault& fault) {
      return fault.type == kWrongData && fault.node != problem.node && fault.start <= problem.start;
    });
  }

  Duration read_node_clock(NodeId node, Duration time) const {
    Duration offset{};
    for (const ScenarioEvent& event : run_.scenario.events) {
      if (event.action == EventAction::kClockSkew && event.target == node && event.time <= time)
        offset = event.clock_offset;
    }
    return time + offset;
  }

  // Whether a crosslink that is planned by the clock of `node` did not work throughout the last seconds
  // before `time`.
  bool has_dead_crosslink(NodeId node, Duration time) const {
    const Duration start = time - 3s;
    return std::ranges::any_of(run_.scenario.crosslink_plan, [&](const ScenarioCrosslink& planned) {
      const auto is_working = [&](const ScenarioCrosslink& actual) {
        return std::minmax(actual.node, actual.peer) == std::minmax(planned.node, planned.peer) &&
               actual.rate > BitRate{} && actual.start <= start && time <= actual.end;
      };
      const auto is_planned = [&](Duration true_time) {
        const Duration node_time = read_node_clock(node, true_time);
        return planned.start <= node_time && node_time <= planned.end;
      };
      return (planned.node == node || planned.peer == node) && (is_planned(start) || is_planned(time)) &&
             std::ranges::none_of(run_.scenario.crosslinks, is_working);
    });
  }

  // Whether the store may have lost the pull's ticket, or its node has restarted since, on a replaced disk.
  bool may_lack_position(std::size_t row_index, Duration time) const {
    const ScenarioTransfer& transfer = run_.scenario.transfers[row_index];
    return run_.faults.find_record_loss(run_.get_log_key(row_index), {transfer.time, time}, time) ||
           (run_.faults.find_fault(transfer.node, {kDiskLoss}, {{}, time}) &&
            may_precede_first_contact(run_.scenario, run_.observation, transfer.node, transfer.time) &&
            run_.faults.find_fault(transfer.node, {kCrash}, {transfer.time, time}));
  }

  // The fleet's start counts as a fault, because its nodes have yet to connect.
  bool has_current_fault(NodeId node, const std::vector<FaultType>& types, Period period,
                         NodeId orbital_node) const {
    return run_.faults.find_fault(node, types, {period.end, period.end}) ||
           !run_.faults.has_converged({{}, period.end}, orbital_node);
  }

  // After a loss of records, streams wait for each gateway until it is decommissioned.
  bool awaits_silent_gateway(const ObservedProblem& problem) const {
    const auto is_awaited = [&](NodeId gateway) {
      const ObservedFault* outage = run_.faults.find_outage(gateway, {problem.end, problem.end});
      if (outage == nullptr) return false;
      const ObservedFault* decommission = run_.faults.find_fault([&](const ObservedFault& fault) {
        return fault.type == kDecommission && fault.node == gateway && fault.start >= outage->start;
      });
      return problem.message.find(run_.scenario.get_node(gateway).name) != std::string::npos &&
             !(decommission && run_.faults.has_converged({decommission->start, problem.end}, kNoNode));
    };
    return run_.faults.find_fault(kObjectStore, {kDiskLoss, kRecordLoss}, {{}, problem.start}) &&
           std::ranges::any_of(list_nodes(run_.scenario, Role::kArchive), is_awaited);
  }

  bool may_lack_storage(NodeId node, Duration time) const {
    return run_.scenario.get_node(node).storage_bytes ||
           run_.faults.find_fault(node, {kDiskError, kDrain}, {{}, time});
  }

  bool may_lack_station_storage(Duration time) const {
    return std::ranges::any_of(list_nodes(run_.scenario, Role::kStation),
                               [&](NodeId station) { return may_lack_storage(station, time); });
  }

  bool has_pending_predecessor(const StatusPeriod& period, const ScenarioTransfer& transfer) const {
    const std::optional<TransferId>& id = period.status->blocking_predecessor;
    const std::optional<std::size_t> index = id ? run_.find_row_index(*id) : std::nullopt;
    if (!index) return true;
    const ScenarioTransfer& predecessor = run_.scenario.transfers[*index];
    const auto is_known_to_be_visible = [&](const ObservedFile* file) {
      return !run_.find_file_loss(*file) && !run_.find_commit_loss(*file, period.end) &&
             !run_.find_submission_loss(*index) &&
             run_.faults.has_converged({file->time, period.end}, transfer.node);
    };
    return std::tie(predecessor.node, predecessor.direction, predecessor.stream) ==
               std::tie(transfer.node, transfer.direction, transfer.stream) &&
           std::ranges::none_of(run_.rows[*index].files, is_known_to_be_visible);
  }

  const RunIndex& run_;
};

}  // namespace

bool is_persistent_problem(std::string_view kind) {
  return kind == "empty_disk" || (kProblemRules.contains(kind) && kProblemRules.at(kind).is_persistent);
}

void check_reasons(const RunIndex& run, Findings& findings) {
  if (!run.observation.has_all_faults) return;
  const ReasonChecker checker(run);
  for (const StatusPeriod& period : run.statuses) {
    const TransferStatus& status = *period.status;
    const std::optional<std::size_t> row_index = run.find_row_index(status.id);
    if (!row_index || checker.is_reason_true(period, *row_index)) continue;
    findings.violations.push_back(
        {Promise::kNoSilentDrop, period.end, row_index,
         fmt::format("{} gives the false reason {} ({})", run.scenario.get_node(period.node).name,
                     to_string(status.reason.code), status.reason.text)});
  }
  for (const ObservedProblem& problem : run.observation.problems) {
    if (checker.is_problem_true(problem)) continue;
    findings.violations.push_back(
        {Promise::kNoSilentDrop, problem.end, std::nullopt,
         fmt::format("{} lists the false problem {} ({})", run.scenario.get_node(problem.node).name,
                     problem.kind, problem.message)});
  }
}

}  // namespace obt
