// What a running fleet accepts as its plan. The command line and the API apply the same checks.
#pragma once

#include "format/plan/plan_file.h"

namespace obt {

inline constexpr std::uint64_t kMaximumPlanTextBytes = 256 * kMebibyte;
inline constexpr std::size_t kMaximumPlanLineCount = 2'000'000;
inline constexpr std::size_t kMaximumEncodedPlanBytes = 24 * kMebibyte;

enum class EmptyPlanPolicy { kRefuse, kAllow };

// Throws kInvalidArgument; for too many bytes or lines in a table, before it parses any. It calls
// release_text() once it no longer needs the sources, and before it allocates the plan's indexes.
ContactPlan read_loadable_plan(
    const TextSource& source, const std::optional<TextSource>& crosslink_source, const ClusterConfig& cluster,
    EmptyPlanPolicy policy, const std::function<void()>& release_text = [] {});

}  // namespace obt
