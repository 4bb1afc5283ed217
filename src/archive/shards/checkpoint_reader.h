// Reads any range of a checkpoint that the store holds as an encoded payload. Functions block and throw
// Error.
#pragma once

#include "archive/shards/shard_records.h"

namespace obt {

// The caller's ShardWriteGuard protects the checkpoint's payload.
void store_checkpoint(ObjectStore& store, const CheckpointRecord& checkpoint);
// The highest revision is first.
std::vector<std::string> list_checkpoint_keys(ObjectStore& store, const Sha256Digest& sha256);
// The intact record with the highest revision. load_checkpoint() throws kNotFound if there is none.
std::optional<CheckpointRecord> find_checkpoint(ObjectStore& store, const Sha256Digest& sha256);
CheckpointRecord load_checkpoint(ObjectStore& store, const Sha256Digest& sha256);
// The reader throws kNotFound or kMalformedData for a range that is damaged or beyond the index.
EncodingBase open_checkpoint(ObjectStore& store, const CheckpointRecord& checkpoint);

}  // namespace obt
