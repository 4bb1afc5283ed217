// What a node tells its users about one transfer.
#pragma once

#include "archive/status/reason.h"
#include "transport/routing/scheduler.h"

namespace obt {

struct CustodianStatus {
  NodeId node = kNoNode;
  IntervalSet ranges;  // Payload offsets.

  bool operator==(const CustodianStatus&) const = default;
  OBT_FIELDS(node, ranges)
};

struct TransferStatus {
  TransferId id;
  NodeId orbital_node = kNoNode;
  Direction direction = Direction::kPush;
  std::string stream;
  std::string name;
  std::optional<Content> content;  // Unknown for a pull until the archive replies.
  std::string idempotency_key;     // Known only where the transfer was submitted.
  std::int32_t priority = 0;
  std::optional<WallTime> deadline;
  TransferState state = TransferState::kQueued;
  Reason reason;
  std::uint64_t custody_bytes = 0;      // Payload bytes that have crossed the space link into custody.
  std::uint64_t single_copy_bytes = 0;  // Payload bytes of a push known to exist on one machine only.
  std::vector<CustodianStatus> custodians;
  std::optional<TransferId> blocking_predecessor;
  std::optional<WallTime> eta;
  DeadlineStatus deadline_status = DeadlineStatus::kNone;
  std::optional<WallTime> remote_update_time;  // When the other end of the transfer last reported on it.
  std::optional<WallTime> final_time;
  std::uint64_t sequence = 0;  // Set when visible.
  std::string path;            // Set when visible or recovered.
  std::string node_name;  // The catalog sets it. A file keeps it when its node is removed or gets another id.
  bool is_missing = false;  // The archive has lost the published file.
  bool is_deleted = false;  // A user has deleted the published file, or has abandoned the missing one.
  ChainPosition position;
  bool is_order_unproven = false;
  std::uint32_t prefix_bytes = 0;  // As in Manifest.
  std::string submitted_by;        // These three are as in Manifest.
  std::string abandoned_by;
  bool is_superseded = false;
  std::string requested_name;  // Of a restore, whose `name` becomes the key of its file. Empty before 0.4.0.
  std::uint64_t fingerprint = 0;                   // On a gateway: as in Decision.
  std::map<NodeId, std::uint64_t> neighbor_bytes;  // As in CustodyEntry.
  std::uint32_t kept_file_count = 0;               // As in Manifest.
  std::uint64_t prefetch_bytes = 0;                // As in Manifest.
  bool has_visible_shards = false;                 // Of a refused prefix, on its node.

  bool operator==(const TransferStatus&) const = default;
  OBT_FIELDS(id, orbital_node, direction, stream, name, content, idempotency_key, priority, deadline, state,
             reason, custody_bytes, single_copy_bytes, custodians, blocking_predecessor, eta, deadline_status,
             remote_update_time, final_time, sequence, path, node_name, is_missing, is_deleted, position,
             is_order_unproven, prefix_bytes, submitted_by, abandoned_by, is_superseded, requested_name,
             kRetiredField<bool>, fingerprint, neighbor_bytes, kept_file_count, prefetch_bytes,
             has_visible_shards)
  OBT_VERSION_1_FIELDS(id, orbital_node, direction, stream, name, content, idempotency_key, priority,
                       deadline, state, reason, custody_bytes, single_copy_bytes, custodians,
                       blocking_predecessor, eta, deadline_status, remote_update_time, final_time, sequence,
                       path)
};

// Only the former primary had the push's file and its record. No node has released its copy.
inline bool is_unmirrored(const TransferStatus& status) {
  return status.is_missing && !status.is_deleted &&
         status.reason.code == ReasonCode::kWaitingForRepublication;
}

// The state that users see. For the protocol a published file stays final.
inline TransferState get_reported_state(const TransferStatus& status) {
  if (!status.is_missing) return status.state;
  if (is_unmirrored(status)) return TransferState::kQueued;
  return status.is_deleted ? TransferState::kAbandoned : TransferState::kFailed;
}

// All shards of the transfer PREFIX/* are visible. It has no file itself.
inline bool is_delivered_prefix(const TransferStatus& status) {
  return status.direction == Direction::kPull && status.state == TransferState::kVisible &&
         status.sequence == 0 && !status.content && status.name.ends_with("/*");
}

// The submission of a refused transfer or of a missing file can be tried again. A prefix that was
// refused after some of its shards had arrived would deliver those twice.
inline bool holds_idempotency_key(const TransferStatus& status) {
  return !status.idempotency_key.empty() &&
         (status.state != TransferState::kRefused || status.has_visible_shards) && !status.is_missing;
}

inline std::string get_file_name(const TransferStatus& status) {
  return remove_object_prefix(status.name, status.prefix_bytes);
}

}  // namespace obt
