// The successive `obt serve` processes of one node. Thread-safe.
#pragma once

#include <mutex>

#include "programs/lab/runner/run_directory.h"

namespace obt {

class NodeProcess {
 public:
  NodeProcess(const RunDirectory& directory, std::string name, Duration sync_delay)
      : directory_(directory), name_(std::move(name)), sync_delay_(sync_delay) {}

  void start_process();
  // These do nothing while no process runs.
  void request_kill();
  void kill_process();  // Also waits for the exit.
  void pause_process();
  void resume_process();

  void set_clock_offset(Duration offset);  // Also applies to later processes.
  bool is_responsive() const;              // Running and not paused.
  // Describes, once, an exit that the lab did not cause.
  std::optional<std::string> take_unexpected_exit();
  ResourceUsage take_usage();  // Of the processes that have ended since the last call.
  Path get_trace_path() const { return directory_.get_working_path(name_ + ".trace"); }

 private:
  Path get_clock_offset_path() const { return directory_.get_working_path(name_ + ".clock_offset"); }
  void reap_process();
  void detect_exit();

  const RunDirectory& directory_;
  std::string name_;
  Duration sync_delay_;
  mutable std::mutex mutex_;
  std::optional<ChildProcess> process_;
  bool is_paused_ = false;
  bool is_kill_requested_ = false;
  std::optional<std::string> unexpected_exit_;
  ResourceUsage usage_;
};

}  // namespace obt
