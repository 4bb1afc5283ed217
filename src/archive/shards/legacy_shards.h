// Release 0.3.0 reads only the records below shards/names and shards/locations, and replaces them in place.
// While one of its gateways shares the store, puts keep to those legacy keys, and nothing is deleted or
// collected here. Afterwards no legacy key is written again. Functions block and throw Error.
#pragma once

#include "archive/shards/shard_records.h"

namespace obt {

// The gateways that may run release 0.3.0.
GatewayNames list_outdated_gateways(ObjectStore& store);
void require_upgraded_gateways(ObjectStore& store);  // Throws kUnavailable if there is one.
void add_outdated_gateway(ObjectStore& store, const std::string& gateway);
// Forgets the outdated gateways that are not in cluster_gateways. In a store with only legacy names, as after
// a restore, it adds those of which the store knows nothing.
void update_outdated_gateways(ObjectStore& store, const GatewayNames& cluster_gateways);
// Makes the gateways and the backups of release 0.3.0 refuse the store. They would omit or delete versions.
void exclude_outdated_gateways(ObjectStore& store);

std::vector<std::string> list_legacy_names(ObjectStore& store);  // Their hashes, sorted.
// Returns the entry that it has replaced.
std::optional<ShardEntry> replace_legacy_name(ObjectStore& store, const ShardEntry& entry);

}  // namespace obt
