// The payloads of shards in an object store. A location record gives the payload and hash chain objects of
// each.
#pragma once

#include "archive/shards/shard_encoding.h"
#include "archive/shards/shard_write_guard.h"

namespace obt {

// Encodes and stores the file, and completes `content`. Storing an equal payload again repairs it.
EncodedFile store_shard_payload(ObjectStore& store, const ByteSource& source, EncoderOptions options,
                                Content& content, ShardWriteGuard& guard);
// With a thread_count above 1, hashing and writing overlap the encoding.
EncodedShard store_encoded_shard(ObjectStore& store, const ShardEncoder& encoder, Content& content,
                                 ShardWriteGuard& guard, int thread_count = 0);

// These throw kNotFound if the store lacks the payload. Only the first and the last verify what they read.
// `object` is the shard's name, whose record may contain the payload. Checkpoints and deltas need none.
Fragment read_payload_fragment(ObjectStore& store, const Content& content,
                               const PayloadDescriptor& descriptor, Range range,
                               const std::string& object = "");
RangeReader open_shard_payload(ObjectStore& store, const Content& content, const std::string& object = "");
ByteSource open_shard_file(ObjectStore& store, const Content& content, const std::string& object = "");
// Reads all of the copy that readers prefer, and throws kMalformedData if it is corrupt.
void verify_shard_payload(ObjectStore& store, const Content& content, const std::string& object = "");

}  // namespace obt
