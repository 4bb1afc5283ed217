// The control messages that report the state of nodes and transfers. docs/custody.md describes their use.
#pragma once

#include "archive/status/fleet_records.h"
#include "archive/status/pass_record.h"
#include "archive/status/transfer_status.h"
#include "custody/messaging/messages.h"

namespace obt {

inline constexpr std::size_t kMaximumItemsPerMessage = 256;

// What only the orbital node knows about a pending transfer.
struct SourceStatus {
  TransferId id;
  TransferState state = TransferState::kQueued;
  Reason reason;
  std::uint64_t custody_bytes = 0;
  std::uint64_t single_copy_bytes = 0;
  std::vector<CustodianStatus> custodians;
  std::optional<WallTime> eta;
  DeadlineStatus deadline_status = DeadlineStatus::kNone;
  IntervalSet lost_ranges;  // Of a push: the node lacks them, and knows no custodian for them.
  std::optional<TransferId> blocking_predecessor;
  std::string loss_cause;              // Of lost_ranges, if the disk is at fault.
  std::uint64_t priority_version = 0;  // Of its manifest on the node.

  OBT_FIELDS(id, state, reason, custody_bytes, single_copy_bytes, custodians, eta, deadline_status,
             lost_ranges, blocking_predecessor, loss_cause, priority_version)
};

// From an orbital node or a station to a gateway. A gateway passes an orbital node's summary to its standby.
struct NodeReport {
  static constexpr MessageType kType = MessageType::kNodeReport;
  NodeSummary summary;
  std::vector<PassRecord> passes;
  std::vector<SourceStatus> source_statuses;
  std::uint64_t repair_bytes = 0;         // Of an orbital node, since its boot.
  std::vector<PassRecord> missed_passes;  // An older gateway takes each of `passes` for a contact.

  OBT_FIELDS(summary, passes, source_statuses, repair_bytes, missed_passes)
};

// Refusals, for the owner of their orbital node: from that node, or from the gateway that took a ground
// request.
struct StatusList {
  static constexpr MessageType kType = MessageType::kStatusList;
  std::vector<TransferStatus> statuses;

  OBT_FIELDS(statuses)
};

}  // namespace obt
