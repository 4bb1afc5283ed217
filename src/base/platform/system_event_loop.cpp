#include "base/platform/system_event_loop.h"

#include <malloc.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

namespace obt {
namespace {

constexpr Duration kIdleCheckInterval = 5s;
const auto kHeapStart = reinterpret_cast<std::uintptr_t>(sbrk(0));
constexpr std::uint64_t kMaximumIdleJobCount = 10;  // In one interval.

}  // namespace

SystemEventLoop::SystemEventLoop(HeapTrimming heap_trimming)
    : heap_trimming_(heap_trimming),
      wake_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "create an eventfd") {
  watch_descriptor(wake_event_.get(), [this] {
    eventfd_t count = 0;
    eventfd_read(wake_event_.get(), &count);
  });
}

void SystemEventLoop::schedule_callback(MonotonicTime time, std::function<void()> callback) {
  timers_.emplace(time, std::move(callback));
}

void SystemEventLoop::submit_work(WorkLane lane, std::function<void()> work, Completion completion) {
  ++recent_job_count_;
  idle_timer_.arm_after(kIdleCheckInterval);
  pools_.at(static_cast<std::size_t>(lane))
      .submit_job([this, work = std::move(work), completion = std::move(completion)]() mutable {
        std::optional<Error> failure;
        try {
          work();
        } catch (const Error& error) {
          failure = error;
        } catch (const std::filesystem::filesystem_error& error) {
          failure = Error(ErrorCode::kIo, "{}", error.what());
        } catch (const std::system_error& error) {  // As when the system refuses a thread.
          failure = Error(ErrorCode::kUnavailable, "{}", error.what());
        }
        work = nullptr;  // Releases its captures before the completion runs.
        post_callback([completion = std::move(completion), failure] { completion(failure); });
      });
}

void SystemEventLoop::watch_descriptor(int descriptor, std::function<void()> handle_readable) {
  descriptors_.push_back({.fd = descriptor, .events = POLLIN});
  descriptor_handlers_.push_back(std::move(handle_readable));
}

void SystemEventLoop::suspend_descriptor(int descriptor, Duration duration) {
  std::ranges::find(descriptors_, descriptor, &pollfd::fd)->events = 0;
  resume_time_ = std::min(resume_time_, get_time() + duration);
}

void SystemEventLoop::post_callback(std::function<void()> callback) {
  {
    const std::lock_guard lock(posted_mutex_);
    if (is_stopped_) return;
    posted_callbacks_.push_back(std::move(callback));
    if (!std::exchange(needs_wake_event_, false)) return;
  }
  eventfd_write(wake_event_.get(), 1);
}

void SystemEventLoop::run_until_stopped() noexcept {
  idle_timer_.arm_after(kIdleCheckInterval);  // Releases the memory that parsing the configuration used.
  while (!is_stop_requested_) {
    poll_descriptors();
    run_posted_callbacks();
    run_due_timers();
    iteration_handler_();
  }
  discard_pending_work();
}

void SystemEventLoop::poll_descriptors() {
  const MonotonicTime now = get_time();
  const MonotonicTime wake_time = std::min(std::exchange(resume_time_, MonotonicTime::max()),
                                           timers_.empty() ? now + 24h : timers_.begin()->first);
  Duration timeout = std::max(wake_time, now) - now;
  {
    const std::lock_guard lock(posted_mutex_);
    if (!posted_callbacks_.empty()) timeout = 0s;
    needs_wake_event_ = timeout > 0s;
  }
  const timespec poll_timeout{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  const bool has_events = ppoll(descriptors_.data(), descriptors_.size(), &poll_timeout, nullptr) > 0;
  for (std::size_t index = 0; index < descriptors_.size(); ++index) {
    const bool was_suspended = std::exchange(descriptors_[index].events, POLLIN) == 0;
    if (was_suspended || (has_events && descriptors_[index].revents != 0)) descriptor_handlers_[index]();
  }
}

void SystemEventLoop::run_posted_callbacks() {
  std::vector<std::function<void()>> callbacks;
  {
    const std::lock_guard lock(posted_mutex_);
    needs_wake_event_ = false;
    callbacks.swap(posted_callbacks_);
  }
  for (const std::function<void()>& callback : callbacks) callback();
}

void SystemEventLoop::run_due_timers() {
  // The count is fixed first, because a callback may schedule another that is already due.
  for (auto count = std::distance(timers_.begin(), timers_.upper_bound(get_time())); count > 0; --count) {
    timers_.extract(timers_.begin()).mapped()();
  }
}

// The allocator keeps freed buffers for reuse (process_settings.h), which an idle node does not need.
void SystemEventLoop::release_memory_if_idle() {
  if (heap_trimming_ == HeapTrimming::kNever) return;
  if (std::exchange(recent_job_count_, 0) > kMaximumIdleJobCount)
    return idle_timer_.arm_after(kIdleCheckInterval);
  malloc_trim(0);
}

// khugepaged would otherwise fill the released ranges again. Each later bulk buffer renews its advice.
void SystemEventLoop::release_freed_memory() {
  auto* const end = static_cast<std::uint8_t*>(sbrk(0));
  const auto end_address = reinterpret_cast<std::uintptr_t>(end);
  const std::size_t size_bytes = end_address - kHeapStart + kHeapStart % getpagesize();
  madvise(end - size_bytes, size_bytes, MADV_NOHUGEPAGE);
  malloc_trim(0);
}

void SystemEventLoop::discard_pending_work() {
  for (WorkerPool& pool : pools_) pool.stop_workers();
  timers_.clear();
  std::vector<std::function<void()>> discarded_callbacks;
  const std::lock_guard lock(posted_mutex_);
  is_stopped_ = true;
  discarded_callbacks.swap(posted_callbacks_);
}

}  // namespace obt
