// Collects callbacks for another thread, so that one wake-up runs all of them, in order.
#pragma once

#include <utility>
#include <vector>

#include "base/core/event_loop.h"

namespace obt {

class CallbackBatch {
 public:
  using Callback = std::function<void()>;

  CallbackBatch(EventLoop& loop, std::function<void(Callback)> post_callback)
      : post_callback_(std::move(post_callback)), timer_(loop, [this] { post_callbacks(); }) {}

  void add_callback(Callback callback, Duration maximum_delay = 0s) {
    callbacks_.push_back(std::move(callback));
    timer_.arm_after(maximum_delay);
  }

 private:
  void post_callbacks() {
    post_callback_([callbacks = std::exchange(callbacks_, {})]() mutable {
      for (Callback& callback : callbacks) std::exchange(callback, nullptr)();  // Frees its bundle at once.
    });
  }

  std::function<void(Callback)> post_callback_;
  std::vector<Callback> callbacks_;
  Timer timer_;
};

}  // namespace obt
