// The real-time clock of one run, with waits that end when the run does. Thread-safe.
#pragma once

#include <condition_variable>
#include <mutex>

#include "base/core/units.h"

namespace obt {

// The scenario's time 0 on both clocks.
struct RunOrigin {
  MonotonicTime monotonic_time;
  WallTime wall_time;
};

class RunClock {
 public:
  explicit RunClock(RunOrigin origin) : origin_(origin) {}

  const RunOrigin& get_origin() const { return origin_; }
  Duration get_time() const { return std::chrono::steady_clock::now() - origin_.monotonic_time; }

  // Both return false once the run is stopped.
  bool wait_until(Duration time) {
    std::unique_lock lock(mutex_);
    return !condition_.wait_until(lock, origin_.monotonic_time + time, [this] { return is_stopped_; });
  }
  bool wait_for(Duration delay) { return wait_until(get_time() + delay); }

  bool is_stopped() {
    const std::scoped_lock lock(mutex_);
    return is_stopped_;
  }
  void stop_run() {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
    condition_.notify_all();
  }

 private:
  RunOrigin origin_;
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_stopped_ = false;
};

}  // namespace obt
