// The order in which an overloaded gateway stages files.
#include "archive/publication/staging_queue.h"

#include <gmock/gmock.h>

#include "base/simulation/simulated_event_loop.h"

namespace obt {
namespace {

StagingRank rank_file(std::uint64_t size_bytes, Duration start_time, std::int32_t priority = 0) {
  Manifest manifest{.content = Content{.size_bytes = size_bytes}};
  manifest.priority = priority;
  return compute_staging_rank(manifest, MonotonicTime(start_time));
}

TEST(StagingQueueTest, AnotherNodesFileOvertakesABacklog) {
  VirtualScheduler scheduler;
  SimulatedEventLoop loop(scheduler);
  StagingQueue queue(loop, WorkLane::kArchive, kMaximumRunningStagingJobs);
  std::map<NodeId, int> finished_counts;
  const auto submit_file = [&](NodeId node) {
    Manifest manifest{.content = Content{.size_bytes = 1000}};
    manifest.orbital_node = node;
    queue.submit_work(
        compute_staging_rank(manifest, loop.get_time() + queue.get_backlog_delay(node)), [] {},
        [&, node](const std::optional<Error>&) { ++finished_counts[node]; });
  };
  for (int count = 0; count < 3000; ++count) submit_file(1);
  submit_file(2);
  scheduler.run_until([&] { return finished_counts[2] == 1; }, 10s);
  EXPECT_LT(finished_counts[1], 100);
  scheduler.run_for(10s);
  EXPECT_EQ(finished_counts[1], 3000);
  EXPECT_EQ(queue.get_backlog_delay(1), 0s);
}

TEST(StagingQueueTest, SmallAndUrgentFilesOvertakeWithoutStarvingALargeOne) {
  const StagingRank checkpoint = rank_file(40 * kGibibyte, 0s);
  EXPECT_LT(rank_file(kMebibyte, 1min), checkpoint);
  EXPECT_LT(rank_file(400 * kGibibyte, 24h, /*priority=*/1), checkpoint);
  EXPECT_LT(checkpoint, rank_file(kMebibyte, 1h));
}

TEST(StagingQueueTest, WholePayloadOvertakesAnOlderIncompleteOneOfEqualPriority) {
  StagingRank incomplete = rank_file(kGibibyte, 0s);
  incomplete.is_payload_incomplete = true;
  EXPECT_LT(rank_file(40 * kGibibyte, 1h), incomplete);
  EXPECT_LT(incomplete, rank_file(kMebibyte, 0s, /*priority=*/-1));
}

TEST(StagingQueueTest, IsSaturatedOnlyDuringALastingBacklogAndShortlyAfterIt) {
  VirtualScheduler scheduler;
  SimulatedEventLoop loop(scheduler);
  StagingQueue queue(loop, WorkLane::kArchive, /*maximum_running_job_count=*/1);
  const MonotonicTime end_time = loop.get_time() + 1100ms;
  EventLoop::Completion submit_job = [&](const std::optional<Error>&) {
    if (loop.get_time() < end_time)
      queue.submit_work(
          {}, [] {}, submit_job);
  };
  submit_job(std::nullopt);
  scheduler.run_for(900ms);
  EXPECT_FALSE(queue.is_saturated());
  scheduler.run_for(4s);
  EXPECT_TRUE(queue.is_saturated());
  scheduler.run_for(2s);
  EXPECT_FALSE(queue.is_saturated());
}

TEST(StagingQueueTest, LateJobOfLowerRankDoesNotWaitForTheBacklog) {
  constexpr std::size_t kBacklogJobCount = 2000;
  VirtualScheduler scheduler;
  SimulatedEventLoop loop(scheduler);
  StagingQueue queue(loop, WorkLane::kArchive, kMaximumRunningStagingJobs);
  std::size_t finished_count = 0;
  for (std::size_t index = 0; index < kBacklogJobCount; ++index)
    queue.submit_work(
        rank_file(kGibibyte, 0s), [] {}, [&](const std::optional<Error>&) { ++finished_count; });
  std::size_t earlier_count = kBacklogJobCount;
  queue.submit_work(
      rank_file(kMebibyte, 1s), [] {}, [&](const std::optional<Error>&) { earlier_count = finished_count; });
  scheduler.run_for(1min);
  EXPECT_EQ(finished_count, kBacklogJobCount);
  EXPECT_LT(earlier_count, 4 * kMaximumRunningStagingJobs);
}

}  // namespace
}  // namespace obt
