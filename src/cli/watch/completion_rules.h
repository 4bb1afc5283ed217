// How each training framework shows that a checkpoint is finished. docs/watch.md lists the rules.
#pragma once

#include <functional>

#include "cli/watch/checkpoint_tree.h"

namespace obt {

struct Inspection {
  bool is_checkpoint = false;               // Finished or not.
  std::optional<FileTime> completion_time;  // Set once the writer has declared it finished.
  // Returns what shows that a writer is not done, or "". It reads the files, so pushed checkpoints skip it.
  std::function<std::string()> find_wait_reason = [] { return std::string(); };
  // Returns why it must not be pushed although it is not being written, or "".
  std::function<std::string()> find_defect = [] { return std::string(); };
  // If not empty, only these children belong to it, and the directory may also contain other checkpoints.
  std::vector<std::string> member_names;
};

using CompletionRule = std::function<Inspection(const Path&)>;

CompletionRule create_marker_rule(const Path& marker);
// The tracker is a file beside the checkpoints that holds the name or the step of the newest finished one.
CompletionRule create_tracker_rule(const Path& tracker_name);
CompletionRule create_file_rule(const std::string& pattern);
CompletionRule create_framework_rule(const std::string& framework);
std::vector<std::string> list_framework_names();

}  // namespace obt
