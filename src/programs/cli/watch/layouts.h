// How each framework, marker or pattern names a checkpoint and declares it finished.
#pragma once

#include "programs/cli/watch/checkpoint_proof.h"

namespace obt {

struct Layout {
  std::function<bool(const Path&)> is_checkpoint;  // Finished or not.
  std::function<Verdict(const CheckpointFiles&)> check_marker = [](const CheckpointFiles&) {
    return Verdict();
  };
  bool excludes_other_weights = false;  // The user has chosen which files are checkpoints.
  Path marker;                          // Of `--marker NAME`, which ends every file of a save.
};

Layout create_pattern_layout(const std::string& pattern);
Layout create_marker_layout(const Path& marker);
// A tracker is a file beside the checkpoints that holds the name or the step of the newest.
Layout create_tracker_layout(const Path& tracker_name);
const std::map<std::string, Layout>& get_framework_layouts();

}  // namespace obt
