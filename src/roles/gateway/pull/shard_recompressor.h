// Runs this gateway's share of the recompression jobs on threads of low priority.
#pragma once

#include <future>

#include "archive/shards/shard_recompression.h"
#include "base/core/retried_job.h"
#include "custody/messaging/peer_table.h"

namespace obt {

class ShardRecompressor {
 public:
  // thread_count is 0 in simulation, where a job runs on the loop's worker.
  ShardRecompressor(NodeContext& context, const PeerTable& peers, ObjectStore& store, int thread_count,
                    std::function<bool()> is_store_ready);
  ~ShardRecompressor() { stop_source_.request_stop(); }

  // These jobs run first, the earliest first. It replaces the previous times.
  void set_due_times(std::map<RecompressionJob, WallTime> due_times);
  // Whether the job, which the store had before request_time, is known to have ended.
  bool has_ended(const RecompressionJob& job, MonotonicTime request_time) const {
    return listing_time_ > request_time && !jobs_.contains(job);
  }

 private:
  struct RunningJob {
    std::shared_future<void> result;
    bool is_finishing = false;
  };
  struct Backoff {
    Duration delay = 1s;
    MonotonicTime retry_time;
  };

  JobAttempt prepare_listing();
  bool is_assigned_here(const RecompressionJob& job) const;
  int count_job_threads(const RecompressionJob& job) const;
  void sort_queue();
  void start_jobs();
  void poll_jobs();
  void finish_job(const RecompressionJob& job, const std::optional<Error>& error);

  NodeContext& context_;
  const PeerTable& peers_;
  ObjectStore& store_;
  const int thread_count_;
  const std::function<bool()> is_store_ready_;
  std::set<RecompressionJob> jobs_;  // Of all gateways, as of listing_time_.
  MonotonicTime listing_time_ = MonotonicTime::min();
  std::map<RecompressionJob, WallTime> due_times_;
  std::set<std::pair<WallTime, RecompressionJob>> queue_;
  std::map<RecompressionJob, Backoff> failed_jobs_;
  int used_thread_count_ = 0;
  std::stop_source stop_source_;
  std::map<RecompressionJob, RunningJob> running_jobs_;  // Destroying one waits for its current blocks.
  RetriedJob listing_{context_.loop,
                      context_.problems,
                      {.subject = "recompression jobs", .action = "list the shards to recompress"},
                      [this] { return prepare_listing(); }};
  Timer poll_timer_{context_.loop, [this] { poll_jobs(); }};
};

}  // namespace obt
