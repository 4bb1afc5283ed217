// What a manifest says about a file and the payload that carries it.
#pragma once

#include "base/security/key_ring.h"
#include "format/manifest/base_file.h"
#include "format/manifest/fragment.h"
#include "format/manifest/group_member.h"

namespace obt {

enum class Compression { kNone, kZstd, kBlocks, kMaximum = kBlocks };

// The set of block methods that a payload may use, or that a node decodes. Release 0.4.0 has version 0.
using PayloadVersion = std::uint32_t;
inline constexpr PayloadVersion kUnwrappingPayloadVersion = 1;
inline constexpr PayloadVersion kLatestPayloadVersion = kUnwrappingPayloadVersion;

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
  std::vector<HashState> slice_states;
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
  NodeId wrapping_node = kNoNode;       // Of a reply: the gateway whose pair key wraps the secret.
  std::vector<HashState> slice_states;  // Of a push: Content::slice_states, encrypted.
  Bytes member_checksums;               // Likewise.
  Bytes unknown_fields;

  bool operator==(const PayloadEncryption&) const = default;
  OBT_FIELDS(key_id, sender_key, wrapped_secret, wrapping_node, slice_states, member_checksums)
};

// Identifies the bytes that a pull's custodians hold. `encryption` may be null.
Sha256Digest identify_payload(const Content& content, const PayloadEncryption* encryption);
PayloadTag compute_payload_tag(const Content& content, const PayloadEncryption* encryption = nullptr);

}  // namespace obt
