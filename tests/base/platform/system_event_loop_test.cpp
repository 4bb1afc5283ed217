#include "base/platform/system_event_loop.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <latch>
#include <thread>

namespace obt {
namespace {

TEST(SystemEventLoopTest, RunsTimersByTimeThenByOrderOfScheduling) {
  SystemEventLoop loop;
  const MonotonicTime end = loop.get_time() + 5ms;
  std::vector<int> order;
  loop.schedule_callback(end, [&] { loop.request_stop(); });
  loop.schedule_callback(end - 1ms, [&] { order.push_back(2); });
  loop.schedule_callback(end - 1ms, [&] { order.push_back(3); });
  loop.schedule_callback(end - 2ms, [&] { order.push_back(1); });
  loop.run_until_stopped();
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3));
  EXPECT_GE(loop.get_time(), end);
}

TEST(SystemEventLoopTest, DeliversASystemErrorOfAWorkerAsUnavailability) {
  SystemEventLoop loop;
  std::optional<ErrorCode> code;
  loop.submit_work(
      WorkLane::kRequest, [] { throw std::system_error(EAGAIN, std::generic_category()); },
      [&](const std::optional<Error>& error) {
        code = error->get_code();
        loop.request_stop();
      });
  loop.run_until_stopped();
  EXPECT_EQ(code, ErrorCode::kUnavailable);
}

TEST(SystemEventLoopTest, DeliversAWorkersErrorDespiteATimerThatIsAlwaysDue) {
  SystemEventLoop loop;
  std::function<void()> reschedule = [&] { loop.schedule_callback({}, reschedule); };
  reschedule();
  std::optional<ErrorCode> code;
  std::thread::id completion_thread;
  loop.submit_work(
      WorkLane::kSync, [] { throw Error(ErrorCode::kIo, "failed"); },
      [&](const std::optional<Error>& error) {
        code = error->get_code();
        completion_thread = std::this_thread::get_id();
        loop.request_stop();
      });
  loop.run_until_stopped();
  EXPECT_EQ(code, ErrorCode::kIo);
  EXPECT_EQ(completion_thread, std::this_thread::get_id());
}

TEST(SystemEventLoopTest, ResumesASuspendedDescriptor) {
  SystemEventLoop loop;
  const FileDescriptor readable(eventfd(1, EFD_CLOEXEC), "create an eventfd");
  std::vector<MonotonicTime> times;
  loop.watch_descriptor(readable.get(), [&] {
    times.push_back(loop.get_time());
    loop.suspend_descriptor(readable.get(), 5ms);
    if (times.size() == 2) loop.request_stop();
  });
  loop.run_until_stopped();
  EXPECT_GE(times[1] - times[0], 5ms);
}

TEST(SystemEventLoopTest, ABlockedLaneDoesNotDelayAnother) {
  constexpr int kJobCount = 100;
  SystemEventLoop loop;
  std::latch read_finished(1);
  int completed_count = 0;
  const auto count_completion = [&](const std::optional<Error>&) {
    if (++completed_count > kJobCount) loop.request_stop();
  };
  for (int index = 0; index < kJobCount; ++index) {
    loop.submit_work(
        WorkLane::kArchive, [&] { read_finished.wait(); }, count_completion);
  }
  loop.submit_work(
      WorkLane::kRead, [&] { read_finished.count_down(); }, count_completion);
  loop.run_until_stopped();
  EXPECT_EQ(completed_count, kJobCount + 1);
}

TEST(SystemEventLoopTest, LosesNoCallbackPostedFromOtherThreads) {
  constexpr int kPostCount = 20'000;
  SystemEventLoop loop;
  int run_count = 0;
  const auto post_callbacks = [&] {
    for (int index = 0; index < kPostCount; ++index) {
      loop.post_callback([&] {
        if (++run_count == 2 * kPostCount) loop.request_stop();
      });
    }
  };
  const std::jthread first(post_callbacks);
  const std::jthread second(post_callbacks);
  loop.run_until_stopped();
  EXPECT_EQ(run_count, 2 * kPostCount);
}

}  // namespace
}  // namespace obt
