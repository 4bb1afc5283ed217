// The check that no transfer is dropped silently, and that every reported state is justified.
#include "lab/analysis/promise_checker.h"

namespace obt {
namespace {

// How long after a deadline a node may take to mark the transfer late.
constexpr Duration kDeadlineStatusDelay = 2s;

bool has_destructive_fault(const RunIndex& run) {
  return run.observation.has_store_loss ||
         std::ranges::any_of(run.observation.faults, [](const ObservedFault& fault) {
           return fault.type == FaultType::kDiskLoss || fault.type == FaultType::kCorruption ||
                  (fault.type == FaultType::kCrash && fault.end == kUnlimitedDuration);
         });
}

Duration get_maximum_clock_offset(const Scenario& scenario) {
  Duration offset{};
  for (const ScenarioEvent& event : scenario.events)
    offset = std::max(offset, std::chrono::abs(event.clock_offset));
  return offset;
}

class StatusChecker {
 public:
  explicit StatusChecker(const RunIndex& run)
      : run_(run),
        has_destructive_fault_(has_destructive_fault(run)),
        deadline_tolerance_(kDeadlineStatusDelay + get_maximum_clock_offset(run.scenario)) {}

  std::optional<std::string> find_row_defect(std::size_t row_index) const {
    const ScenarioTransfer& transfer = run_.scenario.transfers[row_index];
    const std::optional<TransferStatus>& reply = run_.observation.transfers[row_index].reply;
    const NodeId submitter = transfer.ordered_by == kNoNode ? transfer.node : transfer.ordered_by;
    std::vector<NodeStatus> statuses = run_.rows[row_index].final_statuses;
    if (reply && reply->state == TransferState::kRefused) statuses = {{submitter, &*reply}};
    for (const auto& [node, status] : statuses) {
      if (const auto defect = find_status_defect(row_index, node, *status)) {
        return fmt::format("{} reports it {} {}", run_.scenario.get_node(node).name, to_string(status->state),
                           *defect);
      }
    }
    const bool must_be_listed = reply && run_.rows[row_index].outcome.state == RowState::kPending &&
                                run_.observation.final_statuses.contains(submitter) &&
                                !run_.has_lost_submission(row_index);
    if (must_be_listed && std::ranges::find(statuses, submitter, &NodeStatus::node) == statuses.end()) {
      return run_.scenario.get_node(submitter).name + " accepted it, and no longer lists it";
    }
    return std::nullopt;
  }

 private:
  std::optional<std::string> find_status_defect(std::size_t row_index, NodeId node,
                                                const TransferStatus& status) const {
    using enum TransferState;
    const bool needs_reason = status.state == kQueued || status.state == kRefused || status.state == kFailed;
    if (needs_reason && status.reason.text.empty()) return "without a reason";
    if (status.state == kAbandoned && !run_.observation.transfers[row_index].abandon_request_time) {
      return "although nobody abandoned it";
    }
    if (status.state == kRecovered && !run_.has_fault(status.orbital_node, FaultType::kDiskLoss) &&
        !run_.observation.transfers[row_index].abandon_request_time && !run_.observation.has_store_loss) {
      return "although its node lost no disk";
    }
    if (status.state == kFailed && !has_destructive_fault_) {
      return fmt::format("({}) although no fault destroyed data", status.reason.text);
    }
    const std::optional<TransferStatus>& reply = run_.observation.transfers[row_index].reply;
    if (status.state == kRefused && reply && reply->id == status.id && !run_.rows[row_index].files.empty() &&
        run_.count_faults(status.orbital_node, FaultType::kDiskLoss) == 0) {
      return "although it became visible";
    }
    if (run_.is_orbital(node) && is_silently_late(row_index, status))
      return "and not late, after its deadline";
    return std::nullopt;
  }

  bool is_silently_late(std::size_t row_index, const TransferStatus& status) const {
    const std::optional<Duration>& deadline = run_.scenario.transfers[row_index].deadline;
    return deadline && run_.rows[row_index].outcome.state == RowState::kPending &&
           run_.observation.end_time > *deadline + deadline_tolerance_ &&
           status.deadline_status != DeadlineStatus::kLate &&
           status.deadline_status != DeadlineStatus::kInfeasible;
  }

  const RunIndex& run_;
  bool has_destructive_fault_;
  Duration deadline_tolerance_;
};

}  // namespace

void check_statuses(const RunIndex& run, std::vector<Violation>& violations) {
  const StatusChecker checker(run);
  for (std::size_t index = 0; index < run.rows.size(); ++index) {
    if (auto defect = checker.find_row_defect(index)) {
      violations.push_back({Promise::kNoSilentDrop, run.observation.end_time, index, std::move(*defect)});
    }
  }
}

}  // namespace obt
