// Jobs of a WorkerPool that have a result.
#pragma once

#include <future>

#include "base/platform/worker_pool.h"

namespace obt {

template <typename Job, typename Result = std::invoke_result_t<Job>>
std::future<Result> submit_future_job(WorkerPool& pool, Job job) {
  const auto task = std::make_shared<std::packaged_task<Result()>>(std::move(job));
  std::future<Result> result = task->get_future();
  pool.submit_job([task] { (*task)(); });
  return result;
}

}  // namespace obt
