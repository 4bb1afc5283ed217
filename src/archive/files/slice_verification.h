// Verifies a large object faster than one SHA-256 stream can, from the states in Content::slice_states.
#pragma once

#include "archive/object_store/object_store.h"
#include "format/manifest/manifest.h"

namespace obt {

// True proves that the object has content.sha256. False proves nothing, because the states may be absent or
// wrong. Throws only kUnavailable. check_cancellation() is called for each block, by one thread at a time.
bool verify_slices(ObjectStore& store, const ObjectDescriptor& descriptor, const Content& content,
                   const std::function<void()>& check_cancellation);

}  // namespace obt
