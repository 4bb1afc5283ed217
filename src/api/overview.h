// A node's view of the fleet, from which its status, the dashboard and the metrics are derived.
#pragma once

#include "api/pass_timeline.h"
#include "api/problem_list.h"

namespace obt {

inline constexpr ProblemKind kBlockedStream{"blocked_stream", Severity::kCritical};
inline constexpr ProblemKind kDeadlineAtRisk{"deadline_at_risk"};
inline constexpr ProblemKind kMissedPass{"missed_pass"};

struct Overview {
  NodeSnapshot snapshot;
  CatalogCounts counts;
  std::vector<TimelinePass> passes;
  Duration plan_remaining{};  // Until the last planned contact ends.
  std::uint64_t single_copy_bytes = 0;
  Duration oldest_single_copy_age{};
  ProblemList problems;
};

Overview build_overview(NodeSnapshot snapshot, std::vector<TimelinePass> passes, const Catalog& catalog,
                        const NodeNameLookup& get_node_name);

}  // namespace obt
