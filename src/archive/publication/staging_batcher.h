// Runs the jobs of small files in batches that share one worker and one sync. See journal/small-pushes.md.
#pragma once

#include "archive/object_store/object_store.h"
#include "archive/publication/staging_queue.h"

namespace obt {

inline constexpr Duration kDiscardRetryDelay = 2s;

// Call it on the loop's thread only.
class StagingBatcher {
 public:
  struct Job {
    std::function<void(const std::string& staging_name)> begin;  // Runs on the loop's thread.
    std::function<void(DeferredSyncs&)> write;
    BlockingJob finish;  // Runs after the syncs, unless they or `write` threw.
    EventLoop::Completion completion;
  };

  StagingBatcher(EventLoop& loop, ObjectStore& store) : loop_(loop), store_(store) {}

  void submit_job(const StagingRank& rank, Job job);  // The lowest rank starts first.
  // Call it once for each staging name of `begin`, after its job. It is retried until it succeeds.
  void discard_staging(const std::string& staging_name);

 private:
  struct RunningJob {
    Job job;
    std::optional<Error> error;
  };

  void start_batches();
  void run_batch(std::vector<RunningJob>& batch) const;
  void start_discard();

  EventLoop& loop_;
  ObjectStore& store_;
  std::multimap<StagingRank, Job> waiting_jobs_;
  std::size_t running_batch_count_ = 0;
  std::map<std::string, std::size_t> member_counts_;  // By group, without the discarded ones.
  std::vector<std::string> discarded_names_;          // Their discard has not started.
  Timer discard_timer_{loop_, [this] { start_discard(); }};
  Timer timer_{loop_, [this] { start_batches(); }};
};

}  // namespace obt
