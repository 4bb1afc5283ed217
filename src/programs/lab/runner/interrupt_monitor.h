// Turns SIGINT and SIGTERM into a flag. Create it before any thread, which must inherit the signal mask.
#pragma once

#include "base/platform/signal_descriptor.h"

namespace obt {

class InterruptMonitor {
 public:
  // Returns true from the first signal on.
  bool wait_for_interrupt(Duration timeout) const { return signals_.wait_for_signal(timeout); }
  void throw_if_interrupted(Duration timeout = {}) const {
    if (wait_for_interrupt(timeout)) throw Error(ErrorCode::kUnavailable, "interrupted by a signal");
  }

 private:
  SignalDescriptor signals_{SIGINT, SIGTERM};
};

}  // namespace obt
