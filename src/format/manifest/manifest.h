// The signed description of a transfer.
#pragma once

#include "base/security/key_ring.h"
#include "format/manifest/base_file.h"
#include "format/manifest/chain.h"
#include "format/manifest/fragment.h"
#include "format/manifest/group_member.h"
#include "format/manifest/ticket.h"

namespace obt {

enum class TransferState {
  kQueued,
  kActive,
  kFailed,
  kVisible,
  kRefused,
  kAbandoned,
  kRecovered,
  kMaximum = kRecovered
};
enum class InfeasiblePolicy { kQueue, kRefuse, kMaximum = kRefuse };
enum class Compression { kNone, kZstd, kBlocks, kMaximum = kBlocks };

// The set of block methods that a payload may use, or that a node decodes. Release 0.4.0 has version 0.
using PayloadVersion = std::uint32_t;
inline constexpr PayloadVersion kUnwrappingPayloadVersion = 1;
inline constexpr PayloadVersion kLatestPayloadVersion = kUnwrappingPayloadVersion;

inline constexpr std::array<std::string_view, 2> kDirectionNames = {"push", "pull"};
inline constexpr std::array<std::string_view, 7> kTransferStateNames = {
    "queued", "active", "failed", "visible", "refused", "abandoned", "recovered"};
inline constexpr std::array<std::string_view, 2> kInfeasiblePolicyNames = {"queue", "refuse"};

constexpr bool is_final(TransferState state) { return state >= TransferState::kVisible; }
std::string_view to_string(TransferState state);
std::string_view to_string(Direction direction);

struct PayloadCoding {
  Compression compression = Compression::kNone;
  std::uint64_t verbatim_bytes = 0;
  PayloadVersion payload_version = 0;

  bool operator==(const PayloadCoding&) const = default;
  OBT_FIELDS(compression, verbatim_bytes, payload_version)
};

// Another payload of a content's file. The members are those of Content.
struct PayloadVariant {
  std::uint64_t payload_bytes = 0;
  Sha256Digest payload_sha256{};
  std::optional<BaseFile> base;
  std::string base_origin;
  std::optional<PayloadCoding> coding;  // Absent: the content's. A node of payload version 0 gets no other.
  Bytes unknown_fields;

  bool operator==(const PayloadVariant&) const = default;
  OBT_FIELDS(payload_bytes, payload_sha256, base, base_origin, coding)
};

// The file, and the payload that carries it. They differ only under compression.
struct Content {
  std::uint64_t size_bytes = 0;
  Sha256Digest sha256{};
  bool is_directory = false;  // The file is a tar archive of a directory.
  Compression compression = Compression::kNone;
  std::uint64_t payload_bytes = 0;
  Sha256Digest payload_sha256{};
  std::uint32_t segment_bytes = kMaximumSegmentBytes;
  std::string origin;  // Of a restore whose payload is the visible push itself: that file's key in the store.
  // The remaining fields are for kBlocks.
  std::uint64_t verbatim_bytes = 0;  // The payload starts with this much of the file.
  std::optional<BaseFile> base;
  bool can_be_base = false;                // The archive pins such a push before it becomes visible.
  std::uint64_t oldest_base_sequence = 0;  // No later push of the stream has an older base.
  // `origin` for a restore whose payload is stored like a shard's. Release 23e9e9e serves it as a shard.
  std::string encoded_origin;
  std::string base_origin;  // HeldBase::origin, unless `base` is a file of the delta's own stream.
  // Of a pull: the payloads that the orbital node may request instead.
  std::vector<PayloadVariant> alternatives;
  // Of a push: the states of the file's SHA-256 between its slices. They are only a hint; see file_slices.h.
  std::vector<ChainState> slice_states;
  PayloadVersion payload_version = 0;
  // Of a shard as it was put: recompression may gain even if the put has found it incompressible.
  bool may_be_unwrapped = false;
  std::optional<GroupMember> group_member;  // Of a push, and of a pull of a path below groups/.
  Bytes member_checksums;                   // Of a pushed directory. See member_checksums.h.
  Bytes unknown_fields;

  const std::string& get_origin() const { return origin.empty() ? encoded_origin : origin; }
  bool operator==(const Content&) const = default;
  OBT_FIELDS(size_bytes, sha256, is_directory, compression, payload_bytes, payload_sha256, segment_bytes,
             verbatim_bytes, base, can_be_base, oldest_base_sequence, origin, encoded_origin, base_origin,
             alternatives, slice_states, payload_version, may_be_unwrapped, group_member, member_checksums)
  OBT_VERSION_1_FIELDS(size_bytes, sha256, is_directory, compression, payload_bytes, payload_sha256,
                       segment_bytes)
};

// Says that a payload travels encrypted, and lets its destination obtain the secret: see payload_secrets.h.
// It is no part of Content, which an orbital node of release 0.4.0 copies into its request with all fields.
struct PayloadEncryption {
  KeyId key_id{};          // Of the archive's payload key.
  PublicKey sender_key{};  // Of a push: the ephemeral key of its source.
  // Of a reply, or of a push that was first sealed for another payload key.
  Bytes wrapped_secret;
  NodeId wrapping_node = kNoNode;        // Of a reply: the gateway whose pair key wraps the secret.
  std::vector<ChainState> slice_states;  // Of a push: Content::slice_states, encrypted.
  Bytes member_checksums;                // Likewise.
  Bytes unknown_fields;

  bool operator==(const PayloadEncryption&) const = default;
  OBT_FIELDS(key_id, sender_key, wrapped_secret, wrapping_node, slice_states, member_checksums)
};

// Identifies the bytes that a pull's custodians hold. `encryption` may be null.
Sha256Digest identify_payload(const Content& content, const PayloadEncryption* encryption);
PayloadTag compute_payload_tag(const Content& content, const PayloadEncryption* encryption = nullptr);

// The path below SEQUENCE/ at which `name` is published. A pull of a data set's shard has the length of the
// data set's prefix in prefix_bytes. Any other transfer has 0, and is published under its last component.
inline std::string remove_object_prefix(const std::string& name, std::uint32_t prefix_bytes) {
  return name.substr(prefix_bytes > 0 && prefix_bytes < name.size() ? prefix_bytes : name.rfind('/') + 1);
}

// A push has one manifest, signed by its orbital node. A pull has two: the request, which has no content and
// travels to the archive, and the archive's reply, which has the content and travels with the payload.
struct Manifest {
  TransferId id;
  NodeId orbital_node = kNoNode;
  Direction direction = Direction::kPush;
  std::string stream;
  std::optional<TransferId> predecessor;
  bool is_first_since_boot = false;  // Unused, but signatures of version 1 cover it.
  std::string name;                  // Push: one path component. Pull: the object name.
  std::optional<Content> content;
  std::optional<WallTime> deadline;
  InfeasiblePolicy if_infeasible = InfeasiblePolicy::kQueue;
  std::int32_t priority = 0;  // Higher goes first.
  // The signer issues a higher revision to change `priority` or to announce a final `state` and `sequence`.
  std::uint64_t revision = 1;
  TransferState state = TransferState::kQueued;
  std::uint64_t sequence = 0;
  NodeId signer = kNoNode;
  Signature signature{};
  std::uint32_t signature_version = 1;  // 1 covers only the version 1 fields. sign_manifest() writes 2.
  std::optional<Ticket> ticket;         // Pulls only.
  // Pushes only. One of format version 1 has no position.
  ChainPosition position;
  ChainPosition base;  // The stream's last position on the disk when the chain started.
  Lineage lineage;     // It ends with the header of position.chain. Empty once that is known to be linked.
  bool abandons_predecessors = false;
  std::optional<BaseFile> offered_base;  // Of a pull's request: the reply may be a delta against this file.
  std::uint32_t prefix_bytes = 0;        // See remove_object_prefix().
  bool is_unknown_push = false;          // Of a restore's reply: no push has had that path, or may get it.
  std::string submitted_by;              // The name of an API token. Empty for the node's own.
  std::string abandoned_by;              // The name of an API token. Empty if unknown.
  bool is_superseded = false;            // It was abandoned by a later push with keep_latest.
  bool accepts_encoded_restore = false;  // Unused. Signatures of release 0.4.0 cover it.
  std::string offered_base_origin;       // HeldBase::origin of offered_base.
  std::uint64_t priority_version = 0;    // Of the last priority command that its node has applied.
  // Of a pull's request with a final state, as in its node's status.
  std::optional<WallTime> final_time;  // Only with a deadline, which saves downlink capacity.
  std::string refusal_code;
  std::string refusal_text;
  // Of a pull: it waits while it, its predecessors and its stream's files in the inbox exceed this. 0: never.
  std::uint64_t prefetch_bytes = 0;
  std::map<NodeId, std::uint64_t> neighbor_bytes;  // Of a visible pull's request, as in CustodyEntry.
  // Of a standby's pull: the inbox keeps this many of its stream's files that have such a count. 0: all.
  std::uint32_t kept_file_count = 0;
  std::optional<PayloadEncryption> encryption;  // Of the payload that `content` describes.
  Bytes unknown_fields;

  const std::string& get_resolved_name() const {
    return content && !content->get_origin().empty() ? content->get_origin() : name;
  }
  std::string get_file_name() const { return remove_object_prefix(name, prefix_bytes); }
  PayloadDescriptor get_descriptor() const;  // Requires `content`.
  bool operator==(const Manifest&) const = default;
  OBT_FIELDS(id, orbital_node, direction, stream, predecessor, is_first_since_boot, name, content, deadline,
             if_infeasible, priority, revision, state, sequence, signer, signature, signature_version, ticket,
             position, base, lineage, abandons_predecessors, offered_base, prefix_bytes, is_unknown_push,
             submitted_by, abandoned_by, is_superseded, accepts_encoded_restore, offered_base_origin,
             priority_version, final_time, refusal_code, refusal_text, prefetch_bytes, neighbor_bytes,
             kept_file_count, encryption)
  OBT_VERSION_1_FIELDS(id, orbital_node, direction, stream, predecessor, is_first_since_boot, name, content,
                       deadline, if_infeasible, priority, revision, state, sequence, signer, signature)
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
