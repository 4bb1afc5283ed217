// The EventLoop of a real node: system clocks, ppoll() and worker threads.
#pragma once

#include <poll.h>

#include <atomic>
#include <map>

#include "base/core/event_loop.h"
#include "base/platform/file_descriptor.h"
#include "base/platform/worker_pool.h"

namespace obt {

enum class HeapTrimming { kWhenIdle, kNever };

// Each iteration runs every readable descriptor's handler once, the posted callbacks, and the timers that are
// due, so none of them can starve the others.
class SystemEventLoop final : public EventLoop {
 public:
  explicit SystemEventLoop(HeapTrimming heap_trimming = HeapTrimming::kWhenIdle);

  MonotonicTime get_time() const override { return std::chrono::steady_clock::now(); }
  WallTime get_wall_time() const override { return std::chrono::system_clock::now() + wall_clock_offset_; }
  void schedule_callback(MonotonicTime time, std::function<void()> callback) override;
  void submit_work(WorkLane lane, std::function<void()> work, Completion completion) override;

  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }
  // Level-triggered. Call it before run_until_stopped().
  void watch_descriptor(int descriptor, std::function<void()> handle_readable);
  // The descriptor does not wake the loop for `duration`. Its handler runs at the next wake-up, readable or
  // not.
  void suspend_descriptor(int descriptor, Duration duration);
  // The handler runs at the end of each iteration.
  void set_iteration_handler(std::function<void()> handler) { iteration_handler_ = std::move(handler); }
  void post_callback(std::function<void()> callback);  // Thread-safe.
  void request_stop() { is_stop_requested_ = true; }
  // Ends with discard_pending_work().
  // An exception from a callback terminates the process, because protocol state may be inconsistent.
  void run_until_stopped() noexcept;
  void discard_pending_work();  // Waits for running work and destroys all pending callbacks.
  bool is_stopped() const { return is_stopped_; }  // Thread-safe.

  void release_freed_memory() override;

 private:
  void poll_descriptors();
  void run_posted_callbacks();
  void run_due_timers();
  void release_memory_if_idle();

  HeapTrimming heap_trimming_;
  FileDescriptor wake_event_;
  std::vector<pollfd> descriptors_;
  std::vector<std::function<void()>> descriptor_handlers_;
  std::multimap<MonotonicTime, std::function<void()>> timers_;
  MonotonicTime resume_time_ = MonotonicTime::max();  // Of suspended descriptors.
  std::function<void()> iteration_handler_ = [] {};
  Duration wall_clock_offset_{};
  bool is_stop_requested_ = false;
  std::uint64_t recent_job_count_ = 0;
  Timer idle_timer_{*this, [this] { release_memory_if_idle(); }};

  std::mutex posted_mutex_;  // Guards the next three members.
  std::vector<std::function<void()>> posted_callbacks_;
  bool needs_wake_event_ = false;
  std::atomic<bool> is_stopped_ = false;

  // Indexed by WorkLane.
  std::array<WorkerPool, 5> pools_{
      {{"obt-read", 16}, {"obt-write", 8}, {"obt-sync", 32}, {"obt-archive", 16}, {"obt-request", 256}}};
};

}  // namespace obt
