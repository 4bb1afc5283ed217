#include "base/security/fleet_document.h"

#include "base/security/keyed_hash.h"

namespace obt {
namespace {

constexpr std::string_view kFleetHeaderContext = "obt fleet header 1";
constexpr std::string_view kFleetMemberContext = "obt fleet member 1";
constexpr std::string_view kEndorsementContext = "obt fleet key 1";

Bytes prefix_context(std::string_view context, ByteView body) {
  Encoder encoder;
  encoder.write_raw(as_bytes(context));
  encoder.write_raw(body);
  return encoder.take_bytes();
}

Bytes format_proposal_message(const FleetMember& member, const PublicKey& key) {
  Encoder encoder;
  encoder.write(member.identity.id);
  encoder.write(member.details.rotation_version);
  encoder.write(key);
  return prefix_context("obt key proposal 1", encoder.take_bytes());
}

FleetDigest compute_fleet_digest(ByteView bytes) { return compute_keyed_hash<FleetDigest>({}, {bytes}); }

FleetDigest compute_section_digest(const FleetDocument& document, bool is_orbital) {
  Encoder encoder;
  for (const auto& [id, member] : document.members) {
    if ((member->identity.role == Role::kOrbital) != is_orbital) continue;
    encoder.write(member->encoded.identity);
    encoder.write(member->encoded.certificate);
  }
  return compute_fleet_digest(encoder.take_bytes());
}

std::shared_ptr<const FleetMember> decode_member(const SignedMember& encoded) {
  auto member =
      std::make_shared<FleetMember>(FleetMember{encoded, decode_tagged<MemberIdentity>(encoded.identity),
                                                decode_tagged<MemberDetails>(encoded.details)});
  if (member->identity.details_digest != compute_fleet_digest(encoded.details)) {
    throw Error(ErrorCode::kMalformedData, "the details of fleet member id={} do not match their digest",
                member->identity.id);
  }
  return member;
}

}  // namespace

FleetHeader verify_fleet_header(const SignedFleetHeader& signed_header) {
  const auto header = decode_tagged<FleetHeader>(signed_header.header);
  if (!is_signed_by_any({header.fleet_key}, prefix_context(kFleetHeaderContext, signed_header.header),
                        signed_header.signature))
    throw Error(ErrorCode::kMalformedData, "the fleet document has an invalid signature");
  return header;
}

MemberIdentity verify_member_identity(const SignedMember& member, const PublicKey& fleet_key) {
  if (!is_signed_by_any({fleet_key}, prefix_context(kFleetMemberContext, member.identity),
                        member.certificate))
    throw Error(ErrorCode::kMalformedData, "a fleet member has an invalid certificate");
  return decode_tagged<MemberIdentity>(member.identity);
}

FleetMember verify_member(const SignedMember& member, const PublicKey& fleet_key) {
  verify_member_identity(member, fleet_key);
  return *decode_member(member);
}

FleetDocument apply_fleet_changes(const FleetDocument& base, const FleetChanges& changes) {
  FleetDocument document{changes.header, verify_fleet_header(changes.header), base.members,
                         changes.has_orbital_members};
  for (const SignedMember& encoded : changes.members) {
    const std::shared_ptr<const FleetMember> member = decode_member(encoded);
    const MemberIdentity& identity = member->identity;
    if (identity.role == Role::kOrbital && !document.has_orbital_members) {  // No digest covers it.
      verify_member_identity(encoded, document.header.fleet_key);
      const FleetMember* known = document.find_member(identity.id);
      if (known != nullptr && known->identity.version > identity.version) continue;
    }
    document.members[identity.id] = member;
  }
  if (compute_section_digest(document, /*is_orbital=*/false) != document.header.ground_digest ||
      (document.has_orbital_members &&
       compute_section_digest(document, /*is_orbital=*/true) != document.header.orbital_digest)) {
    throw Error(ErrorCode::kMalformedData, "the members are not those that fleet version {} signs",
                get_fleet_version_number(document.header.version));
  }
  return document;
}

FleetDocument decode_fleet_document(ByteView bytes) {
  return apply_fleet_changes({}, decode_tagged<FleetChanges>(bytes));
}

Bytes encode_fleet_document(const FleetDocument& document) {
  FleetChanges changes{.header = document.signed_header, .has_orbital_members = document.has_orbital_members};
  for (const auto& [id, member] : document.members) changes.members.push_back(member->encoded);
  return encode_tagged(changes);
}

std::shared_ptr<const FleetMember> sign_member(MemberIdentity identity, MemberDetails details,
                                               const KeyPair& fleet_key) {
  SignedMember encoded{.details = encode_tagged(details)};
  identity.details_digest = compute_fleet_digest(encoded.details);
  encoded.identity = encode_tagged(identity);
  encoded.certificate = fleet_key.sign_message(prefix_context(kFleetMemberContext, encoded.identity));
  if (encoded.get_size_bytes() > kMaximumMemberBytes) {
    throw Error(ErrorCode::kInvalidArgument, "node {} with its {} [[links]] takes {} bytes, above {}",
                identity.name, details.links.size(), encoded.get_size_bytes(), kMaximumMemberBytes);
  }
  return std::make_shared<FleetMember>(
      FleetMember{std::move(encoded), std::move(identity), std::move(details)});
}

void sign_fleet_document(FleetDocument& document, const KeyPair& fleet_key) {
  document.has_orbital_members = true;
  document.header.fleet_key = fleet_key.get_public_key();
  document.header.ground_digest = compute_section_digest(document, /*is_orbital=*/false);
  document.header.orbital_digest = compute_section_digest(document, /*is_orbital=*/true);
  document.signed_header.header = encode_tagged(document.header);
  document.signed_header.signature =
      fleet_key.sign_message(prefix_context(kFleetHeaderContext, document.signed_header.header));
}

Signature endorse_fleet_key(const PublicKey& fleet_key, const KeyPair& gateway_key) {
  return gateway_key.sign_message(prefix_context(kEndorsementContext, fleet_key));
}

bool verify_endorsement(const PublicKey& fleet_key, const Signature& endorsement,
                        const std::vector<PublicKey>& gateway_keys) {
  return is_signed_by_any(gateway_keys, prefix_context(kEndorsementContext, fleet_key), endorsement);
}

KeyProposal sign_key_proposal(const FleetMember& member, const PublicKey& new_key,
                              const KeyPair& current_key) {
  return {new_key, current_key.sign_message(format_proposal_message(member, new_key))};
}

bool verify_key_proposal(const FleetMember& member, const KeyProposal& proposal) {
  return is_signed_by_any(member.identity.keys, format_proposal_message(member, proposal.key),
                          proposal.signature);
}

}  // namespace obt
