// Completes the shard index, at start-up and after a restore.
#pragma once

#include "archive/object_store/object_store.h"
#include "base/core/retried_job.h"
#include "custody/messaging/node_context.h"

namespace obt {

class ShardIndexer {
 public:
  ShardIndexer(NodeContext& context, ObjectStore& store, std::function<bool()> is_store_ready);

  void repeat_indexing() { job_.schedule_attempt(); }  // A restored store may lack the index.

 private:
  JobAttempt prepare_indexing();

  NodeContext& context_;
  ObjectStore& store_;
  const std::function<bool()> is_store_ready_;
  RetriedJob job_{
      context_.loop, context_.problems, {.subject = "shard index", .action = "index the shards"}, [this] {
        return prepare_indexing();
      }};
};

}  // namespace obt
