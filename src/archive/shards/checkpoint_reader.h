// Reads any range of a checkpoint that the store holds as an encoded payload. Functions block and throw
// Error.
#pragma once

#include "archive/shards/shard_records.h"
#include "archive/shards/shard_write_guard.h"

namespace obt {

// `guard` has protected the checkpoint's payload.
void store_checkpoint(ObjectStore& store, const CheckpointRecord& checkpoint, const ShardWriteGuard& guard);
// The highest revision is first. The last is the legacy key, which need not exist.
std::vector<std::string> list_checkpoint_keys(ObjectStore& store, const Sha256Digest& sha256);
// The intact record with the highest revision. load_checkpoint() throws kNotFound if there is none.
std::optional<CheckpointRecord> find_checkpoint(ObjectStore& store, const Sha256Digest& sha256);
CheckpointRecord load_checkpoint(ObjectStore& store, const Sha256Digest& sha256);
// The reader throws kNotFound or kMalformedData for a range that is damaged or beyond the index.
EncodingBase open_checkpoint(ObjectStore& store, const CheckpointRecord& checkpoint);

}  // namespace obt
