// Routes spdlog during a simulation.
#pragma once

#include <spdlog/fwd.h>

#include <memory>
#include <ostream>

#include "base/simulation/virtual_scheduler.h"

namespace obt {

// While it exists, log lines go to `output` with the virtual time and the node's name; nowhere if it is null.
class ScopedEventLog {
 public:
  ScopedEventLog(const VirtualScheduler& scheduler, std::ostream* output);
  ScopedEventLog(const ScopedEventLog&) = delete;
  ScopedEventLog& operator=(const ScopedEventLog&) = delete;
  ~ScopedEventLog();

 private:
  std::shared_ptr<spdlog::logger> previous_logger_;
};

}  // namespace obt
