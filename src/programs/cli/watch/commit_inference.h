// For a checkpoint with state files that are newer than its marker: whether they belong to the marked save.
//
// A rename, or a copy over an existing marker, leaves only a ctime. So do chmod and a hard link. A ctime
// therefore shows only that a commit is possible, and other evidence must exclude a mixture of two saves.
#pragma once

#include "programs/cli/watch/watch_state.h"

namespace obt {

// A time up to which the files are of one finished save, at least inspection.commit_time.
// `record` is the last one of this directory, or nullptr.
FileTime infer_commit_time(const Inspection& inspection, const SaveRecord* record);

// False if the ctimes show that nothing was renamed or copied since the last write.
bool may_have_later_commit(const Inspection& inspection);

// Compares consecutive scans. Renaming a temporary directory commits the files that it had until then.
class RenameTracker {
 public:
  void update_commit_times(ScanResult& result, FileTime scan_start_time);

 private:
  std::map<std::string, FileTime> temporary_times_;  // When each directory was last seen, by identity.
  std::map<std::string, FileTime> rename_times_;     // By identity.
};

}  // namespace obt
