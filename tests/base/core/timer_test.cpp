#include <gmock/gmock.h>

#include "base/simulation/simulated_event_loop.h"

namespace obt {
namespace {

using testing::ElementsAre;

struct TimerTest : testing::Test {
  VirtualScheduler scheduler;
  SimulatedEventLoop loop{scheduler};
  std::vector<Duration> expiry_times;
  std::unique_ptr<Timer> timer =
      std::make_unique<Timer>(loop, [this] { expiry_times.push_back(scheduler.get_elapsed_time()); });
};

TEST_F(TimerTest, ExpiresOnceAtEarliestTime) {
  timer->arm_after(5s);
  timer->arm_after(2s);
  timer->arm_after(7s);
  scheduler.run_for(10s);
  EXPECT_THAT(expiry_times, ElementsAre(2s));
  EXPECT_FALSE(timer->is_armed());
}

TEST_F(TimerTest, CancelAllowsLaterExpiry) {
  timer->arm_after(1s);
  timer->cancel();
  timer->arm_after(3s);
  scheduler.run_for(10s);
  EXPECT_THAT(expiry_times, ElementsAre(3s));
}

TEST_F(TimerTest, DestructionCancels) {
  timer->arm_after(1s);
  timer.reset();
  scheduler.run_for(10s);
  EXPECT_TRUE(expiry_times.empty());
}

TEST_F(TimerTest, CallbackMayRearmAndDestroyTimer) {
  timer = std::make_unique<Timer>(loop, [this] {
    timer->arm_after(1s);
    if (!expiry_times.empty()) timer.reset();
    expiry_times.push_back(scheduler.get_elapsed_time());
  });
  timer->arm_after(1s);
  scheduler.run_for(10s);
  EXPECT_THAT(expiry_times, ElementsAre(1s, 2s));
}

}  // namespace
}  // namespace obt
