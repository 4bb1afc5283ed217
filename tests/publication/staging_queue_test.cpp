// The order in which an overloaded gateway stages files.
#include "publication/staging_queue.h"

#include <gmock/gmock.h>

#include "simulation/simulated_event_loop.h"

namespace obt {
namespace {

StagingRank rank_file(std::uint64_t size_bytes, Duration start_time, std::int32_t priority = 0) {
  Manifest manifest{.content = Content{.size_bytes = size_bytes}};
  manifest.priority = priority;
  return compute_staging_rank(manifest, MonotonicTime(start_time));
}

TEST(StagingQueueTest, SmallAndUrgentFilesOvertakeWithoutStarvingALargeOne) {
  const StagingRank checkpoint = rank_file(40 * kGibibyte, 0s);
  EXPECT_LT(rank_file(kMebibyte, 1min), checkpoint);
  EXPECT_LT(rank_file(400 * kGibibyte, 24h, /*priority=*/1), checkpoint);
  EXPECT_LT(checkpoint, rank_file(kMebibyte, 1h));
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
