// The index that lists shards by prefix. See journal/shard-index.md. Functions block and throw Error.
#pragma once

#include "archive/shards/shard_records.h"

namespace obt {

// Each put has its own key, so the collector cannot remove the key of a later put. Does not block.
std::string format_index_key(const ShardEntry& entry);
// The name hashes for `prefix`. It may include some that are deleted or have another prefix.
std::set<std::string> list_indexed_names(ObjectStore& store, std::string_view prefix);
// Indexes the shards that lack their key, as after a restore of a file-level backup.
void index_shards(ObjectStore& store);

}  // namespace obt
