// Reads any range of a checkpoint that the store holds as an encoded payload. Functions block and throw
// Error.
#pragma once

#include "shards/shard_records.h"

namespace obt {

// Throws kNotFound if there is no such record.
CheckpointRecord load_checkpoint(ObjectStore& store, const Sha256Digest& sha256);
// The reader throws kNotFound or kMalformedData for a range that is damaged or beyond the index.
EncodingBase open_checkpoint(ObjectStore& store, const CheckpointRecord& checkpoint);

}  // namespace obt
