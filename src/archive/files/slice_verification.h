// Verifies a large object faster than one SHA-256 stream can, from the states in Content::slice_states.
#pragma once

#include "archive/object_store/object_store.h"
#include "format/manifest/manifest.h"

namespace obt {

// Gets each block of a slice in order, and those of several slices concurrently.
struct SliceBlockSink {
  std::uint64_t block_bytes = kBulkChunkBytes;  // A power of two. A block is shorter only at a slice's end.
  std::function<void(std::uint64_t offset, ByteView bytes)> consume_block;
};

// True proves that the object has content.sha256. False proves nothing, because the states may be absent or
// wrong. Throws only kUnavailable and the errors of `sink`. check_cancellation() is called for each block, by
// one thread at a time.
bool verify_slices(ObjectStore& store, const ObjectDescriptor& descriptor, const Content& content,
                   const std::function<void()>& check_cancellation, const SliceBlockSink& sink = {});

}  // namespace obt
