// Lossless coding of a matrix of floats, alone or as differences from an earlier version.
#pragma once

#include "base/core/bytes.h"
#include "format/content/floats/decoding_output.h"
#include "format/content/floats/float_format.h"

namespace obt {

inline constexpr std::size_t kMinimumFloatCount = 64;

struct FloatMatrix {
  FloatType type = FloatType::kBf16;
  std::size_t column_count = 0;  // Positive. It affects only the ratio.
  ByteView elements;             // At least kMinimumFloatCount whole elements.
};

// `base` is empty, or has the size of the elements. All elements are aligned to 8 bytes.
Bytes encode_floats(const FloatMatrix& matrix, ByteView base);
// Any `body` is safe. Throws kMalformedData if it does not decode.
void decode_floats(ByteView body, ByteView base, DecodingOutput& output);

}  // namespace obt
