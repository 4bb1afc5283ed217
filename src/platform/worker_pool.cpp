#include "platform/worker_pool.h"

#include <thread>

namespace obt {
namespace {

constexpr std::chrono::seconds kIdleTimeout{5};

}  // namespace

void WorkerPool::submit_job(std::function<void()> job) {
  const std::lock_guard lock(mutex_);
  if (is_stopping_) return;
  jobs_.push_back(std::move(job));
  if (!idle_workers_.empty()) {
    idle_workers_.back()->notify_one();
    idle_workers_.pop_back();
  } else if (thread_count_ < maximum_thread_count_) {
    std::thread([this] { run_worker(); }).detach();
    ++thread_count_;
  }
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
