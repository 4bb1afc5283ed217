#include "api/overview.h"

#include <ranges>

namespace obt {
namespace {

constexpr ProblemKind kTransferRefused{"transfer_refused"};
constexpr ProblemKind kStorageNearlyFull{"storage_nearly_full"};
constexpr ProblemKind kDataWithOneCopy{"data_with_one_copy"};
constexpr ProblemKind kPlanRunningOut{"plan_running_out"};

constexpr std::size_t kMaximumRefusalCount = 1000;
// packaging/alerts.yml has the same thresholds.
constexpr double kFullStorageFraction = 0.9;
constexpr Duration kPlanWarningTime = 24h;
constexpr Duration kSingleCopyWarningAge = 6h;
constexpr Duration kRefusalWarningAge = 6h;

Problem create_transfer_problem(const TransferStatus& status, std::string_view text,
                                std::string remedy = "") {
  return {status.stream, status.orbital_node,
          fmt::format("{} {} in stream {} {}", to_string(status.direction), status.name, status.stream, text),
          std::move(remedy), to_string(status.id)};
}

Problem create_blocked_stream_problem(const TransferStatus& status, const std::string& endpoint_name) {
  return create_transfer_problem(status, "failed: " + status.reason.text,
                                 fmt::format("{} the same file again, or run: obt abandon {} --node {}",
                                             status.direction == Direction::kPush ? "Push" : "Put",
                                             to_string(status.id), endpoint_name));
}

void find_transfer_problems(Overview& overview, const Catalog& catalog, const NodeNameLookup& get_node_name) {
  const std::string self_name = get_node_name(overview.snapshot.nodes.front().node);
  std::set<std::tuple<NodeId, Direction, std::string>> blocked_streams;
  catalog.visit_pending_statuses([&](const TransferStatus& status) {
    const auto add_problem = [&](ProblemKind kind, std::string_view text) {
      overview.problems.add_problem(kind, [&] { return create_transfer_problem(status, text); });
    };
    if (status.state == TransferState::kFailed &&
        blocked_streams.emplace(status.orbital_node, status.direction, status.stream).second) {
      overview.problems.add_problem(kBlockedStream,
                                    [&] { return create_blocked_stream_problem(status, self_name); });
    }
    if (status.deadline_status == DeadlineStatus::kLate) add_problem(kDeadlineAtRisk, "is late");
    if (status.deadline_status == DeadlineStatus::kInfeasible)
      add_problem(kDeadlineAtRisk, "cannot meet its deadline");
    if (status.single_copy_bytes == 0) return;
    const Duration age = overview.snapshot.time - get_creation_time(status.id);
    overview.single_copy_bytes += status.single_copy_bytes;
    overview.oldest_single_copy_age = std::max(overview.oldest_single_copy_age, age);
    if (age > kSingleCopyWarningAge) add_problem(kDataWithOneCopy, "has bytes on one machine only");
  });
}

void find_recent_refusals(Overview& overview, const Catalog& catalog) {
  if (overview.counts.by_state[TransferState::kRefused] == 0) return;
  const CatalogPage page =
      catalog.list_statuses({.states = {TransferState::kRefused}, .limit = kMaximumRefusalCount});
  for (const TransferStatus& status : std::views::reverse(page.statuses)) {
    if (status.final_time < overview.snapshot.time - kRefusalWarningAge) continue;
    overview.problems.add_problem(kTransferRefused, [&] {
      return create_transfer_problem(status, "was refused: " + status.reason.text);
    });
  }
}

void find_node_problems(Overview& overview) {
  for (const NodeSummary& node : overview.snapshot.nodes) {
    overview.problems.add_reported_problems(node.node, node.problems);
    const auto pinned_bytes = static_cast<double>(node.used_bytes) - node.evictable_bytes;
    if (pinned_bytes <= kFullStorageFraction * node.capacity_bytes) continue;
    overview.problems.add_problem(kStorageNearlyFull, [&] {
      return Problem{.node = node.node,
                     .message = fmt::format("{:.0f}% of its storage cannot be evicted",
                                            std::floor(100 * pinned_bytes / node.capacity_bytes))};
    });
  }
}

void find_plan_problems(Overview& overview, const NodeNameLookup& get_node_name) {
  for (const TimelinePass& pass : std::views::reverse(overview.passes)) {
    if (!pass.is_missed) continue;
    overview.problems.add_problem(kMissedPass, [&] {
      const std::string station = get_node_name(pass.planned->station);
      return Problem{station, pass.planned->node,
                     fmt::format("no contact reported over {}, planned for {}", station,
                                 format_api_time(pass.planned->start))};
    });
  }
  for (const Contact& contact : overview.snapshot.plan->get_contacts()) {
    overview.plan_remaining = std::max(overview.plan_remaining, contact.end - overview.snapshot.time);
  }
  if (overview.plan_remaining >= kPlanWarningTime) return;
  const std::string end_time = format_api_time(overview.snapshot.time + overview.plan_remaining);
  const std::string message = overview.plan_remaining > 0s ? "the last planned contact ends at " + end_time
                                                           : "the plan has no contact left";
  overview.problems.add_problem(kPlanRunningOut, [&] {
    return Problem{"", overview.snapshot.nodes.front().node, message,
                   "Load the next plan with obt plan load."};
  });
}

}  // namespace

Overview build_overview(NodeSnapshot snapshot, std::vector<TimelinePass> passes, const Catalog& catalog,
                        const NodeNameLookup& get_node_name) {
  Overview overview{std::move(snapshot), catalog.get_counts(), std::move(passes)};
  find_recent_refusals(overview, catalog);
  find_transfer_problems(overview, catalog, get_node_name);
  find_node_problems(overview);
  find_plan_problems(overview, get_node_name);
  return overview;
}

}  // namespace obt
