// Finds everything in a job's directory that looks like a checkpoint.
#pragma once

#include <set>

#include "programs/cli/watch/checkpoint_names.h"
#include "programs/cli/watch/layouts.h"

namespace obt {

struct Checkpoint {
  std::string name;  // In the archive.
  Path path;
  std::optional<Step> step;
  std::optional<CheckpointFiles> files;  // Only if it has the layout, and is readable.
  Verdict verdict;                       // Otherwise, why not.
  bool is_unreadable = false;
  // If the layout's checkpoints are subdirectories of a step, as step-5/model is: their names.
  std::set<std::string> part_names;
};

// Sorted by run, then by step.
std::vector<Checkpoint> scan_checkpoints(const Path& directory, const Layout& layout, bool is_recursive);

}  // namespace obt
