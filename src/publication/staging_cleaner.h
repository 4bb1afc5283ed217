// Discards staged objects and multipart uploads that their processes left behind.
#pragma once

#include <set>

#include "core/retried_job.h"
#include "object_store/object_store.h"

namespace obt {

// Staging of this node's earlier processes is discarded at once, and any other once it has been listed twice,
// kStagingCleanupInterval apart. Discarding is always safe: a live gateway stages the object again.
inline constexpr Duration kStagingCleanupInterval = 24h;

class StagingCleaner {
 public:
  StagingCleaner(EventLoop& loop, ProblemRegistry& problems, ObjectStore& store);

  void start_cleanup() { job_.schedule_attempt(); }  // Repeats every kStagingCleanupInterval.

 private:
  void discard_stale_staging();

  ObjectStore& store_;
  RetriedJob job_;
  std::set<std::string> listed_names_;
};

}  // namespace obt
