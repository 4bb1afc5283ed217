// Worker threads that start on demand and exit when idle.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

namespace obt {

class WorkerPool {
 public:
  WorkerPool(const char* thread_name, std::size_t maximum_thread_count)
      : thread_name_(thread_name), maximum_thread_count_(maximum_thread_count) {}
  ~WorkerPool() { stop_workers(); }

  // Thread-safe. Jobs start in the order of submission. If the pool has no thread and the system refuses one,
  // the job runs within this call.
  void submit_job(std::function<void()> job);
  bool try_submit_job(std::function<void()>&& job);  // In that case it returns false, and leaves `job`.
  // Calls run_job(index) for each index below job_count, on this thread and on the workers that become free,
  // at most `concurrency` at once. A thread takes no job after an exception, which is rethrown once none is
  // running.
  void run_jobs(std::size_t job_count, std::size_t concurrency,
                const std::function<void(std::size_t)>& run_job);
  void stop_workers();  // Waits for running jobs and discards the others.

 private:
  void run_worker();
  bool wait_for_job(std::unique_lock<std::mutex>& lock);

  const char* thread_name_;
  std::size_t maximum_thread_count_;
  std::mutex mutex_;
  std::condition_variable exit_condition_;
  std::deque<std::function<void()>> jobs_;
  // A stack: a light load stays on one thread with a warm cache, and the other threads time out.
  std::vector<std::condition_variable*> idle_workers_;
  std::size_t thread_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace obt
