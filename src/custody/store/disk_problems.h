// Reports the store's problems: disk operations that keep failing, repaired data, and quarantined files.
#pragma once

#include <map>

#include "base/core/problem.h"
#include "custody/store/custody_store.h"
#include "custody/store/quarantine.h"

namespace obt {

inline constexpr ProblemKind kDataCorrupted{"data_corrupted"};
inline constexpr Duration kCorruptionLifetime = 6h;
inline constexpr const char* kCorruptionRemedy = "If it recurs, test the node's disk and memory.";

// Call it on the loop's thread only.
class DiskProblems {
 public:
  DiskProblems(const StoreOptions& options, FileSystem& file_system, EventLoop& loop)
      : registry_(options.problems), quarantine_(file_system, options.directory), loop_(loop) {}

  // An operation is a problem until it has not failed for a while. `operation` must be a literal.
  void record_outcome(std::string_view operation, const std::optional<Error>& error);
  void record_repair();
  void check_quarantine();  // Repeats itself.
  // Runs `removal` on a worker, and repeats it with a growing delay until it succeeds.
  void submit_removal(
      const std::function<void()>& removal, const std::function<void()>& completion = [] {},
      Duration retry_delay = 100ms);

 private:
  void clear_expired_errors();

  ProblemRegistry* const registry_;  // May be null.
  const Quarantine quarantine_;
  EventLoop& loop_;
  std::map<std::string_view, MonotonicTime> error_expiries_;
  Timer expiry_timer_{loop_, [this] { clear_expired_errors(); }};
  Timer repair_timer_{loop_, [this] { registry_->clear_problem(kDataCorrupted); }};
  Timer quarantine_timer_{loop_, [this] { check_quarantine(); }};
};

}  // namespace obt
