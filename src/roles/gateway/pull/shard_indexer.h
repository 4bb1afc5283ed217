// Registers this gateway as upgraded and completes the shard index, at start-up and when the gateways change.
#pragma once

#include "archive/publication/archive.h"
#include "base/core/retried_job.h"
#include "custody/messaging/node_context.h"

namespace obt {

class ShardIndexer {
 public:
  ShardIndexer(NodeContext& context, ObjectStore& store, std::function<bool()> is_store_ready);

  void repeat_indexing() { indexed_gateways_.clear(); }  // A restored store may lack the index.

 private:
  JobAttempt prepare_indexing();

  NodeContext& context_;
  ObjectStore& store_;
  const std::function<bool()> is_store_ready_;
  GatewayNames indexed_gateways_;  // The cluster's gateways at the last success.
  RetriedJob job_{
      context_.loop, context_.problems, {.subject = "shard index", .action = "index the shards"}, [this] {
        return prepare_indexing();
      }};
};

}  // namespace obt
