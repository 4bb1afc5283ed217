// Recognizes bf16, fp16 and fp32 arrays in any container. The highest byte of a float has most of its
// exponent, so it changes little from one element to the next, while the byte before it is noise.
#pragma once

#include <optional>

#include "base/core/bytes.h"
#include "format/content/floats/float_format.h"

namespace obt {

inline constexpr std::size_t kMinimumFloatRunBytes = 1024;

struct FloatRun {
  std::size_t offset = 0;
  FloatType type = FloatType::kBf16;
};

// Returns the first run of at least kMinimumFloatRunBytes that one of at most 32 samples hits.
std::optional<FloatRun> find_float_run(ByteView bytes);
// Returns how many bytes of whole elements continue a run of `type`.
std::size_t measure_float_run(FloatType type, ByteView bytes);

}  // namespace obt
