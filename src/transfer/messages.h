// The control messages of pulls, fork resolution and fleet operation. docs/custody.md describes their use.
#pragma once

#include "messaging/messages.h"
#include "status/fleet_records.h"
#include "status/transfer_status.h"

namespace obt {

inline constexpr std::size_t kMaximumItemsPerMessage = 256;
inline constexpr std::size_t kMaximumDemandItems =
    2 * kMaximumItemsPerMessage;  // For ranges, and for replies.
inline constexpr std::size_t kMaximumCommandsPerMessage = 64;

struct DemandItem {
  TransferId id;
  bool is_reply_demanded = false;
  IntervalSet ranges;  // Payload offsets. They may exceed a payload whose size the sender does not know.

  bool operator==(const DemandItem&) const = default;
  OBT_FIELDS(id, is_reply_demanded, ranges)
};

using DigestPrefix = std::array<std::uint8_t, 4>;

// What the recipient is to send of one node's pulls, in order. It replaces the sender's previous demand.
struct Demand {
  static constexpr MessageType kType = MessageType::kDemand;
  NodeId orbital_node = kNoNode;
  std::vector<DemandItem> items;
  // The ranges of an item that still awaits its reply are void if its content turns out to be among these.
  std::vector<DigestPrefix> held_digests;

  bool operator==(const Demand&) const = default;
  OBT_FIELDS(orbital_node, items, held_digests)
};

// What an orbital node will probably demand, in order.
struct PrefetchList {
  static constexpr MessageType kType = MessageType::kPrefetchList;
  NodeId orbital_node = kNoNode;
  std::vector<DemandItem> items;

  OBT_FIELDS(orbital_node, items)
};

// Asks for a ManifestList with the oldest pending pushes and pulls of a stream.
struct ManifestQuery {
  static constexpr MessageType kType = MessageType::kManifestQuery;
  std::uint64_t nonce = 0;
  NodeId orbital_node = kNoNode;
  std::string stream;

  OBT_FIELDS(nonce, orbital_node, stream)
};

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
  bool is_submitted_since_boot = false;  // So it is newer than every transfer that the node has lost.

  OBT_FIELDS(id, state, reason, custody_bytes, single_copy_bytes, custodians, eta, deadline_status,
             lost_ranges, blocking_predecessor, is_submitted_since_boot)
};

// From an orbital node or a station to a gateway. A gateway passes an orbital node's summary to the others.
struct NodeReport {
  static constexpr MessageType kType = MessageType::kNodeReport;
  NodeSummary summary;
  std::vector<PassRecord> passes;
  std::vector<SourceStatus> source_statuses;

  OBT_FIELDS(summary, passes, source_statuses)
};

// From an orbital node to its gateway. If its disk was wiped or rolled back, it has forgotten the contacts
// between these two times, which are on its own clock.
struct BootReport {
  static constexpr MessageType kType = MessageType::kBootReport;
  WallTime last_contact_time;  // When the last contact that the disk recorded before the boot ended.
  WallTime boot_time;
  std::uint64_t repair_bytes = 0;  // Since the boot.

  OBT_FIELDS(last_contact_time, boot_time, repair_bytes)
};

// Asks a gateway for a PullAuditReply once the sender knows every pending pull of its stream.
struct PullAuditRequest {
  static constexpr MessageType kType = MessageType::kPullAuditRequest;
  std::uint64_t nonce = 0;
  std::string stream;
  std::optional<TransferId> first_new_id;  // The sending process accepted this pull and its successors.

  OBT_FIELDS(nonce, stream, first_new_id)
};

struct PullAuditReply {
  static constexpr MessageType kType = MessageType::kPullAuditReply;
  std::uint64_t nonce = 0;
  std::string stream;
  bool is_complete = false;  // Every ground node has answered.

  OBT_FIELDS(nonce, stream, is_complete)
};

// An operator's requests for one transfer. An orbital node adopts a pull that it does not know.
struct TransferCommand {
  Manifest manifest;
  bool is_abandonment_requested = false;
  std::optional<std::int32_t> requested_priority;
  std::string failure;  // Why the push has failed, or why the lost pull cannot be put in order; or empty.

  OBT_FIELDS(manifest, is_abandonment_requested, requested_priority, failure)
};

// From gateways only.
struct CommandList {
  static constexpr MessageType kType = MessageType::kCommandList;
  std::vector<TransferCommand> commands;

  OBT_FIELDS(commands)
};

// Between gateways: transfers of the sender's orbital nodes. From an orbital node: its refusals.
struct StatusList {
  static constexpr MessageType kType = MessageType::kStatusList;
  std::vector<TransferStatus> statuses;

  OBT_FIELDS(statuses)
};

inline DigestPrefix get_digest_prefix(const Sha256Digest& digest) {
  return {digest[0], digest[1], digest[2], digest[3]};
}

}  // namespace obt
