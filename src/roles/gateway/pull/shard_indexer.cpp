#include "roles/gateway/pull/shard_indexer.h"

#include "archive/shards/shard_index.h"

namespace obt {
namespace {

constexpr Duration kStoreCheckInterval = 250ms;

}  // namespace

ShardIndexer::ShardIndexer(NodeContext& context, ObjectStore& store, std::function<bool()> is_store_ready)
    : context_(context), store_(store), is_store_ready_(std::move(is_store_ready)) {
  job_.schedule_attempt(kStoreCheckInterval);
}

JobAttempt ShardIndexer::prepare_indexing() {
  if (is_store_ready_()) return {[this] { index_shards(store_); }};
  job_.schedule_attempt(kStoreCheckInterval);
  return {};
}

}  // namespace obt
