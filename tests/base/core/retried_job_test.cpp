#include "base/core/retried_job.h"

#include <gmock/gmock.h>

#include "base/simulation/simulated_event_loop.h"

namespace obt {
namespace {

using testing::ElementsAre;

struct RetriedJobTest : testing::Test {
  RetriedJobTest() { loop.set_maximum_work_delay(0s); }

  JobAttempt prepare_attempt() {
    if (!has_work) return {};
    start_times.push_back(std::chrono::floor<std::chrono::milliseconds>(scheduler.get_elapsed_time()));
    return {[this] {
              if (during_work) std::exchange(during_work, nullptr)();
              if (is_failing) throw Error(ErrorCode::kIo, "timeout");
            },
            [this] { ++success_count; }, [this](const Error&) { ++failure_count; }};
  }

  VirtualScheduler scheduler;
  SimulatedEventLoop loop{scheduler};
  ProblemRegistry problems;
  std::vector<Duration> start_times;
  std::function<void()> during_work;
  bool has_work = true;
  bool is_failing = false;
  int success_count = 0;
  int failure_count = 0;
  std::unique_ptr<RetriedJob> job = std::make_unique<RetriedJob>(
      loop, problems,
      RetryOptions{
          .subject = "plans", .action = "list plans/", .first_retry_delay = 1s, .maximum_retry_delay = 4s},
      [this] { return prepare_attempt(); });
};

TEST_F(RetriedJobTest, DoublesDelayUpToMaximumDespiteNewRequests) {
  is_failing = true;
  for (int index = 0; index < 24; ++index) {
    job->schedule_attempt();
    scheduler.run_for(499ms);
  }
  EXPECT_THAT(start_times, ElementsAre(0s, 1s, 3s, 7s, 11s));
  EXPECT_EQ(failure_count, 5);
}

TEST_F(RetriedJobTest, ListsProblemFromProblemDelayUntilSuccess) {
  is_failing = true;
  job->schedule_attempt();
  scheduler.run_for(2s);
  EXPECT_TRUE(job->get_last_error());
  EXPECT_TRUE(problems.list_problems(1).empty());
  scheduler.run_for(2s);
  EXPECT_EQ(problems.list_problems(1).at(0).examples.at(0).message, "cannot list plans/: timeout");
  is_failing = false;
  scheduler.run_for(1min);
  EXPECT_EQ(success_count, 1);
  EXPECT_FALSE(job->get_last_error());
  EXPECT_TRUE(problems.list_problems(1).empty());
}

TEST_F(RetriedJobTest, RequestDuringAttemptCausesOneMoreAttempt) {
  during_work = [this] { job->schedule_attempt(); };
  job->schedule_attempt();
  job->schedule_attempt();
  scheduler.run_for(1min);
  EXPECT_EQ(success_count, 2);
}

TEST_F(RetriedJobTest, ClearsProblemWhenNoWorkRemains) {
  is_failing = true;
  job->schedule_attempt();
  scheduler.run_for(4s);
  has_work = false;
  scheduler.run_for(1min);
  EXPECT_EQ(start_times.size(), 3);
  EXPECT_TRUE(problems.list_problems(1).empty());
}

TEST_F(RetriedJobTest, DestructionClearsProblemAndCancelsCallbacks) {
  is_failing = true;
  job->schedule_attempt();
  scheduler.run_for(4s);
  during_work = [this] { job.reset(); };
  scheduler.run_for(1min);
  EXPECT_EQ(start_times.size(), 4);
  EXPECT_EQ(failure_count, 3);
  EXPECT_TRUE(problems.list_problems(1).empty());
}

}  // namespace
}  // namespace obt
