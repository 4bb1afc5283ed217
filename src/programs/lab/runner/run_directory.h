// The output directory of one run: exclusive use, and deletion of the run's working data.
#pragma once

#include "base/platform/file_descriptor.h"
#include "programs/lab/runner/child_process.h"

namespace obt {

enum class Retention {
  kEverything,
  kResults,  // Visible files, logs and reports.
  kNothing,
};

// A separate process deletes the data once the lab and all nodes have closed the lifetime pipe, so the
// deletion also follows a SIGKILL of the lab. The destructor waits for it.
class RunDirectory {
 public:
  // Replaces an earlier run's output. Throws if the directory is in use, or if a run would overwrite other
  // files.
  RunDirectory(const Path& path, Retention retention);

  const Path& get_path() const { return path_; }
  Path get_log_path(const std::string& node_name) const { return path_ / "logs" / (node_name + ".log"); }
  Path get_working_path(const std::string& name) const { return path_ / "run" / name; }
  Path get_lost_inbox_path(const std::string& name) const { return path_ / "lost_inboxes" / name; }
  int get_lifetime_descriptor() const { return lifetime_pipe_->get(); }

 private:
  Path path_;
  std::optional<ChildProcess> cleanup_process_;
  std::optional<FileDescriptor> lifetime_pipe_;  // Closed before cleanup_process_ is awaited.
};

}  // namespace obt
