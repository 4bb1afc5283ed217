// A process that the lab started, in a process group of its own so that Ctrl-C reaches only the lab.
#pragma once

#include <sys/types.h>

#include <thread>

#include "programs/lab/analysis/observation.h"

namespace obt {

struct ProcessOptions {
  std::vector<std::string> arguments;  // The first is the program: a path, or a name in PATH.
  int input_descriptor = 0;
  int output_descriptor = 2;  // For standard output and standard error.
  // True: it gets SIGKILL when the lab exits, and from ~ChildProcess. False: ~ChildProcess waits.
  bool is_killed_with_parent = true;
};

class ChildProcess {
 public:
  explicit ChildProcess(const ProcessOptions& options);
  ChildProcess(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t get_id() const { return id_; }
  void send_signal(int number) const;
  void pause_process() const;  // Returns once all its threads have stopped.
  void request_kill();         // Samples its peak memory, then sends SIGKILL.
  bool has_exited();
  int wait_for_exit();                                       // Returns the status of wait(2).
  const ResourceUsage& get_usage() const { return usage_; }  // Complete after its exit.

 private:
  void reap_process(int flags);

  pid_t id_ = 0;
  bool is_killed_with_parent_;
  std::optional<int> wait_status_;
  ResourceUsage usage_;
  // The kernel sends the parent-death signal when the thread that started the child ends.
  std::jthread parent_thread_;
};

std::string describe_wait_status(int status);

}  // namespace obt
