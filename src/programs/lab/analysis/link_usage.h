// The use of the space links: what was available, what crossed, and what an ideal sender would do.
#pragma once

#include "programs/lab/analysis/metrics.h"

namespace obt {

struct SpaceLinkUsage {
  std::vector<PassMetrics> passes;  // Parallel to RunIndex::passes.
  // For each row: when its last byte first crossed a space link into custody.
  std::vector<std::optional<Duration>> crossing_times;
};

SpaceLinkUsage measure_space_links(const RunIndex& run);

// Refused and abandoned rows count in no latency and create no demand for capacity.
bool is_measured(const RowOutcome& outcome);

enum class OutageModel { kIgnoreCrashes, kExcludeCrashedNodes, kExcludeCrosslinks };
std::vector<Duration> compute_ideal_push_latencies(const RunIndex& run, OutageModel model);

}  // namespace obt
