// The signed description of a transfer.
#pragma once

#include "base/security/key_ring.h"
#include "format/manifest/chain.h"
#include "format/manifest/content.h"
#include "format/manifest/ticket.h"
#include "format/manifest/transfer_state.h"

namespace obt {

// The path below SEQUENCE/ at which `name` is published. A pull of a data set's shard has the length of the
// data set's prefix in prefix_bytes. Any other transfer has 0, and is published under its last component.
inline std::string remove_object_prefix(const std::string& name, std::uint32_t prefix_bytes) {
  return name.substr(prefix_bytes > 0 && prefix_bytes < name.size() ? prefix_bytes : name.rfind('/') + 1);
}

// The position of a push in its stream. A push of format version 1 has only `predecessor`.
struct PushOrder {
  std::optional<TransferId> predecessor;
  ChainPosition position;
  ChainPosition start_position;  // The stream's last position on the disk when the chain started.
  Lineage lineage;  // It ends with the header of position.chain. Empty once that is known to be linked.
  bool abandons_predecessors = false;
  bool is_first_since_boot = false;  // Unused, but signatures of version 1 cover it.

  bool operator==(const PushOrder&) const = default;
};

// What a pull requests besides its object.
struct PullRequest {
  std::optional<BaseFile> offered_base;  // The reply may be a delta against this file.
  std::string offered_base_origin;       // HeldBase::origin of offered_base.
  // The pull waits while it, its predecessors and its stream's files in the inbox exceed this. 0: never.
  std::uint64_t prefetch_bytes = 0;
  // Of a standby's pull: the inbox keeps this many of its stream's files that have such a count. 0: all.
  std::uint32_t kept_file_count = 0;
  bool accepts_encoded_restore = false;  // Unused. Signatures of release 0.4.0 cover it.
  // Of the token that requests a group's rank. They must cover the stream to which the archive resolves it.
  std::vector<std::string> source_prefixes;

  bool operator==(const PullRequest&) const = default;
};

// The state that a manifest's signer announces for the transfer, and how the transfer has ended.
struct TransferOutcome {
  TransferState state = TransferState::kQueued;
  std::uint64_t sequence = 0;
  std::string abandoned_by;      // The name of an API token. Empty if unknown.
  bool is_superseded = false;    // It was abandoned by a later push with keep_latest.
  bool is_unknown_push = false;  // Of a restore's reply: no push has had that path, or may get it.
  // The remaining fields are for a pull's request with a final state, as in its node's status.
  std::optional<WallTime> final_time;  // Only with a deadline, which saves downlink capacity.
  std::string refusal_code;
  std::string refusal_text;
  std::map<NodeId, std::uint64_t> neighbor_bytes;  // Of a visible pull, as in CustodyEntry.

  bool operator==(const TransferOutcome&) const = default;
};

// A push has one manifest, signed by its orbital node. A pull has two: the request, which has no content and
// travels to the archive, and the archive's reply, which has the content and travels with the payload.
//
// The encoding is flat: OBT_FIELDS lists the fields of `order`, `pull` and `outcome` among the others, and a
// new field of any of them goes at its end.
struct Manifest {
  TransferId id;
  NodeId orbital_node = kNoNode;
  Direction direction = Direction::kPush;
  std::string stream;
  std::string name;  // Push: one path component. Pull: the object name.
  std::optional<Content> content;
  std::optional<PayloadEncryption> encryption;  // Of the payload that `content` describes.
  std::optional<WallTime> deadline;
  InfeasiblePolicy if_infeasible = InfeasiblePolicy::kQueue;
  std::int32_t priority = 0;           // Higher goes first.
  std::uint64_t priority_version = 0;  // Of the last priority command that its node has applied.
  std::uint32_t prefix_bytes = 0;      // See remove_object_prefix().
  std::string submitted_by;            // The name of an API token. Empty for the node's own.

  // The signer issues a higher revision to change `priority` or to announce a final `outcome`.
  std::uint64_t revision = 1;
  NodeId signer = kNoNode;
  Signature signature{};
  std::uint32_t signature_version = 1;  // 1 covers only the version 1 fields. sign_manifest() writes 2.

  PushOrder order;
  PullRequest pull;
  std::optional<Ticket> ticket;  // The position of a pull in its stream.
  TransferOutcome outcome;
  Bytes unknown_fields;

  const std::string& get_resolved_name() const {
    return content && !content->get_origin().empty() ? content->get_origin() : name;
  }
  std::string get_file_name() const { return remove_object_prefix(name, prefix_bytes); }
  PayloadDescriptor get_descriptor() const;  // Requires `content`.
  bool operator==(const Manifest&) const = default;
  OBT_FIELDS(id, orbital_node, direction, stream, order.predecessor, order.is_first_since_boot, name, content,
             deadline, if_infeasible, priority, revision, outcome.state, outcome.sequence, signer, signature,
             signature_version, ticket, order.position, order.start_position, order.lineage,
             order.abandons_predecessors, pull.offered_base, prefix_bytes, outcome.is_unknown_push,
             submitted_by, outcome.abandoned_by, outcome.is_superseded, pull.accepts_encoded_restore,
             pull.offered_base_origin, priority_version, outcome.final_time, outcome.refusal_code,
             outcome.refusal_text, pull.prefetch_bytes, outcome.neighbor_bytes, pull.kept_file_count,
             encryption, pull.source_prefixes)
  OBT_VERSION_1_FIELDS(id, orbital_node, direction, stream, order.predecessor, order.is_first_since_boot,
                       name, content, deadline, if_infeasible, priority, revision, outcome.state,
                       outcome.sequence, signer, signature)
};

// These throw kInvalidArgument, with the value and the rule that it breaks.
void validate_stream_name(std::string_view stream);
void validate_file_name(std::string_view name);
void validate_object_name(std::string_view object);  // File names joined by '/'.
void validate_manifest(const Manifest& manifest);    // Names, sizes and segment size; not the signature.

void sign_manifest(Manifest& manifest, NodeId signer, const KeyRing& keys);
enum class RetiredKeys { kRejected, kAccepted };
bool verify_manifest_signature(const Manifest& manifest, const KeyRing& keys,
                               RetiredKeys retired_keys = RetiredKeys::kRejected);

}  // namespace obt
