// Discards staged objects and multipart uploads that their processes left behind.
#pragma once

#include <set>

#include "archive/publication/staging_progress.h"
#include "base/core/retried_job.h"

namespace obt {

// Staging of this node's earlier processes is discarded at once, or after kResumptionTimeout if it can be
// resumed; any other once it has been listed twice, kStagingCleanupInterval apart. Discarding is always safe:
// a live gateway stages the object again.
inline constexpr Duration kStagingCleanupInterval = 24h;
inline constexpr Duration kResumptionTimeout = 60s;

class StagingCleaner {
 public:
  StagingCleaner(EventLoop& loop, ProblemRegistry& problems, ObjectStore& store,
                 const StagingProgressStore& progress);

  void start_cleanup() { job_.schedule_attempt(); }  // Repeats every kStagingCleanupInterval.

 private:
  void discard_stale_staging();
  bool is_resumable(const std::string& name) const;

  ObjectStore& store_;
  const StagingProgressStore& progress_;
  RetriedJob job_;
  bool is_first_cleanup_ = true;
  std::vector<std::string> resumable_names_;
  std::set<std::string> listed_names_;
};

}  // namespace obt
