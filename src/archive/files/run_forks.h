// A lineage names the runs that a launch continues, but not the step at which it has left them. Such a run
// may go on beside the launch. See journal/bugs/retention-deletes-live-run-behind-fork.md.
#pragma once

#include "archive/files/published_files.h"

namespace obt {

// `descendant` is a step of a run that continues the run of `step`. Returns whether `step` may be the later
// one: it has a higher number or a later creation time, and precedes `descendant` in no stream.
bool may_follow_descendant(const GroupStep& step, const GroupStep& descendant);
// Returns whether `step` has both, so that its run was live after `descendant`.
bool has_overtaken_descendant(const GroupStep& step, const GroupStep& descendant);

// The keys of the runs without whose labels RunGraph::list_diverged_runs() could miss a diverged run.
std::set<std::string> list_divergence_evidence(HistoryRuns& runs);

}  // namespace obt
