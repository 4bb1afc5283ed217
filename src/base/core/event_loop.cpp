#include "base/core/event_loop.h"

namespace obt {

Timer::Timer(EventLoop& loop, std::function<void()> callback)
    : loop_(loop), state_(std::make_shared<State>(State{std::move(callback), std::nullopt})) {}

void Timer::arm_at(MonotonicTime time) {
  if (state_->expiry && *state_->expiry <= time) return;
  state_->expiry = time;
  loop_.schedule_callback(time, [weak_state = std::weak_ptr(state_), time] {
    const std::shared_ptr<State> state = weak_state.lock();
    if (!state || state->expiry != time) return;
    state->expiry.reset();
    state->callback();
  });
}

}  // namespace obt
