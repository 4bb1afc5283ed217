// Mixed-precision training saves fp32 master weights and their bf16 or fp16 roundings. Whichever comes second
// in a file is coded from the first: the roundings in no bits, the master in the bits that rounding removed.
#pragma once

#include <optional>

#include "base/core/bytes.h"
#include "format/content/floats/decoding_output.h"
#include "format/content/floats/float_format.h"

namespace obt {

// Everywhere here, weight_type is kBf16 or kFp16, and `master` has twice the size of `weights`.
Bytes round_master(FloatType weight_type, ByteView master);  // To nearest even.

// Both return nullopt unless nearly all weights are roundings of the master.
std::optional<Bytes> encode_weights(FloatType weight_type, ByteView weights, ByteView master);
std::optional<Bytes> encode_master(FloatType weight_type, ByteView master, ByteView weights);

// Any arguments are safe. Both throw kMalformedData if `body` does not decode.
void decode_weights(ByteView body, ByteView master, DecodingOutput& weights);
void decode_master(ByteView body, ByteView weights, DecodingOutput& master);

}  // namespace obt
