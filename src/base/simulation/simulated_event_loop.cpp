#include "base/simulation/simulated_event_loop.h"

namespace obt {
namespace {

constexpr MonotonicTime kMonotonicEpoch{1000s};
constexpr Duration kMinimumWorkDelay = 1us;
constexpr int kSyncsPerJob = 2;

thread_local const SimulatedEventLoop* running_loop = nullptr;

}  // namespace

SimulatedEventLoop::SimulatedEventLoop(VirtualScheduler& scheduler, std::uint64_t seed, std::string name)
    : scheduler_(scheduler), random_(seed), name_(std::move(name)) {}

MonotonicTime SimulatedEventLoop::get_time() const { return kMonotonicEpoch + scheduler_.get_elapsed_time(); }

WallTime SimulatedEventLoop::get_wall_time() const {
  return kSimulationEpoch + scheduler_.get_elapsed_time() + wall_clock_offset_;
}

void SimulatedEventLoop::schedule_callback(MonotonicTime time, std::function<void()> callback) {
  enqueue_callback(std::max(time, kMonotonicEpoch) - kMonotonicEpoch, std::move(callback));
}

void SimulatedEventLoop::submit_work(WorkLane lane, std::function<void()> work, Completion completion) {
  const bool uses_store = lane == WorkLane::kArchive || lane == WorkLane::kRequest;
  const Duration maximum_delay = maximum_work_delay_ + (uses_store ? maximum_store_delay_ : 0s);
  const auto draw_delay = [&] { return kMinimumWorkDelay + random_.draw_duration(0s, maximum_delay); };
  const Duration work_time = scheduler_.get_elapsed_time() + draw_delay() +
                             (lane == WorkLane::kSync ? kSyncsPerJob * sync_delay_ : 0s);
  const Duration completion_delay = draw_delay();
  enqueue_callback(work_time, [this, completion_delay, work = std::move(work),
                               completion = std::move(completion)]() mutable {
    std::optional<Error> work_error;
    try {
      work();
    } catch (const Error& error) {
      work_error = error;
    }
    enqueue_callback(scheduler_.get_elapsed_time() + completion_delay,
                     [completion = std::move(completion), work_error] { completion(work_error); });
  });
}

void SimulatedEventLoop::run_callback(std::function<void()> callback) {
  if (is_stopped_) return;
  due_callbacks_.push_back(std::move(callback));
  run_due_callbacks();
}

void SimulatedEventLoop::resume() {
  is_paused_ = false;
  scheduler_.schedule_after(
      0s, [this] { run_due_callbacks(); }, this);
}

void SimulatedEventLoop::stop() {
  is_stopped_ = true;
  due_callbacks_.clear();
  scheduler_.cancel_callbacks(this);
  if (running_loop == this) running_loop = nullptr;
}

std::string_view SimulatedEventLoop::get_running_name() {
  return running_loop ? std::string_view(running_loop->name_) : std::string_view();
}

void SimulatedEventLoop::enqueue_callback(Duration elapsed_time, std::function<void()> callback) {
  if (is_stopped_) return;
  auto dispatch_callback = [this, callback = std::move(callback)]() mutable {
    run_callback(std::move(callback));
  };
  scheduler_.schedule_at(elapsed_time, std::move(dispatch_callback), this);
}

void SimulatedEventLoop::run_due_callbacks() {
  running_loop = this;
  while (!is_paused_ && !due_callbacks_.empty()) {
    const std::function<void()> callback = std::move(due_callbacks_.front());
    due_callbacks_.pop_front();
    callback();
  }
  running_loop = nullptr;
}

}  // namespace obt
