#include "programs/lab/runner/child_process.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <fstream>
#include <future>

#include "base/platform/file_descriptor.h"

namespace obt {
namespace {

constexpr int kExecFailureStatus = 127;

// Runs in the parent's memory, so it only makes system calls.
[[noreturn]] void execute_program(const ProcessOptions& options, char* const* arguments, pid_t parent_id) {
  if (options.is_killed_with_parent) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent_id) _exit(kExecFailureStatus);
  }
  setpgid(0, 0);
  // A SIGHUP stays pending until a starting node is ready to read it.
  sigset_t blocked_signals;
  sigemptyset(&blocked_signals);
  sigaddset(&blocked_signals, SIGHUP);
  sigprocmask(SIG_SETMASK, &blocked_signals, nullptr);
  dup2(options.input_descriptor, STDIN_FILENO);
  dup2(options.output_descriptor, STDOUT_FILENO);
  dup2(options.output_descriptor, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  execvp(arguments[0], arguments);
  _exit(kExecFailureStatus);
}

// posix_spawn() cannot set the parent-death signal, and fork() would stall the emulator on copy-on-write
// faults.
[[gnu::noinline]] pid_t fork_and_execute(const ProcessOptions& options, char* const* arguments) {
  const pid_t parent_id = getpid();
  const pid_t id = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (id == 0) execute_program(options, arguments, parent_id);
  return id;
}

pid_t spawn_process(const ProcessOptions& options) {
  std::vector<char*> arguments(options.arguments.size() + 1);
  std::ranges::transform(options.arguments, arguments.begin(),
                         [](const std::string& argument) { return const_cast<char*>(argument.c_str()); });
  return check_system_call(fork_and_execute(options, arguments.data()), "start a process");
}

void run_parent_thread(const ProcessOptions& options, std::promise<pid_t> promise) {
  try {
    const pid_t id = spawn_process(options);
    promise.set_value(id);
    siginfo_t information{};
    waitid(P_PID, id, &information, WEXITED | WNOWAIT);
  } catch (const Error&) {
    promise.set_exception(std::current_exception());
  }
}

// ru_maxrss would include the memory of the lab, which the child shared until its exec.
std::uint64_t read_peak_rss_bytes(pid_t id) {
  constexpr std::string_view kKey = "VmHWM:";
  std::ifstream status(fmt::format("/proc/{}/status", id));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kKey)) return std::stoull(line.substr(kKey.size())) * kKibibyte;
  }
  return 0;
}

Duration to_duration(timeval time) { return time.tv_sec * 1s + time.tv_usec * 1us; }

}  // namespace

ChildProcess::ChildProcess(const ProcessOptions& options)
    : is_killed_with_parent_(options.is_killed_with_parent) {
  std::promise<pid_t> promise;
  std::future<pid_t> id = promise.get_future();
  parent_thread_ = std::jthread(run_parent_thread, std::cref(options), std::move(promise));
  id_ = id.get();
}

ChildProcess::~ChildProcess() {
  if (is_killed_with_parent_) send_signal(SIGKILL);
  wait_for_exit();
}

void ChildProcess::send_signal(int number) const {
  if (!wait_status_) kill(id_, number);
}

void ChildProcess::pause_process() const {
  if (wait_status_) return;
  kill(id_, SIGSTOP);
  siginfo_t information{};
  waitid(P_PID, id_, &information, WSTOPPED | WEXITED | WNOWAIT);
}

void ChildProcess::request_kill() {
  if (!wait_status_) usage_.peak_rss_bytes = std::max(usage_.peak_rss_bytes, read_peak_rss_bytes(id_));
  send_signal(SIGKILL);
}

bool ChildProcess::has_exited() {
  if (!wait_status_) reap_process(WNOHANG);
  return wait_status_.has_value();
}

int ChildProcess::wait_for_exit() {
  while (!wait_status_) reap_process(0);
  return *wait_status_;
}

void ChildProcess::reap_process(int flags) {
  int status = 0;
  rusage usage{};
  const pid_t result = wait4(id_, &status, flags, &usage);
  if (result == 0 || (result < 0 && errno == EINTR)) return;
  wait_status_ = status;
  usage_.cpu_seconds = to_seconds(to_duration(usage.ru_utime) + to_duration(usage.ru_stime));
}

std::string describe_wait_status(int status) {
  if (WIFSIGNALED(status))
    return fmt::format("signal {} ({})", WTERMSIG(status), strsignal(WTERMSIG(status)));
  return fmt::format("status {}", WEXITSTATUS(status));
}

}  // namespace obt
