// The clock, timer and worker interface that protocol code runs on, for real or in virtual time.
#pragma once

#include <functional>
#include <memory>

#include "base/core/error.h"
#include "base/core/units.h"

namespace obt {

// Each lane has its own worker threads, so slow work in one lane does not delay another.
enum class WorkLane {
  kRead,     // Payload reads that feed a link.
  kWrite,    // Fragment verification and payload writes.
  kSync,     // Group commits.
  kArchive,  // Read-back verification and bulk writes to the object store.
  kRequest,  // Small object store requests, whose time is mostly latency.
};

// All protocol code of a node runs on the loop's thread, and only that thread may call these methods.
// A stopped loop finishes running work and calls nothing further, so callbacks may capture `this` of any
// object that is destroyed after the loop stops.
class EventLoop {
 public:
  using Completion = std::function<void(const std::optional<Error>&)>;

  virtual ~EventLoop() = default;
  virtual void release_freed_memory() {}  // To the kernel, even if the node is busy.
  virtual MonotonicTime get_time() const = 0;
  virtual WallTime get_wall_time() const = 0;  // May step in either direction.
  // Never calls back from within this call. Callbacks with equal times run in the order of scheduling.
  virtual void schedule_callback(MonotonicTime time, std::function<void()> callback) = 0;
  // Runs `work` on a worker thread, then `completion` on the loop's thread with the Error that `work` threw.
  // Jobs run concurrently and finish in any order. `work` must not wait for another job.
  virtual void submit_work(WorkLane lane, std::function<void()> work, Completion completion) = 0;
};

// A one-shot timer that can be armed repeatedly. Destroying it cancels it.
class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> callback);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  // Both keep an earlier expiry if the timer is already armed.
  void arm_at(MonotonicTime time);
  void arm_after(Duration delay) { arm_at(loop_.get_time() + delay); }
  void cancel() { state_->expiry.reset(); }
  bool is_armed() const { return state_->expiry.has_value(); }

 private:
  struct State {
    std::function<void()> callback;
    std::optional<MonotonicTime> expiry;
  };

  EventLoop& loop_;
  std::shared_ptr<State> state_;
};

}  // namespace obt
