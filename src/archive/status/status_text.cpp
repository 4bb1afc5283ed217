#include "archive/status/status_text.h"

#include "archive/object_store/object_store.h"
#include "format/manifest/restore_path.h"

namespace obt {

TransferStatus describe_manifest(const Manifest& manifest) {
  return {.id = manifest.id,
          .orbital_node = manifest.orbital_node,
          .direction = manifest.direction,
          .stream = manifest.stream,
          .name = manifest.get_resolved_name(),
          .content = manifest.content,
          .priority = manifest.priority,
          .deadline = manifest.deadline,
          .position = manifest.order.position,
          .prefix_bytes = manifest.prefix_bytes,
          .submitted_by = manifest.submitted_by,
          .abandoned_by = manifest.outcome.abandoned_by,
          .is_superseded = manifest.outcome.is_superseded,
          .requested_name = parse_restore_request(manifest.name) ? manifest.name : "",
          .neighbor_bytes = manifest.outcome.neighbor_bytes,
          .kept_file_count = manifest.pull.kept_file_count,
          .prefetch_bytes = manifest.pull.prefetch_bytes};
}

TransferStatus describe_outcome(const PublicationOutcome& outcome) {
  TransferStatus status = describe_manifest(outcome.manifest);
  status.node_name = outcome.node_name;
  status.state = outcome.state;
  status.sequence = outcome.state == TransferState::kVisible ? outcome.sequence : 0;
  status.path = outcome.path;
  status.is_order_unproven = outcome.is_order_unproven;
  status.fingerprint = outcome.fingerprint;
  set_final_time(status, outcome.time);
  return copy_with_missing_flag(std::move(status), outcome.is_missing);
}

void set_final_time(TransferStatus& status, WallTime final_time) {
  status.final_time = final_time;
  if (status.state == TransferState::kVisible) {
    if (status.content) status.custody_bytes = status.content->payload_bytes;
    if (status.deadline) {
      status.deadline_status =
          final_time <= *status.deadline ? DeadlineStatus::kOnTrack : DeadlineStatus::kLate;
    }
  }
}

Reason explain_final_state(const TransferStatus& status) {
  switch (status.state) {
    case TransferState::kRecovered:
      return {ReasonCode::kOutOfOrder,
              "the file is intact, but it could be out of order: its stream may have continued without it"};
    case TransferState::kAbandoned:
      if (status.is_superseded)
        return {ReasonCode::kSuperseded, "superseded by a newer push with --keep-latest"};
      return {ReasonCode::kAbandonedOnRequest, "abandoned on request"};
    case TransferState::kRefused:
      return {ReasonCode::kRefusedByNode,
              "the node lacks the storage or the capacity before the deadline, or already has the same "
              "request or had it on a lost disk; its status on the node names the cause"};
    default:
      return {};
  }
}

void report_store_error(ProblemRegistry& problems, const std::string& subject,
                        const std::optional<Error>& error) {
  constexpr ProblemKind kPublicationBlocked{"publication_blocked", Severity::kCritical};
  if (!error) return problems.clear_problem(kPublicationBlocked, subject);
  problems.report_problem(kPublicationBlocked, {.subject = subject,
                                                .message = fmt::format("publication for {} is retried: {}",
                                                                       subject, error->what()),
                                                .remedy = "Remove the cause that the message names."});
}

void set_custodian(TransferStatus& status, NodeId node, const IntervalSet& ranges) {
  std::erase_if(status.custodians, [&](const CustodianStatus& custodian) { return custodian.node == node; });
  if (!ranges.empty()) status.custodians.push_back({node, ranges});
}

std::string format_file_key(const TransferStatus& status) {
  if (status.state == TransferState::kRecovered)
    return format_recovered_key(status.node_name, status.stream, status.id, status.name);
  return format_object_key(status.direction == Direction::kPush ? "objects/" + status.node_name : "inbox",
                           status.stream, status.sequence, get_file_name(status));
}

std::string format_visible_path(const ClusterConfig& cluster, const TransferStatus& status) {
  if (is_delivered_prefix(status)) return "";
  const NodeConfig* node = cluster.find_node(status.orbital_node);
  if (status.direction == Direction::kPull)
    return node ? (node->data_directory / format_file_key(status)).string() : status.path;
  if (status.node_name.empty() && node) {
    TransferStatus named_status = status;
    named_status.node_name = node->name;
    return format_visible_path(cluster, named_status);
  }
  const std::string& store = cluster.archive.store;
  return store + (store.ends_with('/') ? "" : "/") + format_file_key(status);
}

TransferStatus copy_with_missing_flag(TransferStatus status, bool is_missing) {
  status.is_missing = is_missing;
  status.reason = is_missing
                      ? Reason{ReasonCode::kObjectMissing, "it was published, but the archive has lost it"}
                      : explain_final_state(status);
  return status;
}

TransferStatus describe_unmirrored_push(TransferStatus status) {
  status.state = TransferState::kQueued;
  status.is_missing = false;
  status.sequence = status.custody_bytes = 0;
  status.path.clear();
  status.final_time.reset();
  return status;
}

std::string format_node_names(const NodeContext& context, std::span<const NodeId> nodes) {
  std::string names;
  for (const NodeId node : nodes) names += (names.empty() ? "" : ", ") + context.get_name(node);
  return names;
}

Reason explain_blocking(const TransferId& predecessor) {
  return {ReasonCode::kWaitingForPredecessor, "waiting for its predecessor " + to_string(predecessor)};
}

void describe_complete_payload(TransferStatus& status, const Reason& activity) {
  status.state = status.blocking_predecessor ? TransferState::kQueued : TransferState::kActive;
  status.reason = status.blocking_predecessor ? explain_blocking(*status.blocking_predecessor) : activity;
}

void update_lateness(TransferStatus& status, WallTime now) {
  if (!is_final(status.state) && status.deadline && *status.deadline <= now)
    status.deadline_status = DeadlineStatus::kLate;
}

}  // namespace obt
