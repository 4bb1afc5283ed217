// The body of a block whose compressed streams travel as their text. See docs/payload-format.md.
#pragma once

#include "format/content/unwrapping/text_delta.h"

namespace obt {

// Each stream or image that it cannot restore exactly, or that would gain nothing, stays as it is.
Bytes encode_unwrapped_body(std::vector<ScannedSegment> segments, const BaseBlocks& bases = {});
// Any body is safe. Throws kMalformedData unless it fills `output` exactly, or kNotFound for a different
// base.
void decode_unwrapped_body(ByteView body, const RangeReader& read_base, MutableByteView output);

}  // namespace obt
