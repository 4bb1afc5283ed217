// Orders the jobs of all staging tasks. See journal/gateway-overload.md.
//
// If they ran in the order of submission, an overloaded store would serve every file a little and finish
// none.
#pragma once

#include <map>

#include "core/event_loop.h"
#include "manifest/manifest.h"

namespace obt {

inline constexpr std::size_t kMaximumRunningStagingJobs = 16;
// Half of WorkLane::kRequest, so that log records, shard reads and large files never queue behind them.
inline constexpr std::size_t kMaximumRunningSmallUploadJobs = 128;

// Higher priorities go first. Within one, a small file overtakes a large one for a bounded time.
struct StagingRank {
  std::int64_t negated_priority = 0;
  MonotonicTime nominal_finish_time;

  auto operator<=>(const StagingRank&) const = default;
};

StagingRank compute_staging_rank(const Manifest& manifest,
                                 MonotonicTime start_time);  // Requires its content.

class StagingQueue {
 public:
  StagingQueue(EventLoop& loop, WorkLane lane, std::size_t maximum_running_job_count)
      : loop_(loop), lane_(lane), maximum_running_job_count_(maximum_running_job_count) {}

  // Like EventLoop::submit_work(). The lowest rank starts first.
  void submit_work(const StagingRank& rank, std::function<void()> work, EventLoop::Completion completion);

 private:
  struct Job {
    std::function<void()> work;
    EventLoop::Completion completion;
  };

  void start_jobs();

  EventLoop& loop_;
  const WorkLane lane_;
  const std::size_t maximum_running_job_count_;
  std::multimap<StagingRank, Job> waiting_jobs_;
  std::size_t running_job_count_ = 0;
};

}  // namespace obt
