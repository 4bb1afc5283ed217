// The control messages of pulls, fork resolution and fleet operation. docs/custody.md describes their use.
#pragma once

#include "status/messages.h"

namespace obt {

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

inline DigestPrefix get_digest_prefix(const Sha256Digest& digest) {
  return {digest[0], digest[1], digest[2], digest[3]};
}

}  // namespace obt
