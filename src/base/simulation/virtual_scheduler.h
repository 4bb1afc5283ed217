// A single-threaded queue of callbacks in virtual time.
#pragma once

#include <functional>
#include <vector>

#include "base/core/units.h"

namespace obt {

// The wall time of every simulated clock at virtual time 0.
inline constexpr WallTime kSimulationEpoch = std::chrono::sys_days(std::chrono::year(2027) / 1 / 1);

class VirtualScheduler {
 public:
  Duration get_elapsed_time() const { return elapsed_time_; }

  // Callbacks with equal times run in the order of scheduling. A time in the past means now.
  void schedule_at(Duration elapsed_time, std::function<void()> callback, const void* owner = nullptr);
  void schedule_after(Duration delay, std::function<void()> callback, const void* owner = nullptr);
  void cancel_callbacks(const void* owner);

  // These throw std::logic_error if callbacks keep scheduling each other without advancing the time.
  void run_for(Duration duration);
  // Tests `condition` after every callback. Returns false if `timeout` elapses first.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

 private:
  struct Entry {
    Duration time;
    std::uint64_t sequence = 0;
    const void* owner = nullptr;
    std::function<void()> callback;

    bool operator>(const Entry& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  void run_next_callback();

  Duration elapsed_time_{};
  std::uint64_t next_sequence_ = 0;
  std::uint64_t simultaneous_callback_count_ = 0;
  std::vector<Entry> heap_;
};

}  // namespace obt
