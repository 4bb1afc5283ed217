#include "status/status_text.h"

#include "object_store/object_store.h"

namespace obt {

TransferStatus describe_manifest(const Manifest& manifest) {
  return {.id = manifest.id,
          .orbital_node = manifest.orbital_node,
          .direction = manifest.direction,
          .stream = manifest.stream,
          .name = manifest.name,
          .content = manifest.content,
          .priority = manifest.priority,
          .deadline = manifest.deadline,
          .position = manifest.position};
}

void set_custodian(TransferStatus& status, NodeId node, const IntervalSet& ranges) {
  std::erase_if(status.custodians, [&](const CustodianStatus& custodian) { return custodian.node == node; });
  if (!ranges.empty()) status.custodians.push_back({node, ranges});
}

std::string format_file_key(const TransferStatus& status) {
  if (status.state == TransferState::kRecovered)
    return format_recovered_key(status.node_name, status.stream, status.id, status.name);
  return format_object_key(status.direction == Direction::kPush ? "objects/" + status.node_name : "inbox",
                           status.stream, status.sequence, status.name);
}

std::string format_visible_path(const ClusterConfig& cluster, const TransferStatus& status) {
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
                      : Reason{};
  return status;
}

std::string explain_overtaking(const TransferId& visible_id) {
  return fmt::format("{}: the node lost its disk, and transfer {}, which may be newer, is ahead of it",
                     kOvertakenReason, to_string(visible_id));
}

std::string explain_lost_predecessor(const TransferId& predecessor) {
  return fmt::format("{}: the node lost its disk, and the earlier pull {} was not recovered",
                     kOvertakenReason, to_string(predecessor));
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
