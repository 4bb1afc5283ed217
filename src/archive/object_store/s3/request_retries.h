// The schedule on which one request to an AWS service is repeated.
#pragma once

#include "base/core/units.h"

namespace obt {

class RequestRetries {
 public:
  // Sleeps for a random, exponentially growing delay. Returns false at once if no attempt remains. A service
  // that throttles is working, so that failure is repeated for longer than the others.
  bool wait_for_retry(bool is_throttled);

 private:
  const MonotonicTime start_time_ = std::chrono::steady_clock::now();
  Duration delay_ = 100ms;
  int failure_count_ = 0;  // Without throttling.
};

}  // namespace obt
