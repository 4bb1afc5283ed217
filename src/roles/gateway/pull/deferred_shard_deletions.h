// Keeps the deletions of shards that a full store could not record in the gateway's journal, until it can.
#pragma once

#include "archive/shards/shard_deletion.h"
#include "base/core/retried_job.h"
#include "custody/store/custody_store.h"

namespace obt {

class DeferredShardDeletions {
 public:
  DeferredShardDeletions(EventLoop& loop, ProblemRegistry& problems, CustodyStore& local_store,
                         ObjectStore& store);

  void add_deletion(const std::string& name, const Retirement& deletion);  // Durable after the next commit.
  const std::map<std::string, Retirement>& get_deletions() const { return deletions_; }

 private:
  JobAttempt prepare_recording();

  CustodyStore& local_store_;
  ObjectStore& store_;
  std::map<std::string, Retirement> deletions_;
  RetriedJob recording_job_;
};

}  // namespace obt
