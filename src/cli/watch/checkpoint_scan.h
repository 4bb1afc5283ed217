// Finds the finished checkpoints below a directory.
#pragma once

#include <map>

#include "cli/watch/completion_rules.h"

namespace obt {

struct Checkpoint {
  std::string name;             // Its path below the watched directory, with "--" for each '/'.
  std::string idempotency_key;  // From the name, which a copy of the watched directory retains.
  std::string inode_key;        // From the inode, which a rename retains.
  Path path;
  FileTime completion_time;
  bool is_symbolic_link = false;  // Such as `latest`. Its target sorts first, and so gives the name.
  Inspection inspection;
};

struct ScanResult {
  std::vector<Checkpoint> checkpoints;  // Those that their writers have declared finished, in that order.
  std::map<std::string, std::string> wait_reasons;  // Of the others, by name.
  Path unmatched_tensor_file;                       // An example of a file that belongs to no checkpoint.
};

struct CheckpointScan {
  Path directory;
  std::string stream;
  CompletionRule inspect_path;
  bool is_recursive = false;

  ScanResult scan_directory() const;
  // Why `checkpoint`, one of `checkpoints`, is not whole now; or empty. Throws kNotFound if it is gone.
  std::string find_defect(const Checkpoint& checkpoint, const std::vector<Checkpoint>& checkpoints) const;
};

}  // namespace obt
