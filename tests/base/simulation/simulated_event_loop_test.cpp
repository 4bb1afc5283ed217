#include "base/simulation/simulated_event_loop.h"

#include <gmock/gmock.h>

namespace obt {
namespace {

using testing::ElementsAre;

std::vector<int> record_completion_order(std::uint64_t seed) {
  VirtualScheduler scheduler;
  SimulatedEventLoop loop(scheduler, seed);
  std::vector<int> order;
  for (int index = 0; index < 10; ++index) {
    loop.submit_work(
        WorkLane::kWrite, [] {}, [&order, index](const auto&) { order.push_back(index); });
  }
  scheduler.run_for(1s);
  return order;
}

struct SimulatedEventLoopTest : testing::Test {
  void schedule_value(Duration delay, int value) {
    loop.schedule_callback(loop.get_time() + delay, [this, value] { values.push_back(value); });
  }

  VirtualScheduler scheduler;
  SimulatedEventLoop loop{scheduler};
  std::vector<int> values;
};

TEST_F(SimulatedEventLoopTest, SeedDeterminesCompletionOrder) {
  EXPECT_EQ(record_completion_order(1), record_completion_order(1));
  EXPECT_NE(record_completion_order(1), record_completion_order(2));
}

TEST_F(SimulatedEventLoopTest, CompletionReceivesError) {
  std::optional<Error> result;
  loop.submit_work(
      WorkLane::kSync, [] { throw Error(ErrorCode::kIo, "failure"); },
      [&](const std::optional<Error>& error) { result = error; });
  ASSERT_TRUE(scheduler.run_until([&] { return result.has_value(); }, 1s));
  EXPECT_EQ(result->get_code(), ErrorCode::kIo);
}

TEST_F(SimulatedEventLoopTest, PauseDefersCallbacksInOrder) {
  schedule_value(2s, 3);
  schedule_value(1s, 1);
  schedule_value(1s, 2);
  loop.pause();
  scheduler.run_for(5s);
  EXPECT_TRUE(values.empty());
  loop.resume();
  scheduler.run_for(0s);
  EXPECT_THAT(values, ElementsAre(1, 2, 3));
}

TEST_F(SimulatedEventLoopTest, StopDiscardsOnlyOwnCallbacks) {
  schedule_value(1s, 1);
  scheduler.schedule_after(1s, [&] { values.push_back(2); });
  loop.stop();
  schedule_value(1s, 3);
  scheduler.run_for(5s);
  EXPECT_THAT(values, ElementsAre(2));
}

TEST_F(SimulatedEventLoopTest, ClockOffsetChangesOnlyWallTime) {
  const MonotonicTime start_time = loop.get_time();
  loop.set_wall_clock_offset(-60s);
  scheduler.run_for(5s);
  EXPECT_EQ(loop.get_time(), start_time + 5s);
  EXPECT_EQ(loop.get_wall_time(), kSimulationEpoch - 55s);
}

TEST_F(SimulatedEventLoopTest, DetectsLivelock) {
  Timer timer(loop, [&] { timer.arm_after(0s); });
  timer.arm_after(0s);
  EXPECT_THROW(scheduler.run_for(1s), std::logic_error);
}

}  // namespace
}  // namespace obt
