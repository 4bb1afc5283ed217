#include "base/core/parallel_jobs.h"

#include <sched.h>

#include <future>
#include <vector>

namespace obt {

int count_usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

void run_parallel_jobs(std::size_t job_count, const std::function<void(std::size_t)>& run_job,
                       int thread_count) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_remaining_jobs = [&] {
    for (std::size_t index = next_index++; index < job_count; index = next_index++) run_job(index);
  };
  std::vector<std::future<void>> workers;  // Their destructors wait.
  // A worker for which the system refuses a thread is deferred, and then finds no job.
  while (workers.size() + 1 < std::min<std::size_t>(job_count, thread_count))
    workers.push_back(std::async(std::launch::async | std::launch::deferred, run_remaining_jobs));
  run_remaining_jobs();
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace obt
