#include "roles/gateway/pull/shard_indexer.h"

#include "archive/shards/legacy_shards.h"

namespace obt {
namespace {

constexpr Duration kStoreCheckInterval = 250ms;
constexpr Duration kGatewayCheckInterval = 10s;

}  // namespace

ShardIndexer::ShardIndexer(NodeContext& context, ObjectStore& store, std::function<bool()> is_store_ready)
    : context_(context), store_(store), is_store_ready_(std::move(is_store_ready)) {
  job_.schedule_attempt(kStoreCheckInterval);
}

JobAttempt ShardIndexer::prepare_indexing() {
  const GatewayNames gateways = list_gateway_names(context_.cluster);
  job_.schedule_attempt(gateways == indexed_gateways_ ? kGatewayCheckInterval : kStoreCheckInterval);
  if (gateways == indexed_gateways_ || !is_store_ready_()) return {};
  return {[this, gateways, name = context_.get_name(context_.self)] {
            update_outdated_gateways(store_, gateways);
            index_shards(store_, name);
          },
          [this, gateways] { indexed_gateways_ = gateways; }};
}

}  // namespace obt
