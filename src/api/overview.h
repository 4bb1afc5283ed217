// A node's view of the fleet, from which its status, its health, the dashboard and the metrics are derived.
#pragma once

#include "api/problem_list.h"
#include "archive/status/transfer_digest.h"
#include "roles/node/engine.h"

namespace obt {

inline constexpr ProblemKind kBlockedStream{"blocked_stream", Severity::kCritical};
inline constexpr ProblemKind kDeadlineAtRisk{"deadline_at_risk"};

struct FleetView {
  NodeSnapshot snapshot;
  std::map<NodeId, Role> roles;  // Of the nodes in the cluster file.
  NodeNameLookup get_node_name;

  NodeId get_self() const { return snapshot.nodes.front().node; }
  Role get_own_role() const { return roles.at(get_self()); }
  bool is_unreachable(NodeId node) const;
  NodeId find_reachable_gateway() const;  // The first, so that nodes agree. Without one, the first of all.
  std::string format_abandon_command(const TransferId& id) const;
};

struct Overview : FleetView {
  CatalogCounts counts;
  Duration plan_remaining{};  // Until the last planned contact ends.
  std::uint64_t single_copy_bytes = 0;
  Duration oldest_single_copy_age{};
  ProblemList problems;
  std::string warning;  // Why it omits the transfers of some nodes.
};

std::map<NodeId, Role> list_roles(const ClusterConfig& cluster);
std::optional<WallTime> predict_full_time(const NodeSummary& node);  // nullopt unless it is within a year.
Overview build_overview(FleetView fleet, const TransferDigest& transfers);

}  // namespace obt
