#include "base/platform/worker_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "base/core/parallel_jobs.h"
#include "base/platform/thread_refusal.h"

namespace obt {
namespace {

TEST(WorkerPoolRefusalTest, JobsRunAlthoughNoThreadCanStart) {
  const ThreadRefusal refusal;
  EXPECT_THROW(std::jthread([] {}), std::system_error);
  std::atomic<int> job_count = 0;
  WorkerPool pool("test", 4);
  pool.submit_job([&] { ++job_count; });
  EXPECT_FALSE(pool.try_submit_job([&] { ++job_count; }));
  pool.run_jobs(10, 4, [&](std::size_t) { ++job_count; });
  run_parallel_jobs(
      10, [&](std::size_t) { ++job_count; }, 4);
  EXPECT_EQ(job_count, 21);
}

}  // namespace
}  // namespace obt
