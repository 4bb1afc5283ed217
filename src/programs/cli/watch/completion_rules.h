// How each training framework declares a checkpoint finished. docs/watch.md lists the rules.
#pragma once

#include "programs/cli/watch/checkpoint_tree.h"

namespace obt {

// What a rule reads from names and times. Whether the checkpoint is whole is decided in the same way for
// every rule, from these fields.
struct Inspection {
  bool is_checkpoint = false;  // Finished or not.
  CheckpointTree tree;
  std::string undeclared_reason;  // Empty once its writer has declared it finished.
  // Orders checkpoints. Late ranks and files that are added to a checkpoint do not change it.
  FileTime save_time = FileTime::min();
  // The marker or tracker, which vouches for the files that were written by commit_time.
  std::string marker_name;
  FileTime commit_time = FileTime::max();
  std::optional<FileTime> marker_write_time;  // Only of a marker inside the checkpoint.
  FileTime marker_change_time = FileTime::min();
  bool is_marker_oldest = false;  // Its time was copied or set, so the steps of a series decide its order.
  bool is_user_marker = false;    // No framework says which files a save has.
  // Set if the tracker has moved on to this checkpoint, so that only files can show that the save ended.
  std::optional<CheckpointTree> tracked_tree;
  Duration settle_time = 1s;  // A job often adds files of its own right after the framework's save.
  // If not empty, only these children belong to it, and the directory may also contain other checkpoints.
  std::vector<std::string> member_names;
  std::vector<std::string> omitted_names;  // The children that are neither members, logs nor checkpoints.
  // The subdirectories that a final model omits because they are incomplete.
  std::vector<std::string> incomplete_names;
};

using CompletionRule = std::function<Inspection(const Path&)>;  // Throws if the path cannot be read.

CompletionRule create_marker_rule(const Path& marker);
// The tracker is a file beside the checkpoints that holds the name or the step of the newest finished one.
CompletionRule create_tracker_rule(const Path& tracker_name);
CompletionRule create_file_rule(const std::string& pattern);
CompletionRule create_framework_rule(const std::string& framework);
std::vector<std::string> list_framework_names();

}  // namespace obt
