#include "base/security/link_guard.h"

#include <algorithm>

namespace obt {
namespace {

// What a member's `[[links]]` tables set for one peer.
struct LinkSettings {
  std::string peer_address;
  std::string member_address;
  std::optional<LinkProtocol> protocol;
  std::optional<NodeId> relay_engine_id;

  bool is_plain() const { return protocol == LinkProtocol::kPlainLtp; }
};

LinkSettings get_link_settings(const FleetMember& member, NodeId peer) {
  LinkSettings settings;
  for (const MemberLink& link : member.details.links) {
    if (link.from != peer && link.to != peer) continue;
    (link.to == peer ? settings.peer_address : settings.member_address) = link.address;
    if (link.protocol) settings.protocol = link.protocol;
    if (link.to == peer) settings.relay_engine_id = link.relay_engine_id;
  }
  return settings;
}

// An orbital node gets the document from a station, and a station from a gateway.
bool is_document_source(const MemberIdentity& peer, Role role) {
  return !peer.is_removed && peer.role == (role == Role::kOrbital ? Role::kStation : Role::kArchive);
}

// Whether the link to `peer` works only after the member has applied the change from `previous`.
bool interrupts_link(const FleetMember& previous, const FleetMember& member, NodeId peer,
                     const KeyReport& report) {
  const LinkSettings old_link = get_link_settings(previous, peer);
  const LinkSettings link = get_link_settings(member, peer);
  const bool changes_link = old_link.peer_address != link.peer_address || old_link.protocol != link.protocol;
  if (member.identity.role != Role::kOrbital) return changes_link;  // Behind a NAT, it gets no introduction.
  // A node takes these two only when it starts, and `listen` only from its cluster file.
  if (old_link.is_plain() != link.is_plain() || old_link.relay_engine_id != link.relay_engine_id) return true;
  if (previous.identity.listen != member.identity.listen && link.member_address.empty() &&
      (member.identity.space_address.empty() || member.identity.space_address == member.identity.listen))
    return true;
  // Stations put the plan into their beacons only for a node that transmits when planned.
  const bool loses_plan = previous.identity.transmit == TransmitPolicy::kPlanned &&
                          member.identity.transmit != TransmitPolicy::kPlanned;
  return report.may_run_old_release && (changes_link || loses_plan);
}

bool is_applied(std::uint64_t version, const KeyReport& report) {
  return version == 0 || (version <= report.fleet_version.value_or(0) && !report.needs_restart);
}

bool has_usable_link(const FleetDocument& document, const FleetMember& member, const KeyReport& report) {
  return std::ranges::any_of(document.members, [&](const auto& entry) {
    const auto& [id, peer] = entry;
    if (!is_document_source(peer->identity, member.identity.role)) return false;
    const auto change = member.details.link_versions.find(id);
    if (change != member.details.link_versions.end() && !is_applied(change->second, report)) return false;
    return member.identity.role == Role::kOrbital || !get_link_settings(member, id).peer_address.empty() ||
           peer->details.address_version <= report.fleet_version.value_or(0);
  });
}

std::string describe_remedy(const FleetMember& previous, const FleetMember& member, const KeyReport& report) {
  const std::string& name = member.identity.name;
  if (previous.identity.listen != member.identity.listen) {
    return fmt::format(
        "It takes `listen` only from its own cluster file: set its space_address to {} until it "
        "has restarted with the new file",
        previous.identity.listen);
  }
  if (report.needs_restart) return fmt::format("Restart {} first, so that it uses its last changes", name);
  return fmt::format(
      "Leave one of its links unchanged until {} has the other changes and, for plain-ltp, has restarted{}",
      name,
      report.may_run_old_release
          ? ". If it runs 0.5.0, upgrade it before you change a link's address or `transmit`"
          : "");
}

}  // namespace

void record_link_changes(const FleetDocument& previous, const KeyReport& report, std::uint64_t version,
                         FleetMember& member) {
  const FleetMember& old_member = *previous.find_member(member.identity.id);
  if (member.identity.role == Role::kArchive ||
      (encode_tagged(old_member.identity) == encode_tagged(member.identity) &&
       encode_tagged(old_member.details.links) == encode_tagged(member.details.links)))
    return;
  std::set<NodeId> peers;
  for (const auto& [id, peer] : previous.members) {
    if (is_document_source(peer->identity, member.identity.role)) peers.insert(id);
  }
  for (const MemberLink& link : member.details.links)
    peers.insert(link.to == member.identity.id ? link.from : link.to);
  std::erase_if(member.details.link_versions,
                [&](const auto& entry) { return is_applied(entry.second, report); });
  for (const NodeId peer : peers) {
    if (interrupts_link(old_member, member, peer, report)) member.details.link_versions[peer] = version;
  }
}

void check_link_survives(const FleetDocument& previous, const FleetDocument& document, NodeId node,
                         const KeyReport& report) {
  const FleetMember* old_member = previous.find_member(node);
  const FleetMember& member = *document.find_member(node);
  const Role role = member.identity.role;
  if (old_member == nullptr || old_member->identity.is_removed || role == Role::kArchive ||
      (role == Role::kStation && !report.is_silent) || has_usable_link(document, member, report) ||
      !has_usable_link(previous, *old_member, report))
    return;
  if (role == Role::kStation) {
    throw Error(ErrorCode::kInvalidArgument,
                "{0} is silent or out of service, and would know the address of no archive node, so nothing "
                "was applied. If it "
                "is behind a NAT, start it and apply with --node {0} first; otherwise add --force",
                member.identity.name);
  }
  // The fleet's next station introduces itself, unless it uses plain-ltp.
  const auto is_station = [&](const auto& entry) { return is_document_source(entry.second->identity, role); };
  const auto is_plain = [](const MemberLink& link) { return link.protocol == LinkProtocol::kPlainLtp; };
  if (std::ranges::none_of(document.members, is_station) &&
      std::ranges::none_of(old_member->details.links, is_plain))
    return;
  throw Error(
      ErrorCode::kInvalidArgument,
      "the change would interrupt every link of {0}, so nothing was applied. {1}. If you can reach {0} "
      "without a link, add --force",
      member.identity.name, describe_remedy(*old_member, member, report));
}

}  // namespace obt
