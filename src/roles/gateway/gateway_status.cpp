// Explains pending transfers to operators on the ground.
#include "roles/gateway/gateway_role.h"

namespace obt {

void GatewayRole::describe_transfer(const CustodyEntry& entry, TransferStatus& status) const {
  const SourceKnowledge& source = sources_.get_knowledge(entry.id);
  status.remote_update_time = source.update_time;
  executor_.apply_commands(status);
  const bool is_in_contact = sources_.is_in_contact(entry.orbital_node);
  status.reason = {is_in_contact ? ReasonCode::kWaitingForReport : ReasonCode::kWaitingForContact,
                   (is_in_contact ? "waiting for a report from " : "waiting for a contact with ") +
                       agent_.context.get_name(entry.orbital_node)};
  if (const std::optional<SourceStatus>& source_status = source.source_status) {
    status.custody_bytes = source_status->custody_bytes;
    status.single_copy_bytes = source_status->single_copy_bytes;
    status.eta = source_status->eta;
    status.deadline_status = source_status->deadline_status;
    for (const CustodianStatus& custodian : source_status->custodians) {
      // What a ground node has told this gateway itself is newer.
      const bool is_known =
          custodian.node == agent_.context.self || entry.get_progress(custodian.node).claim.version != 0;
      if (!is_known || custodian.node == entry.orbital_node)
        set_custodian(status, custodian.node, custodian.ranges);
    }
    const bool lacks_capacity = source_status->reason.code == ReasonCode::kDeadlineInfeasible &&
                                status.deadline > agent_.get_wall_time();
    // The node only repeats the archive's reply, which may have changed since.
    const bool is_outdated =
        source_status->reason.code == ReasonCode::kObjectMissing && entry.find_content() != nullptr;
    if ((is_in_contact && !is_outdated) || lacks_capacity ||
        source_status->reason.code == ReasonCode::kWaitingForNodeStorage) {
      status.state =
          source_status->state == TransferState::kActive ? TransferState::kActive : TransferState::kQueued;
      status.reason = source_status->reason;
    }
  }
  if (entry.direction == Direction::kPush) {
    describe_push(entry, status);
  } else {
    pulls_.describe_pull(entry, status);
  }
  eta_corrector_.correct_status(status, sources_.find_summary(entry.orbital_node));
  const bool needs_store =
      entry.direction == Direction::kPull || (entry.manifest && agent_.ledger.has_whole_payload(entry));
  if (archive_monitor_.get_obstacle() && needs_store && status.state != TransferState::kFailed) {
    status.state = TransferState::kQueued;
    status.reason = {ReasonCode::kStoreUnavailable, archive_monitor_.get_obstacle()->message};
  }
}

void GatewayRole::describe_push(const CustodyEntry& entry, TransferStatus& status) const {
  const std::uint64_t held_bytes = agent_.ledger.get_held_ranges(entry).count_bytes();
  const std::uint64_t size_bytes = entry.get_payload_range().size();
  status.custody_bytes = std::max(status.custody_bytes, held_bytes);
  // After a restart or a takeover, the node's next report may be hours away.
  if (!status.remote_update_time && !failures_.has_source_lost(entry))
    status.single_copy_bytes = subtract_saturating(size_bytes, count_ground_bytes(status));
  status.single_copy_bytes = std::min(status.single_copy_bytes, size_bytes - held_bytes) +
                             rebuilder_.get_single_copy_ranges(entry).count_bytes();
  const Publisher& publisher = publication_.get_publisher();
  const Obstacle obstacle = publisher.find_obstacle(entry.id);
  status.blocking_predecessor = obstacle.id;
  if (const auto missing = entry.manifest ? std::nullopt : publisher.find_missing_push(entry.id))
    status.stream = missing->manifest.stream;
  if (const std::optional<Reason> failure = failures_.find_failure(entry.id)) {
    status.state = TransferState::kFailed;
    status.reason = *failure;
  } else if (entry.is_abandonment_requested) {
    status.reason = {ReasonCode::kAbandonmentRequested, std::string(kAbandonmentReason)};
  } else if (const std::optional<Reason> wait_reason = failures_.find_wait_reason(entry.id)) {
    status.state = TransferState::kQueued;
    status.reason = *wait_reason;
  } else if (!entry.manifest) {
    status.reason = {ReasonCode::kWaitingForManifest, "waiting for its manifest"};
  } else if (agent_.ledger.has_whole_payload(entry)) {
    const std::optional<Reason> reason = explain_obstacle(entry, obstacle);
    status.state = reason ? TransferState::kQueued : TransferState::kActive;
    status.reason = reason.value_or(Reason{ReasonCode::kVerifying, "verifying"});
  } else if (const Error* error =
                 space_.find_blockage(publisher.find_stream_head(entry.id).value_or(entry.id))) {
    status.state = TransferState::kQueued;
    status.reason =
        obstacle.id ? explain_blocking(*obstacle.id) : Reason{ReasonCode::kStoreUnavailable, error->what()};
  } else if (status.custody_bytes == size_bytes) {
    status.state = TransferState::kActive;
    status.reason = {ReasonCode::kInGroundCustody, "in custody at stations, on its way to the archive"};
    for (const CustodianStatus& custodian : status.custodians) {
      if (custodian.node == entry.orbital_node || agent_.peers.is_open(custodian.node) ||
          (custodian.ranges - agent_.ledger.get_held_ranges(entry)).empty())
        continue;
      status.reason = {
          ReasonCode::kWaitingForSilentNode,
          fmt::format("in custody at {}, which is silent", agent_.context.get_name(custodian.node))};
    }
  }
}

std::optional<Reason> GatewayRole::explain_obstacle(const CustodyEntry& entry,
                                                    const Obstacle& obstacle) const {
  if (const std::optional<std::string> error = publication_.get_publisher().find_error(entry.id))
    return Reason{ReasonCode::kStoreUnavailable, *error};
  // A chain that waits for a silent node also keeps the log closed.
  if (const auto reason = reconciler_.find_wait_reason(entry.orbital_node);
      reason && !survey_.find_wait_reason(entry.orbital_node))
    return reason;
  if (obstacle.kind == ObstacleKind::kNone) return bases_.find_wait_reason(entry);
  if (obstacle.id) return explain_blocking(*obstacle.id);
  if (obstacle.kind != ObstacleKind::kMissingManifest) return chains_.explain_push_wait(entry);
  return Reason{ReasonCode::kWaitingForManifest,
                fmt::format("waiting for the manifests of earlier pushes; if they are lost, run: obt abandon "
                            "{} --predecessors --node {}",
                            to_string(entry.id), agent_.context.get_name(agent_.context.self))};
}

}  // namespace obt
