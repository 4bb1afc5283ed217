// Checks a checkpoint's markers and files, and compares it with the others of its series.
#pragma once

#include "programs/cli/watch/checkpoint_scan.h"

namespace obt {

using PartNamesByStep = std::map<std::string, std::set<std::string>>;  // By the step's name.

// `checkpoint` is one of `checkpoints`, and has files and a step. committed_parts are those of the last
// commits of its series, which the job may have deleted.
Verdict check_checkpoint(const Checkpoint& checkpoint, std::span<const Checkpoint> checkpoints,
                         const Layout& layout, PartNamesByStep committed_parts);
bool is_same_series(const Checkpoint& checkpoint, const std::string& other_name,
                    const std::optional<Step>& other_step);

}  // namespace obt
