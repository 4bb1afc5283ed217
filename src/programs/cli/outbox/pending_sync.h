// Remembers the linked files of a commit whose sync has not succeeded. After a failed write to the disk,
// Linux marks the pages clean and reports the error only once. A later sync of that file succeeds without its
// data.
#pragma once

#include <set>

#include "base/core/file_system.h"

namespace obt {

// The marker files need no sync, because they concern only the page cache of the running kernel.
class PendingSync {
 public:
  PendingSync(FileSystem& file_system, Path outbox_directory);

  bool may_have_failed(int descriptor) const;  // For this version of the file, in another commit.
  void add_file(int descriptor);
  void begin_sync();
  void finish_sync();  // Call it only after the sync has succeeded. It throws nothing.

 private:
  FileSystem& file_system_;
  const Path directory_;
  const std::string name_prefix_;
  std::set<std::string, std::less<>> failed_versions_;
  std::string own_versions_;  // One in each line.
  Path marker_path_;          // Empty without a marker.
};

}  // namespace obt
