// Shrinks a failing history to a small one that fails in the same way.
#pragma once

#include "programs/lab/simulator/history.h"

namespace obt {

// Returns the failure's message. It runs in a worker process, so a crash is a failure too.
using FailureFinder = std::function<std::optional<std::string>(const SimulationCase&)>;

// Removes records and fields, and rounds times, as long as get_failure_kind() of the failure stays the same.
// After `timeout` it returns the smallest history so far.
// Throws kInvalidArgument if `history` does not fail. Requires a process without other threads or children.
History minimize_history(History history, const FailureFinder& find_failure, std::uint32_t job_count,
                         std::chrono::seconds timeout = 300s);

}  // namespace obt
