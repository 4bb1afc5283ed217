#include "base/platform/worker_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <atomic>
#include <thread>

#include "base/core/parallel_jobs.h"

namespace obt {
namespace {

// While it exists, no thread can start, because its stack would exceed the address space.
class ThreadRefusal {
 public:
  ThreadRefusal() {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &stack_bytes_);
    set_stack_bytes(std::size_t{1} << 60);
  }
  ThreadRefusal(const ThreadRefusal&) = delete;
  ~ThreadRefusal() {
    set_stack_bytes(stack_bytes_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void set_stack_bytes(std::size_t stack_bytes) {
    pthread_attr_setstacksize(&attributes_, stack_bytes);
    pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_{};
  std::size_t stack_bytes_ = 0;
};

TEST(WorkerPoolRefusalTest, JobsRunAlthoughNoThreadCanStart) {
  const ThreadRefusal refusal;
  EXPECT_THROW(std::jthread([] {}), std::system_error);
  std::atomic<int> job_count = 0;
  WorkerPool pool("test", 4);
  pool.submit_job([&] { ++job_count; });
  pool.run_jobs(10, 4, [&](std::size_t) { ++job_count; });
  run_parallel_jobs(
      10, [&](std::size_t) { ++job_count; }, 4);
  EXPECT_EQ(job_count, 21);
}

}  // namespace
}  // namespace obt
