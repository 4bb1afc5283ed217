// Lists a problem while a file operation below one of the node's directories does not return.
#pragma once

#include "base/core/event_loop.h"
#include "base/core/problem.h"
#include "base/platform/blocking_call.h"

namespace obt {

// A client stops waiting for a node that lists it.
inline constexpr ProblemKind kDiskStalled{"disk_stalled", Severity::kCritical};

class StallMonitor {
 public:
  StallMonitor(EventLoop& loop, ProblemRegistry& problems, std::vector<Path> directories);

 private:
  void check_calls();

  ProblemRegistry& problems_;
  const std::vector<Path> directories_;
  std::map<BlockingCallId, int>
      check_counts_;  // Unlike a time, they do not grow while the process is stopped.
  Timer timer_;
};

}  // namespace obt
