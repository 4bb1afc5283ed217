// What the files of one checkpoint say about its writers.
#pragma once

#include <set>

#include "programs/cli/watch/completion_rules.h"

namespace obt {

// For a file whose format does not show its end.
inline constexpr Duration kFileSettleTime = 5s;
// A file other than a state file that is still being written after this time is pushed as it is.
inline constexpr Duration kSidecarWriteTime = 30s;

enum class Readiness {
  kReady,
  kSettling,    // It has just changed. Later checkpoints wait.
  kUnfinished,  // Its files show that its save has not ended.
  kUndecided,   // Its files do not show whether its save has ended.
  kUnreadable,  // Later checkpoints wait.
};

struct ReadinessReport {
  Readiness readiness = Readiness::kReady;
  std::string reason;  // With kReady: what could not be checked, if anything.

  bool is_ready() const { return readiness == Readiness::kReady; }
};

// A file is truncated or open for writing, or an indexed shard is absent. Throws if a file is unreadable.
ReadinessReport check_file_contents(const Inspection& inspection);
// Whether `file` is neither a state file nor one to which the job appends, and its writer has not finished.
bool is_unfinished_sidecar(const Inspection& inspection, const Path& file);

// Whether the marker vouches for the file, or the framework lets a rank write it later.
bool is_committed_file(FileTime commit_time, const Path& file, const FileMetadata& metadata);
// kUnfinished if a later save is overwriting the checkpoint. kUndecided if a file that was created after the
// marker may be either an addition, or a later save's replacement by a rename.
ReadinessReport check_uncommitted_files(const Inspection& inspection, FileTime commit_time);

// For a checkpoint that the tracker has passed: whether it has the files of the tracked one.
ReadinessReport compare_with_tracked(const Inspection& inspection, bool is_rank_count_recorded);

bool is_recent(FileTime time, Duration maximum_age);  // False for a time in the future.

// The state files that the job writes beside those of a known framework.
std::set<Path> list_job_files(const Inspection& inspection);
std::string compute_framework_layout(const Inspection& inspection);  // Of the other state files.

}  // namespace obt
