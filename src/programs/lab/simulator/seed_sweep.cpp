#include "programs/lab/simulator/seed_sweep.h"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <map>
#include <memory>
#include <regex>

#include "base/core/error.h"
#include "base/core/units.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumJobs = 1024;
constexpr std::size_t kMaximumFailures = 2000;

// In memory that the parent and the workers share.
struct SweepState {
  struct Failure {
    std::uint64_t seed;
    std::array<char, 500> message;
  };

  void add_failure(std::uint64_t seed, const std::string& message) {
    Failure& failure = failures.at(failure_count++);
    failure.seed = seed;
    message.copy(failure.message.data(), failure.message.size() - 1);
  }

  std::atomic<std::uint64_t> started_count;
  std::atomic<std::size_t> failure_count;
  std::array<std::uint64_t, kMaximumJobs> running_seeds;
  std::array<Failure, kMaximumFailures + kMaximumJobs> failures;
};

std::shared_ptr<SweepState> map_shared_state() {
  void* memory = mmap(nullptr, sizeof(SweepState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw Error(ErrorCode::kIo, "mmap failed: {}", std::strerror(errno));
  return {new (memory) SweepState{}, [](SweepState* state) { munmap(state, sizeof *state); }};
}

[[noreturn]] void run_worker(const SweepOptions& options, SweepState& state, std::size_t job_index) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  // Keep freed memory for the next seed: page faults would otherwise take much of the time.
  mallopt(M_TRIM_THRESHOLD, 256 * kMebibyte);
  mallopt(M_MMAP_THRESHOLD, 32 * kMebibyte);
  while (state.failure_count < kMaximumFailures) {
    const std::uint64_t index = state.started_count++;
    if (index >= options.seeds.size()) break;
    const std::uint64_t seed = state.running_seeds.at(job_index) = options.seeds.begin + index;
    alarm(options.timeout.count());
    try {
      if (const auto message = options.find_failure(seed)) state.add_failure(seed, *message);
    } catch (const std::exception& exception) {
      state.add_failure(seed, fmt::format("uncaught exception: {}", exception.what()));
    }
  }
  _exit(0);
}

pid_t start_worker(const SweepOptions& options, SweepState& state, std::size_t job_index) {
  const pid_t process_id = fork();
  if (process_id < 0) throw Error(ErrorCode::kIo, "fork failed: {}", std::strerror(errno));
  if (process_id == 0) run_worker(options, state, job_index);
  return process_id;
}

std::string describe_exit(int status) {
  if (WIFSIGNALED(status))
    return fmt::format("the process ended with the signal \"{}\"", strsignal(WTERMSIG(status)));
  return fmt::format("the process exited with status {}", WEXITSTATUS(status));
}

}  // namespace

std::string get_failure_kind(const std::string& message) {
  static const std::regex kValuePattern(R"(\{[^}]*\}|/[^ ]+|\b[0-9a-f]*[0-9][0-9a-f]*([-.:T][0-9]+)*)");
  return std::regex_replace(message, kValuePattern, "#");
}

SweepResult run_seed_sweep(const SweepOptions& options) {
  if (options.job_count == 0 || options.job_count > kMaximumJobs) {
    throw Error(ErrorCode::kInvalidArgument, "jobs={} is not from 1 to {}", options.job_count, kMaximumJobs);
  }
  const std::shared_ptr<SweepState> state = map_shared_state();
  std::map<pid_t, std::size_t> job_indexes;
  for (std::size_t index = 0; index < options.job_count; ++index)
    job_indexes[start_worker(options, *state, index)] = index;
  while (!job_indexes.empty()) {
    int status = 0;
    const auto job = job_indexes.extract(wait(&status));
    if (!job || status == 0) continue;
    state->add_failure(state->running_seeds.at(job.mapped()), describe_exit(status));
    job_indexes[start_worker(options, *state, job.mapped())] = job.mapped();
  }
  SweepResult result{.run_count = std::min<std::uint64_t>(state->started_count, options.seeds.size())};
  for (std::size_t index = 0; index < state->failure_count; ++index) {
    result.failures.push_back({state->failures.at(index).seed, state->failures.at(index).message.data()});
  }
  std::ranges::sort(result.failures, {}, &SeedFailure::seed);
  return result;
}

}  // namespace obt
