// Tells the user why obt watch does not push something.
#pragma once

#include "programs/cli/watch/checkpoint_scan.h"

namespace obt {

class IdleReport {
 public:
  // A condition is printed once it has lasted for `delay`, so that an ordinary save prints nothing.
  IdleReport(const CheckpointScan& scan, Duration delay) : scan_(scan), delay_(delay) {}

  // `messages` has the reasons of the checkpoints of `result` that wait.
  void print_new_conditions(const ScanResult& result, std::vector<std::string> messages);
  bool has_found_other_framework() const { return has_found_other_framework_; }

 private:
  std::string explain_empty_scan(const ScanResult& result);

  const CheckpointScan& scan_;
  Duration delay_;
  std::map<std::string, MonotonicTime> print_times_;  // By message. MonotonicTime::max() once it is printed.
  bool has_found_other_framework_ = false;
};

}  // namespace obt
