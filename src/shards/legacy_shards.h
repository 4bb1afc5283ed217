// Release 0.3.0 reads only the records below shards/names and shards/locations, and replaces them in place.
// While one of its gateways shares the store, puts keep to those legacy keys, and nothing is deleted or
// collected here. Afterwards no legacy key is written again. Functions block and throw Error.
#pragma once

#include "shards/shard_records.h"

namespace obt {

// The gateways that have used the store with release 0.3.0, and not yet with a later one.
GatewayNames list_outdated_gateways(ObjectStore& store);
void require_upgraded_gateways(ObjectStore& store);  // Throws kUnavailable if there is one.
// Records that `gateway` is upgraded, and forgets the outdated gateways that are not in cluster_gateways.
void register_upgraded_gateway(ObjectStore& store, const std::string& gateway,
                               const GatewayNames& cluster_gateways);
// Makes the listings and the collector of release 0.3.0 fail, which would take the data of versions for
// unused.
void exclude_outdated_gateways(ObjectStore& store);

std::vector<std::string> list_legacy_names(ObjectStore& store);  // Their hashes, sorted.
// Returns the entry that it has replaced.
std::optional<ShardEntry> replace_legacy_name(ObjectStore& store, const ShardEntry& entry);

}  // namespace obt
