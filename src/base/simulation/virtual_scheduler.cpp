#include "base/simulation/virtual_scheduler.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

namespace obt {
namespace {

constexpr std::uint64_t kMaximumSimultaneousCallbacks = 2'000'000;

}  // namespace

void VirtualScheduler::schedule_at(Duration elapsed_time, std::function<void()> callback, const void* owner) {
  heap_.push_back({std::max(elapsed_time, elapsed_time_), next_sequence_++, owner, std::move(callback)});
  std::push_heap(heap_.begin(), heap_.end(), std::greater{});
}

void VirtualScheduler::schedule_after(Duration delay, std::function<void()> callback, const void* owner) {
  schedule_at(elapsed_time_ + delay, std::move(callback), owner);
}

void VirtualScheduler::cancel_callbacks(const void* owner) {
  // The callbacks are destroyed last, because the destructors of their captures may call this scheduler.
  std::vector<std::function<void()>> cancelled_callbacks;
  for (Entry& entry : heap_) {
    if (entry.owner == owner) cancelled_callbacks.push_back(std::move(entry.callback));
  }
  std::erase_if(heap_, [&](const Entry& entry) { return entry.owner == owner; });
  std::make_heap(heap_.begin(), heap_.end(), std::greater{});
}

void VirtualScheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool VirtualScheduler::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration end_time = elapsed_time_ + timeout;
  while (!condition()) {
    if (heap_.empty() || heap_.front().time > end_time) {
      elapsed_time_ = std::max(elapsed_time_, end_time);
      return false;
    }
    run_next_callback();
  }
  return true;
}

void VirtualScheduler::run_next_callback() {
  std::pop_heap(heap_.begin(), heap_.end(), std::greater{});
  const Entry entry = std::move(heap_.back());
  heap_.pop_back();
  simultaneous_callback_count_ = entry.time == elapsed_time_ ? simultaneous_callback_count_ + 1 : 0;
  if (simultaneous_callback_count_ > kMaximumSimultaneousCallbacks) {
    throw std::logic_error(fmt::format("livelock: {} callbacks ran at virtual time {:.6f} s",
                                       simultaneous_callback_count_, to_seconds(elapsed_time_)));
  }
  elapsed_time_ = entry.time;
  entry.callback();
}

}  // namespace obt
