// Runs independent jobs on the cores that the process may use.
#pragma once

#include <functional>

namespace obt {

int count_usable_cores();

// Calls run_job(index) for each index below job_count. Rethrows a job's exception after all threads have
// ended.
void run_parallel_jobs(std::size_t job_count, const std::function<void(std::size_t)>& run_job,
                       int thread_count = count_usable_cores());

}  // namespace obt
