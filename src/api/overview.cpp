#include "api/overview.h"

#include <ranges>

#include "archive/status/pass_problems.h"
#include "archive/status/reachability_monitor.h"
#include "archive/status/storage_monitor.h"
#include "base/config/removed_node.h"
#include "format/manifest/restore_path.h"

namespace obt {
namespace {

constexpr ProblemKind kTransferRefused{"transfer_refused"};
constexpr ProblemKind kDataWithOneCopy{"data_with_one_copy"};
constexpr ProblemKind kPlanRunningOut{"plan_running_out"};
constexpr ProblemKind kClockSkew{"clock_skew"};

constexpr std::string_view kConnectFailedName = "tcp_connect_failed";

// While a gateway cannot use its store at all, it is no news that each kind of request fails.
constexpr std::string_view kStoreOutageKinds[] = {"store_unavailable", "store_empty", "store_foreign"};
constexpr std::string_view kStoreRequestKinds[] = {"store_request_failed", "catalog_incomplete",
                                                   "pull_log_unavailable", "shard_collection_blocked",
                                                   "publication_blocked"};

// Pairs of a symptom and its cause. For a node that has both, only the cause is listed.
constexpr std::pair<std::string_view, std::string_view> kSymptoms[] = {
    {kNodeUnreachable.name, kConnectFailedName},  // A station's own attempt has the error.
    {kMissedPass.name, kNodeUnreachable.name},         {kMissedPass.name, kClockSkew.name},
    {kMissedPass.name, kPeerIncompatibleProblem.name}, {kMissedPass.name, "transmitter_inhibited"},
    {kDegradedPass.name, kNodeUnreachable.name},       {kDegradedPass.name, kClockSkew.name},
    {kDegradedPass.name, "transmitter_inhibited"},
};

constexpr Duration kMaximumPlanWarningTime = 24h;
constexpr int kPlanDurationPerWarningTime =
    4;  // A daily plan must not warn from the moment that it is loaded.
constexpr Duration kSingleCopyWarningAge = 6h;
constexpr Duration kRefusalWarningAge = 6h;
constexpr Duration kToleratedClockOffset = 5s;
constexpr Duration kMaximumPredictionTime = 365 * 24h;

Problem create_transfer_problem(const TransferStatus& status, std::string_view text,
                                std::string remedy = "") {
  return {status.stream, status.orbital_node,
          fmt::format("{} {} in stream {} {}", to_string(status.direction), status.name, status.stream, text),
          std::move(remedy), to_string(status.id)};
}

std::string_view describe_failure_remedy(const TransferStatus& status) {
  if (status.reason.code == ReasonCode::kNodeDecommissioned) return "Start its node again, or";
  if (status.direction == Direction::kPush)
    return status.content ? "Push the same file again, or"
                          : "No other push can replace one without a manifest, so";
  return parse_restore_request(status.name) ? "Pull a file that `obt ls` lists, and"
                                            : "Put the same file again, or";
}

void find_transfer_problems(Overview& overview, const PendingDigest& digest) {
  std::vector<Problem> problems;
  problems.reserve(digest.blocking_transfers.size());
  for (const TransferStatus& status : digest.blocking_transfers) {
    problems.push_back(create_transfer_problem(status, "failed: " + status.reason.text,
                                               fmt::format("{} run: {}", describe_failure_remedy(status),
                                                           overview.format_abandon_command(status.id))));
  }
  overview.problems.add_problems(kBlockedStream, std::exchange(problems, {}), digest.blocked_stream_count);
  for (const TransferStatus& status : digest.at_risk_transfers) {
    problems.push_back(create_transfer_problem(
        status, status.deadline <= overview.snapshot.time ? "is late" : "cannot meet its deadline",
        has_unknown_duration(status.reason.code)
            ? fmt::format("It is {}. Resolve that, or run: {}", status.reason.text,
                          overview.format_abandon_command(status.id))
            : "Raise its priority, abandon transfers ahead of it, book more contacts, or run: " +
                  overview.format_abandon_command(status.id)));
  }
  overview.problems.add_problems(kDeadlineAtRisk, std::move(problems), digest.at_risk_count);
  overview.single_copy_bytes = digest.single_copy_bytes;
  for (const TransferStatus& status : digest.single_copy_transfers) {
    const Duration age = overview.snapshot.time - get_creation_time(status.id);
    overview.oldest_single_copy_age = std::max(overview.oldest_single_copy_age, age);
    if (age > kSingleCopyWarningAge)
      overview.problems.add_problem(kDataWithOneCopy,
                                    create_transfer_problem(status, "has bytes on one machine only"));
  }
}

void find_recent_refusals(Overview& overview, std::span<const TransferStatus> refusals) {
  for (const TransferStatus& status : refusals) {
    if (status.final_time < overview.snapshot.time - kRefusalWarningAge) continue;
    overview.problems.add_problem(kTransferRefused,
                                  create_transfer_problem(status, "was refused: " + status.reason.text));
  }
}

std::vector<ProblemGroup> select_reported_problems(const FleetView& fleet, const NodeSummary& node) {
  std::vector<ProblemGroup> groups = node.problems;
  if (std::ranges::find_first_of(groups, kStoreOutageKinds, {}, &ProblemGroup::kind) != groups.end())
    std::erase_if(groups, [](const ProblemGroup& group) {
      return std::ranges::count(kStoreRequestKinds, group.kind) > 0;
    });
  for (ProblemGroup& group : groups) {
    // What an unreachable node last said of other nodes may have changed since.
    if (fleet.is_unreachable(node.node))
      group.count -=
          std::erase_if(group.examples, [](const Problem& problem) { return problem.node != kNoNode; });
    if (group.kind != kConnectFailedName || node.node == fleet.get_self()) continue;
    // However many stations fail to connect to a gateway, that is one problem.
    std::erase_if(group.examples, [&](const Problem& problem) {
      return fleet.snapshot.out_of_service_nodes.contains(problem.node);
    });
    group = {std::string(kNodeUnreachable.name), kNodeUnreachable.severity, group.examples.size(),
             group.examples};
  }
  return groups;
}

void find_node_problems(Overview& overview) {
  overview.problems.add_reported_problems(overview.get_self(), overview.snapshot.peer_problems);
  for (const NodeSummary& node : overview.snapshot.nodes) {
    if (!overview.roles.contains(node.node)) continue;
    if (node.node != overview.get_self() && overview.snapshot.out_of_service_nodes.contains(node.node))
      continue;
    overview.problems.add_reported_problems(node.node, select_reported_problems(overview, node));
  }
}

// The fleet's median is the reference, so that a gateway whose own clock is wrong names itself.
void find_clock_problems(Overview& overview) {
  std::vector<std::pair<Duration, NodeId>> offsets{{0s, overview.get_self()}};
  for (const NodeSummary& node : overview.snapshot.nodes) {
    if (node.clock_offset && !overview.snapshot.out_of_service_nodes.contains(node.node))
      offsets.emplace_back(*node.clock_offset, node.node);
  }
  std::ranges::sort(offsets);
  const Duration median =
      std::clamp<Duration>(0s, offsets[(offsets.size() - 1) / 2].first, offsets[offsets.size() / 2].first);
  for (const auto& [offset, node] : offsets) {
    if (std::chrono::abs(offset - median) <= kToleratedClockOffset) continue;
    overview.problems.add_problem(
        kClockSkew,
        {"", node,
         fmt::format("its clock is {:.0f} s {} the fleet's, so it misjudges passes and deadlines",
                     std::abs(to_seconds(offset - median)), offset > median ? "ahead of" : "behind"),
         "Synchronize its clock."});
  }
}

void find_plan_problems(Overview& overview) {
  const WallTime now = overview.snapshot.time;
  const auto [start_time, end_time] = overview.snapshot.plan->get_span();
  overview.plan_remaining = std::max(end_time, now) - now;
  if (end_time > now &&
      overview.plan_remaining >=
          std::min(kMaximumPlanWarningTime, (end_time - start_time) / kPlanDurationPerWarningTime)) {
    return;
  }
  overview.problems.add_problem(
      kPlanRunningOut, {"", overview.get_self(),
                        end_time > now ? "the last planned contact ends at " + format_api_time(end_time)
                                       : "the plan has no contact left",
                        "Load the next plan: obt plan load FILE --node " +
                            overview.get_node_name(overview.find_reachable_gateway())});
}

}  // namespace

bool FleetView::is_unreachable(NodeId node) const {
  const auto group = std::ranges::find(snapshot.peer_problems, kNodeUnreachable.name, &ProblemGroup::kind);
  return group != snapshot.peer_problems.end() &&
         std::ranges::count(group->examples, node, &Problem::node) > 0;
}

NodeId FleetView::find_reachable_gateway() const {
  NodeId first_gateway = kNoNode;
  for (const auto& [node, role] : roles) {
    if (role != Role::kArchive) continue;
    if (!is_unreachable(node) && !snapshot.out_of_service_nodes.contains(node)) return node;
    if (first_gateway == kNoNode) first_gateway = node;
  }
  return first_gateway;
}

std::string FleetView::format_abandon_command(const TransferId& id) const {
  return fmt::format("obt abandon {} --node {}", to_string(id),
                     get_node_name(get_own_role() == Role::kStation ? find_reachable_gateway() : get_self()));
}

std::map<NodeId, Role> list_roles(const ClusterConfig& cluster) {
  std::map<NodeId, Role> roles;
  for (const NodeConfig& node : cluster.nodes) {
    if (!is_removed_node(node)) roles.emplace_hint(roles.end(), node.id, node.role);
  }
  return roles;
}

std::optional<WallTime> predict_full_time(const NodeSummary& node) {
  if (node.growth_bytes_per_second == 0) return std::nullopt;
  const double seconds =
      static_cast<double>(subtract_saturating(node.capacity_bytes, node.get_pinned_bytes())) /
      node.growth_bytes_per_second;
  if (seconds > to_seconds(kMaximumPredictionTime)) return std::nullopt;
  return node.update_time + from_seconds(seconds);
}

Overview build_overview(FleetView fleet, const TransferDigest& transfers) {
  Overview overview{std::move(fleet), transfers.counts};
  find_recent_refusals(overview, transfers.refusals);
  find_transfer_problems(overview, transfers.pending);
  find_node_problems(overview);
  find_clock_problems(overview);
  find_plan_problems(overview);
  for (const auto& [symptom, cause] : kSymptoms) overview.problems.remove_symptoms(symptom, cause);
  return overview;
}

}  // namespace obt
