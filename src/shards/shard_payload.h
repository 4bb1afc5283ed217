// The payloads of shards in an object store. A location record gives the payload and hash chain objects of
// each.
#pragma once

#include "content/payload/payload_encoder.h"
#include "shards/shard_write_guard.h"

namespace obt {

// Encodes and stores the file, and completes `content`. Storing an equal payload again repairs it.
EncodedFile store_shard_payload(ObjectStore& store, const ByteSource& source, EncoderOptions options,
                                Content& content, ShardWriteGuard& guard);

// Both throw kNotFound if the store lacks the payload. Only the first verifies what it reads.
Fragment read_payload_fragment(ObjectStore& store, const Content& content,
                               const PayloadDescriptor& descriptor, Range range);
RangeReader open_shard_payload(ObjectStore& store, const Content& content);

}  // namespace obt
