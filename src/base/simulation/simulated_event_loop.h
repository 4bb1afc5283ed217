// One process's EventLoop on a VirtualScheduler.
#pragma once

#include <deque>

#include "base/core/event_loop.h"
#include "base/simulation/seeded_random.h"
#include "base/simulation/virtual_scheduler.h"

namespace obt {

// Create a new loop for each start of a process. The scheduler must outlive it.
class SimulatedEventLoop final : public EventLoop {
 public:
  explicit SimulatedEventLoop(VirtualScheduler& scheduler, std::uint64_t seed = 1, std::string name = {});
  SimulatedEventLoop(const SimulatedEventLoop&) = delete;
  SimulatedEventLoop& operator=(const SimulatedEventLoop&) = delete;
  ~SimulatedEventLoop() override { stop(); }

  MonotonicTime get_time() const override;  // Equal on all loops of a scheduler. It does not start at 0.
  WallTime get_wall_time() const override;  // kSimulationEpoch + elapsed time + offset.
  void schedule_callback(MonotonicTime time, std::function<void()> callback) override;
  // `work` runs atomically after a random delay, and `completion` after another.
  void submit_work(WorkLane lane, std::function<void()> work, Completion completion) override;

  // Runs an external event, such as a packet's arrival, at once or when a pause ends.
  void run_callback(std::function<void()> callback);
  void set_maximum_work_delay(Duration delay) { maximum_work_delay_ = delay; }
  void set_sync_delay(Duration delay) { sync_delay_ = delay; }
  void set_maximum_store_delay(Duration delay) {
    maximum_store_delay_ = delay;
  }  // For the object store's lanes.
  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }
  void pause() { is_paused_ = true; }  // Like SIGSTOP: callbacks and jobs that become due wait for resume().
  void resume();
  bool is_paused() const { return is_paused_; }
  void stop();  // Like SIGKILL: discards all callbacks and jobs, including later ones.

  // The name of the loop whose callback or job is running on this thread; empty if there is none.
  static std::string_view get_running_name();

 private:
  void enqueue_callback(Duration elapsed_time, std::function<void()> callback);
  void run_due_callbacks();

  VirtualScheduler& scheduler_;
  SeededRandom random_;
  std::string name_;
  Duration maximum_work_delay_ = 1ms;
  Duration sync_delay_{};
  Duration maximum_store_delay_{};
  Duration wall_clock_offset_{};
  bool is_paused_ = false;
  bool is_stopped_ = false;
  std::deque<std::function<void()>> due_callbacks_;
};

}  // namespace obt
