// Discards staged objects and multipart uploads that their processes left behind.
#pragma once

#include <set>

#include "core/event_loop.h"
#include "object_store/object_store.h"

namespace obt {

// Staging of this node's earlier processes is discarded at once, and any other once it has been listed twice,
// kStagingCleanupInterval apart. Discarding is always safe: a live gateway stages the object again.
inline constexpr Duration kStagingCleanupInterval = 24h;

class StagingCleaner {
 public:
  StagingCleaner(EventLoop& loop, ObjectStore& store);

  void start_cleanup();  // Repeats every kStagingCleanupInterval.

 private:
  void discard_stale_staging();

  EventLoop& loop_;
  ObjectStore& store_;
  Timer timer_;
  std::set<std::string> listed_names_;
};

}  // namespace obt
