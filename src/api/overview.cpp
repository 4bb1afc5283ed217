#include "api/overview.h"

#include <ranges>

namespace obt {
namespace {

constexpr std::size_t kMaximumExampleCount = 50;
constexpr std::size_t kMaximumRefusalCount = 1000;
// packaging/alerts.yml has the same thresholds.
constexpr double kFullStorageFraction = 0.9;
constexpr Duration kPlanWarningTime = 24h;
constexpr Duration kSingleCopyWarningAge = 6h;
constexpr Duration kRefusalWarningAge = 6h;

Json describe_transfer_problem(const TransferStatus& status, std::string_view text,
                               const NodeNameLookup& get_node_name) {
  return {{"node", get_node_name(status.orbital_node)},
          {"id", status.id},
          {"message", fmt::format("{} {} in stream {} {}", to_string(status.direction), status.name,
                                  status.stream, text)}};
}

void find_transfer_problems(Overview& overview, const Catalog& catalog, const NodeNameLookup& get_node_name) {
  std::set<std::tuple<NodeId, Direction, std::string>> blocked_streams;
  catalog.visit_pending_statuses([&](const TransferStatus& status) {
    const auto add_problem = [&](ProblemList& problems, std::string_view text) {
      problems.add_problem([&] { return describe_transfer_problem(status, text, get_node_name); });
    };
    if (status.state == TransferState::kFailed &&
        blocked_streams.emplace(status.orbital_node, status.direction, status.stream).second) {
      add_problem(overview.blocked_streams, "failed: " + status.reason.text);
    }
    if (status.deadline_status == DeadlineStatus::kLate) add_problem(overview.deadlines_at_risk, "is late");
    if (status.deadline_status == DeadlineStatus::kInfeasible)
      add_problem(overview.deadlines_at_risk, "cannot meet its deadline");
    if (status.single_copy_bytes == 0) return;
    const Duration age = overview.snapshot.time - get_creation_time(status.id);
    overview.single_copy_bytes += status.single_copy_bytes;
    overview.oldest_single_copy_age = std::max(overview.oldest_single_copy_age, age);
    if (age > kSingleCopyWarningAge) add_problem(overview.old_single_copies, "has bytes on one machine only");
  });
}

void find_recent_refusals(Overview& overview, const Catalog& catalog, const NodeNameLookup& get_node_name) {
  if (overview.counts.by_state[TransferState::kRefused] == 0) return;
  const CatalogPage page =
      catalog.list_statuses({.states = {TransferState::kRefused}, .limit = kMaximumRefusalCount});
  for (const TransferStatus& status : std::views::reverse(page.statuses)) {
    if (status.final_time < overview.snapshot.time - kRefusalWarningAge) continue;
    overview.recent_refusals.add_problem([&] {
      return describe_transfer_problem(status, "was refused: " + status.reason.text, get_node_name);
    });
  }
}

void find_storage_problems(Overview& overview, const NodeNameLookup& get_node_name) {
  for (const NodeSummary& node : overview.snapshot.nodes) {
    const auto pinned_bytes = static_cast<double>(node.used_bytes) - node.evictable_bytes;
    if (pinned_bytes <= kFullStorageFraction * node.capacity_bytes) continue;
    overview.full_nodes.add_problem([&] {
      return Json{{"node", get_node_name(node.node)},
                  {"message", fmt::format("{:.0f}% of its storage cannot be evicted",
                                          100 * pinned_bytes / node.capacity_bytes)}};
    });
  }
}

void find_plan_problems(Overview& overview, const NodeNameLookup& get_node_name) {
  for (const TimelinePass& pass : std::views::reverse(overview.passes)) {
    if (!pass.is_missed) continue;
    overview.missed_passes.add_problem([&] {
      return Json{{"node", get_node_name(pass.planned->node)},
                  {"message",
                   fmt::format("no contact reported over {}, planned for {}",
                               get_node_name(pass.planned->station), format_api_time(pass.planned->start))}};
    });
  }
  for (const Contact& contact : overview.snapshot.plan->get_contacts()) {
    overview.plan_remaining = std::max(overview.plan_remaining, contact.end - overview.snapshot.time);
  }
  if (overview.plan_remaining >= kPlanWarningTime) return;
  const std::string end_time = format_api_time(overview.snapshot.time + overview.plan_remaining);
  const std::string message = overview.plan_remaining > 0s ? "the last planned contact ends at " + end_time
                                                           : "the plan has no contact left";
  overview.ending_plan.add_problem([&] { return Json{{"message", message}}; });
}

}  // namespace

void ProblemList::add_problem(const std::function<Json()>& describe_problem) {
  if (++count <= kMaximumExampleCount) examples.push_back(describe_problem());
}

Overview build_overview(NodeSnapshot snapshot, std::vector<TimelinePass> passes, const Catalog& catalog,
                        const NodeNameLookup& get_node_name) {
  Overview overview{std::move(snapshot), catalog.get_counts(), std::move(passes)};
  find_transfer_problems(overview, catalog, get_node_name);
  find_recent_refusals(overview, catalog, get_node_name);
  find_storage_problems(overview, get_node_name);
  find_plan_problems(overview, get_node_name);
  return overview;
}

Json describe_problems(const Overview& overview) {
  Json problems = Json::array();
  const auto append_kind = [&](const char* kind, const ProblemList& list) {
    if (list.count > 0)
      problems.push_back({{"kind", kind}, {"count", list.count}, {"examples", list.examples}});
  };
  append_kind("blocked_stream", overview.blocked_streams);
  append_kind("transfer_refused", overview.recent_refusals);
  append_kind("deadline_at_risk", overview.deadlines_at_risk);
  append_kind("storage_nearly_full", overview.full_nodes);
  append_kind("missed_pass", overview.missed_passes);
  append_kind("data_with_one_copy", overview.old_single_copies);
  append_kind("plan_running_out", overview.ending_plan);
  return problems;
}

}  // namespace obt
