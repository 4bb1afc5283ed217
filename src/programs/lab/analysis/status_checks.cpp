// The check that no transfer is dropped silently, that every final state is justified, and that nodes agree
// on it.
#include "programs/lab/analysis/promise_checker.h"

namespace obt {
namespace {

// How long after a deadline a node may take to mark the transfer late.
constexpr Duration kDeadlineStatusDelay = 2s;

// Checks one row.
class StatusChecker {
 public:
  StatusChecker(const RunIndex& run, std::size_t row_index, Findings& findings)
      : run_(run), row_index_(row_index), findings_(findings) {}

  std::optional<std::string> find_defect() {
    const NodeId submitter = transfer_.ordered_by == kNoNode ? transfer_.node : transfer_.ordered_by;
    std::vector<NodeStatus> statuses = row_.final_statuses;
    if (observed_.reply && observed_.reply->state == TransferState::kRefused)
      statuses = {{submitter, &*observed_.reply}};
    for (const auto& [node, status] : statuses) {
      std::optional<std::string> defect = find_status_defect(node, *status);
      if (!defect) defect = find_disagreement(*status);
      if (defect)
        return fmt::format("{} reports it {} {}", run_.scenario.get_node(node).name, to_string(status->state),
                           *defect);
    }
    const bool must_be_listed =
        observed_.reply && row_.outcome.state != RowState::kRefused && row_.files.empty() &&
        run_.observation.final_statuses.contains(submitter) &&
        std::ranges::none_of(statuses, [](const NodeStatus& entry) { return is_final(entry.status->state); });
    // A gateway answers with the statuses of the other gateways too.
    const auto answers_for_submitter = [&](const NodeStatus& entry) {
      return run_.is_orbital(submitter) ? entry.node == submitter
                                        : run_.scenario.get_node(entry.node).role == Role::kArchive;
    };
    if (must_be_listed && std::ranges::none_of(statuses, answers_for_submitter) &&
        !is_exempt(Limit::kForgottenFact, run_.find_submission_loss(row_index_)))
      return run_.scenario.get_node(submitter).name + " accepted it, and no longer lists it";
    return std::nullopt;
  }

 private:
  bool is_exempt(Limit limit, const ObservedFault* fault) {
    return findings_.add_exemption(Promise::kNoSilentDrop, limit, row_index_, fault);
  }

  std::optional<std::string> find_status_defect(NodeId node, const TransferStatus& status) {
    using enum TransferState;
    const bool needs_reason = status.state == kQueued || status.state == kRefused || status.state == kFailed;
    if (needs_reason && status.reason.text.empty()) return "without a reason";
    if (status.state == kAbandoned && !observed_.abandon_request_time) return "although nobody abandoned it";
    if (status.state == kRecovered && !observed_.abandon_request_time &&
        !is_exempt(Limit::kDestroyedCopies,
                   row_.files.empty() ? nullptr : run_.find_file_loss(*row_.files.front())) &&
        !is_exempt(Limit::kForgottenFact,
                   row_.files.empty()
                       ? nullptr
                       : run_.find_commit_loss(*row_.files.front(), run_.observation.end_time)) &&
        !is_exempt(Limit::kSilence, run_.find_submission_loss(row_index_)) &&
        !is_exempt(Limit::kSilence,
                   run_.find_ambiguous_disk_loss(
                       row_index_, observed_.recovery_time.value_or(run_.observation.end_time))))
      return "although its node has not lost it";
    if (status.state == kRefused && observed_.reply && observed_.reply->id == status.id &&
        !row_.files.empty() && !is_exempt(Limit::kForgottenFact, find_outcome_loss()) &&
        !is_exempt(Limit::kForgottenFact, run_.find_submission_loss(row_index_, observed_.reply_time)))
      return "although it became visible";
    if (run_.is_orbital(node) && is_silently_late(status)) return "and not late, after its deadline";
    return std::nullopt;
  }

  std::optional<std::string> find_disagreement(const TransferStatus& status) {
    for (const auto& [node, other] : row_.final_statuses) {
      if (other->id != status.id || !is_final(status.state) || !is_final(other->state)) continue;
      const bool is_equal = other->state == status.state &&
                            (status.state != TransferState::kVisible || other->sequence == status.sequence);
      // A missing file that was abandoned keeps the internal state kVisible.
      const bool are_abandoned = get_reported_state(status) == TransferState::kAbandoned &&
                                 get_reported_state(*other) == TransferState::kAbandoned;
      if (is_equal || are_abandoned || is_exempt(Limit::kForgottenFact, find_outcome_loss())) continue;
      return fmt::format("with sequence={}, but {} reports it {} with sequence={}", status.sequence,
                         run_.scenario.get_node(node).name, to_string(other->state), other->sequence);
    }
    return std::nullopt;
  }

  // The fault that made the decider of the row's outcome forget it. An orbital node decides its pulls, and
  // the abandonment of a push that has not left it.
  const ObservedFault* find_outcome_loss() const {
    const Duration end_time = run_.observation.end_time;
    for (const ObservedFile* file : row_.files) {
      if (const ObservedFault* loss = run_.find_file_loss(*file)) return loss;
    }
    const bool may_be_refused =
        transfer_.direction == Direction::kPull && transfer_.if_infeasible == InfeasiblePolicy::kRefuse;
    const std::optional<Duration> earliest_time =
        may_be_refused ? transfer_.time : observed_.abandon_request_time;
    if (!earliest_time) return nullptr;
    const ObservedFault* loss =
        run_.faults.find_disk_loss(transfer_.node, {*earliest_time, end_time}, end_time);
    return loss ? loss : run_.find_command_loss(row_index_, {*earliest_time, end_time}, end_time);
  }

  // A node judges deadlines by its own clock.
  bool is_silently_late(const TransferStatus& status) const {
    if (!transfer_.deadline || row_.outcome.state != RowState::kPending) return false;
    Duration clock_offset{};
    for (const ScenarioEvent& event : run_.scenario.events) {
      if (event.action == EventAction::kClockSkew && event.target == transfer_.node)
        clock_offset = event.clock_offset;
    }
    return run_.observation.end_time + clock_offset > *transfer_.deadline + kDeadlineStatusDelay &&
           status.deadline_status != DeadlineStatus::kLate &&
           status.deadline_status != DeadlineStatus::kInfeasible;
  }

  const RunIndex& run_;
  const std::size_t row_index_;
  Findings& findings_;
  const ScenarioTransfer& transfer_ = run_.scenario.transfers[row_index_];
  const ObservedTransfer& observed_ = run_.observation.transfers[row_index_];
  const IndexedRow& row_ = run_.rows[row_index_];
};

}  // namespace

void check_statuses(const RunIndex& run, Findings& findings) {
  for (std::size_t index = 0; index < run.rows.size(); ++index) {
    if (auto defect = StatusChecker(run, index, findings).find_defect())
      findings.violations.push_back(
          {Promise::kNoSilentDrop, run.observation.end_time, index, std::move(*defect)});
  }
}

}  // namespace obt
