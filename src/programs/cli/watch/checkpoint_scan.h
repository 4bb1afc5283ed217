// Finds the checkpoints below a directory.
#pragma once

#include "programs/cli/watch/completion_rules.h"

namespace obt {

struct Checkpoint {
  std::string name;      // Its path below the watched directory, with "--" for each '/'.
  std::string identity;  // From its inode, which a rename retains, or else from its name.
  std::string version;   // CheckpointTree::compute_version().
  std::string run;       // A digest of the path of its parent below the watched directory.
  FileMetadata metadata;
  Inspection inspection;

  const Path& get_path() const { return inspection.tree.root; }
  FileTime get_write_time() const { return inspection.tree.get_last_time(&FileMetadata::write_time); }
};

struct UnreadablePath {
  std::string name;
  std::string error;
  FileTime write_time;
};

struct ScanResult {
  std::vector<Checkpoint> checkpoints;  // Finished or not, oldest first.
  std::vector<UnreadablePath> unreadable_paths;
  std::map<std::string, std::string> other_paths;  // Why each, by name, is none although it resembles one.
  std::vector<std::string> temporary_identities;   // Of the directories that have temporary names.
  Path unmatched_tensor_file;                      // An example of a file that belongs to no checkpoint.
  bool has_unmatched_model = false;                // One of other_paths has a model's weights.
};

struct CheckpointScan {
  Path directory;
  CompletionRule inspect_path;
  bool is_recursive = false;

  ScanResult scan_directory() const;
};

}  // namespace obt
