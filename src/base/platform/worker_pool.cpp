#include "base/platform/worker_pool.h"

#include <memory>
#include <system_error>
#include <thread>
#include <utility>

namespace obt {
namespace {

constexpr std::chrono::seconds kIdleTimeout{5};

}  // namespace

void WorkerPool::submit_job(std::function<void()> job) {
  if (!try_submit_job(std::move(job))) job();  // NOLINT(bugprone-use-after-move)
}

bool WorkerPool::try_submit_job(std::function<void()>&& job) {
  const std::scoped_lock lock(mutex_);
  if (is_stopping_) return true;
  if (!idle_workers_.empty()) {
    idle_workers_.back()->notify_one();
    idle_workers_.pop_back();
  } else if (thread_count_ < maximum_thread_count_) {
    try {
      std::thread([this] { run_worker(); }).detach();
      ++thread_count_;
    } catch (const std::system_error&) {
      if (thread_count_ == 0) return false;
    }
  }
  jobs_.push_back(std::move(job));
  return true;
}

void WorkerPool::run_jobs(std::size_t job_count, std::size_t concurrency,
                          const std::function<void(std::size_t)>& run_job) {
  // A worker may get its turn after this call has returned.
  struct Batch {
    std::mutex mutex;
    std::condition_variable idle_condition;
    std::size_t next_index = 0;
    std::size_t running_count = 0;
    std::exception_ptr exception;
  };
  const auto batch = std::make_shared<Batch>();
  const auto run_remaining_jobs = [batch, job_count, &run_job] {
    std::unique_lock lock(batch->mutex);
    for (std::exception_ptr exception; !exception && batch->next_index < job_count;) {
      const std::size_t index = batch->next_index++;
      ++batch->running_count;
      lock.unlock();
      try {
        run_job(index);
      } catch (...) {
        exception = std::current_exception();
      }
      lock.lock();
      if (!batch->exception) batch->exception = exception;
      if (--batch->running_count == 0) batch->idle_condition.notify_one();
    }
  };
  for (std::size_t count = 1; count < std::min(job_count, concurrency); ++count)
    submit_job(run_remaining_jobs);
  run_remaining_jobs();
  std::unique_lock lock(batch->mutex);
  batch->next_index = job_count;
  batch->idle_condition.wait(lock, [&] { return batch->running_count == 0; });
  if (batch->exception) std::rethrow_exception(batch->exception);
}

void WorkerPool::stop_workers() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  jobs_.clear();
  for (std::condition_variable* worker : idle_workers_) worker->notify_one();
  exit_condition_.wait(lock, [&] { return thread_count_ == 0; });
}

bool WorkerPool::wait_for_job(std::unique_lock<std::mutex>& lock) {
  std::condition_variable condition;
  for (bool has_timed_out = false; jobs_.empty() && !is_stopping_ && !has_timed_out;) {
    idle_workers_.push_back(&condition);
    has_timed_out = condition.wait_for(lock, kIdleTimeout) == std::cv_status::timeout;
    std::erase(idle_workers_, &condition);
  }
  return !jobs_.empty();
}

void WorkerPool::run_worker() {
  pthread_setname_np(pthread_self(), thread_name_);
  std::unique_lock lock(mutex_);
  while (wait_for_job(lock)) {
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
  }
  --thread_count_;
  exit_condition_.notify_all();
}

}  // namespace obt
