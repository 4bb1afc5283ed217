// Runs many seeds in worker processes, so that a crash or a hang is attributed to its seed.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/core/interval_set.h"
#include "base/core/units.h"

namespace obt {

struct SeedFailure {
  std::uint64_t seed = 0;
  std::string message;
};

struct SweepOptions {
  Range seeds;
  std::uint32_t job_count = 1;
  std::function<std::optional<std::string>(std::uint64_t seed)> find_failure;  // Runs in a worker process.
  std::chrono::seconds timeout = 300s;                                         // For one seed.
};

struct SweepResult {
  std::uint64_t run_count = 0;        // Fewer than requested if too many seeds failed.
  std::vector<SeedFailure> failures;  // Sorted by seed.
};

// Returns `message` without its times, numbers, ids and ranges, so that failures with one cause compare
// equal.
std::string get_failure_kind(const std::string& message);

// Requires a process without other threads or children.
SweepResult run_seed_sweep(const SweepOptions& options);

}  // namespace obt
