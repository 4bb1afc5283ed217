// The body of a block whose compressed streams travel as their text. See docs/payload-format.md.
#pragma once

#include "format/content/unwrapping/stream_scanner.h"

namespace obt {

// Each stream or image that it cannot restore exactly, or that would gain nothing, stays as it is.
Bytes encode_unwrapped_body(std::vector<ScannedSegment> segments);
// Any body is safe. Throws kMalformedData unless it fills `output` exactly.
void decode_unwrapped_body(ByteView body, MutableByteView output);

}  // namespace obt
