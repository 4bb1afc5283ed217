// Explains pending pulls to operators on the ground.
#include "custody/ledger/custody_policy.h"
#include "roles/common/pull/deferred_request.h"
#include "roles/gateway/pull/pull_source.h"

namespace obt {

void PullSource::describe_pull(const CustodyEntry& entry, TransferStatus& status) const {
  if (const std::optional<SourceStatus>& source_status = sources_.get_knowledge(entry.id).source_status) {
    const std::optional<TransferId>& predecessor = source_status->blocking_predecessor;
    if (predecessor && ledger_.find_entry(*predecessor) != nullptr) status.blocking_predecessor = predecessor;
  } else {
    status.eta = bookings_.get_booking(entry.id).eta;
    status.deadline_status = bookings_.get_booking(entry.id).deadline_status;
  }
  const std::optional<Reason> history_wait =
      find_ticket(entry) ? std::nullopt : find_history_wait(entry.orbital_node, status.stream);
  const std::optional<PlannedPull> planned_pull = shards_.find_plan(entry);
  if (planned_pull) status.content = planned_pull->file;
  if (status.content && !status.content->get_origin().empty()) status.name = status.content->get_origin();
  if (entry.is_closed()) {
    status.state = TransferState::kActive;
    status.reason = {ReasonCode::kRecordingOutcome,
                     fmt::format("{} on its node; waiting for the store to record that",
                                 to_string(entry.manifest->outcome.state))};
  } else if (entry.is_abandonment_requested) {
    status.state = TransferState::kQueued;
    status.reason = {ReasonCode::kAbandonmentRequested,
                     fmt::format("{}; it takes effect at the node's next contact", kAbandonmentReason)};
  } else if (context_.policy->is_decommissioned(entry.orbital_node)) {
    status.state = TransferState::kFailed;
    status.reason = {
        ReasonCode::kNodeDecommissioned,
        fmt::format(
            "{} is decommissioned; the pull resumes if it is heard again, or run: obt abandon {} --node {}",
            context_.get_name(entry.orbital_node), to_string(entry.id), context_.get_name(context_.self))};
  } else if (const std::optional<Reason> failure = shards_.find_failure(entry)) {
    status.state = TransferState::kFailed;
    status.reason = *failure;
  } else if (const std::optional<Reason> decoding_failure = replacer_.find_failure(entry)) {
    status.state = TransferState::kFailed;
    status.reason = *decoding_failure;
  } else if (history_wait) {
    status.state = TransferState::kQueued;
    status.reason = *history_wait;
  } else if (planned_pull) {
    status.reason = {ReasonCode::kWaitingForReply, "the archive is compressing it"};
  } else if (status.blocking_predecessor && status.state == TransferState::kQueued &&
             shards_.find_failure(*ledger_.find_entry(*status.blocking_predecessor))) {
    const CustodyEntry& predecessor = *ledger_.find_entry(*status.blocking_predecessor);
    status.reason = explain_blocking(predecessor.id);
    if (is_shard_of_prefix(*predecessor.manifest, *entry.manifest)) {
      status.state = TransferState::kFailed;
      status.reason = *shards_.find_failure(predecessor);
    }
  }
}

}  // namespace obt
