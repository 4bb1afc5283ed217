// Orders the jobs of all staging tasks. See journal/gateway-overload.md.
//
// If they ran in the order of submission, an overloaded store would serve every file a little and finish
// none.
#pragma once

#include <map>

#include "base/core/event_loop.h"
#include "format/manifest/manifest.h"

namespace obt {

inline constexpr std::size_t kMaximumRunningStagingJobs = 16;
// A job's upload is mostly latency: 8 MiB take 0.2 s at 100 ms and 85 MB/s.
inline constexpr std::size_t kMaximumRunningUploadJobs = 40;
inline constexpr std::uint64_t kMeanStagingJobBytes = 16 * kMebibyte;  // Fewer jobs run if they take more.
// Half of WorkLane::kRequest, so that log records, shard reads and large files never queue behind them.
inline constexpr std::size_t kMaximumRunningSmallUploadJobs = 128;

// Higher priorities go first. Within one, whole payloads do, because only they can become visible. A small
// file overtakes a large one for a bounded time.
struct StagingRank {
  std::int64_t negated_priority = 0;
  bool is_payload_incomplete = false;
  MonotonicTime nominal_finish_time;
  NodeId orbital_node = kNoNode;

  auto operator<=>(const StagingRank&) const = default;
};

StagingRank compute_staging_rank(const Manifest& manifest,
                                 MonotonicTime start_time);  // Requires its content.

class StagingQueue {
 public:
  StagingQueue(EventLoop& loop, WorkLane lane, std::size_t maximum_running_job_count)
      : loop_(loop), lane_(lane), maximum_running_job_count_(maximum_running_job_count) {}

  // Like EventLoop::submit_work(). The lowest rank starts first.
  void submit_work(const StagingRank& rank, std::function<void()> work, EventLoop::Completion completion,
                   std::uint64_t memory_bytes = 0);
  // Add it to the start time of the node's next file, so that other nodes' files overtake that node's
  // backlog.
  Duration get_backlog_delay(NodeId orbital_node) const;
  // Whether it has had no room for a further job for a second, within the last few. Those cover the requests
  // between a file's last part and its release.
  bool is_saturated() const;
  std::size_t get_maximum_running_job_count() const { return maximum_running_job_count_; }

 private:
  struct Job {
    std::function<void()> work;
    EventLoop::Completion completion;
    std::uint64_t memory_bytes = 0;
  };

  bool has_room() const;
  bool has_been_full() const;
  void start_jobs();

  EventLoop& loop_;
  const WorkLane lane_;
  const std::size_t maximum_running_job_count_;
  std::multimap<StagingRank, Job> waiting_jobs_;
  std::map<NodeId, std::int64_t> waiting_job_counts_;
  std::size_t running_job_count_ = 0;
  std::uint64_t running_memory_bytes_ = 0;
  std::optional<MonotonicTime> full_time_;  // Since when it has had no room.
  std::optional<MonotonicTime> saturation_end_time_;
};

}  // namespace obt
