#include "archive/status/link_reason.h"

namespace obt {
namespace {

// With peer == kNoNode, any node of peer_role.
std::optional<Reason> explain_mismatch(const NodeContext& context, Role peer_role, NodeId peer) {
  for (const auto& [node, mismatch] : context.link_obstacles.get_mismatches()) {
    if (node == peer || (peer == kNoNode && context.has_role(node, peer_role)))
      return Reason{ReasonCode::kPeerIncompatible,
                    describe_mismatch(context.cluster, context.self, node, mismatch).message};
  }
  return std::nullopt;
}

NodeId find_next_station(const NodeContext& context) {
  const std::vector<Contact> contacts =
      context.plan->list_upcoming_contacts(context.self, context.get_wall_time(), 1);
  return contacts.empty() ? kNoNode : contacts.front().station;
}

}  // namespace

std::optional<Reason> explain_missing_contact(const NodeContext& context, NodeId orbital_node,
                                              ReasonCode waiting_code) {
  if (waiting_code == ReasonCode::kArchiveUnreachable)
    return explain_mismatch(context, Role::kArchive, kNoNode);
  if (waiting_code != ReasonCode::kWaitingForContact && waiting_code != ReasonCode::kPlanExhausted)
    return std::nullopt;
  if (context.link_obstacles.is_inhibited()) {
    return Reason{
        ReasonCode::kTransmitterInhibited,
        fmt::format("waiting for `obt inhibit --cancel --node {}`", context.get_name(context.self))};
  }
  if (context.link_obstacles.get_mismatches().empty()) return std::nullopt;
  return context.self == orbital_node ? explain_mismatch(context, Role::kStation, find_next_station(context))
                                      : explain_mismatch(context, Role::kOrbital, orbital_node);
}

Reason explain_impaired_gateway(const std::string& gateway_name) {
  return {ReasonCode::kStoreUnavailable,
          fmt::format("waiting for {0}, which cannot publish; for the cause, run: obt status --node {0}",
                      gateway_name)};
}

}  // namespace obt
