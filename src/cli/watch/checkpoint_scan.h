// Finds the finished checkpoints below a directory.
#pragma once

#include "cli/watch/completion_rules.h"

namespace obt {

struct Checkpoint {
  std::string name;             // Its path below the watched directory, with "--" for each '/'.
  std::string idempotency_key;  // From the name, which a copy of the watched directory retains.
  std::string inode_key;        // From the inode, which a rename retains.
  Path path;
  FileTime completion_time;
  bool is_symbolic_link = false;  // Such as `latest`. Its target sorts first, and so gives the name.
};

struct CheckpointScan {
  Path directory;
  std::string stream;
  CompletionRule inspect_path;
  bool is_recursive = false;

  std::vector<Checkpoint> list_checkpoints() const;  // In the order of completion.
  // Why `checkpoint`, one of `checkpoints`, is not whole now; or empty. Throws kNotFound if it is gone.
  std::string find_defect(const Checkpoint& checkpoint, const std::vector<Checkpoint>& checkpoints) const;
};

}  // namespace obt
