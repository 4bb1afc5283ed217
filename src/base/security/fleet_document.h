// The fleet's members and public keys, signed with the fleet key of the administration machine.
// docs/security.md describes its use, and journal/fleet-document.md the alternatives.
#pragma once

#include <map>

#include "base/config/cluster_config.h"
#include "base/security/node_key_ring.h"
#include "base/wire/tagged_encoding.h"

namespace obt {

inline constexpr std::size_t kMaximumFleetDocumentBytes = 64 * kMebibyte;
inline constexpr std::size_t kMaximumMemberBytes = 96 * kKibibyte;  // A member must fit one control message.

// The low bits of a version are random, so two copies of a key directory sign different versions.
inline constexpr int kFleetVersionTagBits = 16;
inline std::uint64_t get_fleet_version_number(std::uint64_t version) {
  return version >> kFleetVersionTagBits;
}

using FleetDigest = std::array<std::uint8_t, 32>;

// What a peer needs to open a link to the member.
struct MemberIdentity {
  NodeId id = kNoNode;
  std::uint64_t version = 0;  // Of the document in which the member last changed.
  std::string name;
  Role role = Role::kOrbital;
  bool is_removed = false;
  std::vector<PublicKey> keys;  // The active key first.
  std::string listen;
  std::string api;
  std::string space_address;
  std::string ground_address;
  TransmitPolicy transmit = TransmitPolicy::kAlways;
  std::optional<BitRate> backhaul;
  std::uint32_t traffic_weight = 1;
  FleetDigest details_digest{};

  OBT_FIELDS(id, version, name, role, is_removed, keys, listen, api, space_address, ground_address, transmit,
             backhaul, traffic_weight, details_digest)
};

struct MemberLink : LinkConfig {
  OBT_FIELDS(from, to, address, protocol, relay_engine_id)
};

// The steps in which a member replaces its key by one that it generates itself.
enum class RotationState { kNone, kRequested, kStaged, kActivated, kMaximum = kActivated };

struct MemberDetails {
  std::vector<MemberLink> links;  // Those of an orbital node with the ground, and otherwise those from it.
  std::vector<PublicKey> retired_keys;
  PublicKey issued_key{};                // The active key of its directory on the administration machine.
  std::uint64_t revocation_version = 0;  // Of the last document that dropped one of its keys.
  RotationState rotation_state = RotationState::kNone;
  std::uint64_t rotation_version = 0;  // Of the document that requested the new key.
  PublicKey rotation_key{};            // The staged key, and after its activation the previous one.
  // A gateway's signatures of the fleet key, for nodes whose key directories predate that key.
  std::vector<Signature> endorsements;
  std::vector<KeyId>
      former_issued_key_ids;              // They may be stolen, and a backup of the key directory has them.
  std::vector<std::string> former_names;  // A plan file may still have them.
  std::uint64_t address_version = 0;  // Of the document that added it or changed its ground address, or 0.
  // By peer, the last document that changed their link in a way that the member cannot learn over that link.
  std::map<NodeId, std::uint64_t> link_versions;

  OBT_FIELDS(links, retired_keys, issued_key, revocation_version, rotation_state, rotation_version,
             rotation_key, endorsements, former_issued_key_ids, former_names, address_version, link_versions)
};

// Signed parts stay encoded, so that their signatures survive the fields of a later release.
struct SignedMember {
  Bytes identity;
  Bytes details;
  Signature certificate{};  // Of `identity`, so that one member can be verified without the document.

  std::size_t get_size_bytes() const { return identity.size() + details.size() + certificate.size(); }
  OBT_FIELDS(identity, details, certificate)
};

struct FleetMember {
  SignedMember encoded;
  MemberIdentity identity;
  MemberDetails details;
};

struct FleetHeader {
  std::uint64_t version = 0;
  PublicKey fleet_key{};
  FleetDigest ground_digest{};
  FleetDigest orbital_digest{};
  std::optional<PublicKey> payload_key;
  std::vector<KeyId> former_payload_key_ids;
  bool has_configured_weights = false;  // The traffic weights are the cluster file's, not those of --balance.

  OBT_FIELDS(version, fleet_key, ground_digest, orbital_digest, payload_key, former_payload_key_ids,
             has_configured_weights)
};

struct SignedFleetHeader {
  Bytes header;
  Signature signature{};

  OBT_FIELDS(header, signature)
};

// A whole document, or the members in which it differs from an earlier one.
struct FleetChanges {
  SignedFleetHeader header;
  std::vector<SignedMember> members;
  bool has_orbital_members = false;  // Otherwise it has the ground nodes and one orbital node.

  OBT_FIELDS(header, members, has_orbital_members)
};

// A removed member stays in it for ever.
struct FleetDocument {
  SignedFleetHeader signed_header;
  FleetHeader header;
  std::map<NodeId, std::shared_ptr<const FleetMember>> members;
  bool has_orbital_members = false;

  const FleetMember* find_member(NodeId id) const {
    const auto entry = members.find(id);
    return entry == members.end() ? nullptr : entry->second.get();
  }
};

using SharedFleetDocument = std::shared_ptr<const FleetDocument>;

inline bool is_same_document(const FleetDocument& first, const FleetDocument& second) {
  return first.signed_header.signature == second.signed_header.signature &&
         first.has_orbital_members == second.has_orbital_members;
}

// A member's new public key, signed with its current key.
struct KeyProposal {
  PublicKey key{};
  Signature signature{};

  OBT_FIELDS(key, signature)
};

// The member whose details have `link`.
inline NodeId get_link_owner(const ClusterConfig& cluster, const LinkConfig& link) {
  const bool is_uplink =
      cluster.get_node(link.from).role != Role::kOrbital && cluster.get_node(link.to).role == Role::kOrbital;
  return is_uplink ? link.to : link.from;
}

// These throw kMalformedData. They do not check whether the fleet key is the expected one.
FleetHeader verify_fleet_header(const SignedFleetHeader& header);
MemberIdentity verify_member_identity(const SignedMember& member, const PublicKey& fleet_key);
FleetMember verify_member(const SignedMember& member, const PublicKey& fleet_key);  // Also its details.
// Returns `base` with `changes`, if that is the document that the header signs.
FleetDocument apply_fleet_changes(const FleetDocument& base, const FleetChanges& changes);
FleetDocument decode_fleet_document(ByteView bytes);
Bytes encode_fleet_document(const FleetDocument& document);

// Both set the digests.
std::shared_ptr<const FleetMember> sign_member(MemberIdentity identity, MemberDetails details,
                                               const KeyPair& fleet_key);
void sign_fleet_document(FleetDocument& document, const KeyPair& fleet_key);

Signature endorse_fleet_key(const PublicKey& fleet_key, const KeyPair& gateway_key);
bool verify_endorsement(const PublicKey& fleet_key, const Signature& endorsement,
                        const std::vector<PublicKey>& gateway_keys);
KeyProposal sign_key_proposal(const FleetMember& member, const PublicKey& new_key,
                              const KeyPair& current_key);
bool verify_key_proposal(const FleetMember& member, const KeyProposal& proposal);

}  // namespace obt
