#include "programs/lab/runner/node_process.h"

#include <fcntl.h>

#include <csignal>
#include <fstream>

#include "programs/lab/output_file.h"

namespace obt {
namespace {

// Resolved once: the link gets a suffix when a build replaces the file.
const Path& get_program_path() {
  static const Path path = std::filesystem::read_symlink("/proc/self/exe");
  return path;
}

std::string read_last_line(const Path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

}  // namespace

void NodeProcess::start_process() {
  const std::scoped_lock lock(mutex_);
  const FileDescriptor log(
      open(directory_.get_log_path(name_).c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
      "open a node's log");
  process_.emplace(
      ProcessOptions{.arguments = {get_program_path(), "serve", "--node", name_, "--cluster",
                                   directory_.get_path() / "cluster.toml", "--trace", get_trace_path(),
                                   "--clock-offset-file", get_clock_offset_path(), "--sync-delay",
                                   std::to_string(to_seconds(sync_delay_))},
                     .input_descriptor = directory_.get_lifetime_descriptor(),
                     .output_descriptor = log.get()});
  is_paused_ = false;
  is_kill_requested_ = false;
  write_output_file(directory_.get_working_path(name_ + ".pid"), fmt::format("{}\n", process_->get_id()));
}

void NodeProcess::request_kill() {
  const std::scoped_lock lock(mutex_);
  detect_exit();
  is_kill_requested_ = true;
  if (process_) process_->request_kill();
}

void NodeProcess::kill_process() {
  request_kill();
  const std::scoped_lock lock(mutex_);
  if (process_) reap_process();
}

void NodeProcess::pause_process() {
  const std::scoped_lock lock(mutex_);
  is_paused_ = true;
  if (process_) process_->pause_process();
}

void NodeProcess::resume_process() {
  const std::scoped_lock lock(mutex_);
  is_paused_ = false;
  if (process_) process_->send_signal(SIGCONT);
}

void NodeProcess::set_clock_offset(Duration offset) {
  const std::scoped_lock lock(mutex_);
  write_output_file(get_clock_offset_path(), fmt::format("{}\n", to_seconds(offset)));
  if (process_) process_->send_signal(SIGHUP);
}

bool NodeProcess::is_responsive() const {
  const std::scoped_lock lock(mutex_);
  return process_ && !is_paused_;
}

std::optional<std::string> NodeProcess::take_unexpected_exit() {
  const std::scoped_lock lock(mutex_);
  detect_exit();
  return std::exchange(unexpected_exit_, std::nullopt);
}

ResourceUsage NodeProcess::take_usage() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(usage_, {});
}

void NodeProcess::reap_process() {
  process_->wait_for_exit();
  usage_.cpu_seconds += process_->get_usage().cpu_seconds;
  usage_.peak_rss_bytes = std::max(usage_.peak_rss_bytes, process_->get_usage().peak_rss_bytes);
  process_.reset();
}

void NodeProcess::detect_exit() {
  if (!process_ || is_kill_requested_ || !process_->has_exited()) return;
  const Path log_path = directory_.get_log_path(name_);
  unexpected_exit_ = fmt::format("node {} exited with {}; {} ends with: {}", name_,
                                 describe_wait_status(process_->wait_for_exit()), log_path.string(),
                                 read_last_line(log_path));
  reap_process();
}

}  // namespace obt
