// Predicts the magnitude of each element of a matrix as a row scale times a column scale.
#pragma once

#include "format/content/floats/bit_stream.h"

namespace obt {

inline constexpr int kScaleFractionBits = 2;

struct MeanMagnitudes {
  std::vector<float> rows;
  std::vector<float> columns;  // After each row was divided by its mean.
  int exponent_bias = 0;       // The biased exponent of an element whose magnitude counts as 1.
};

// An element's scale is the sum of its row's and its column's: a biased exponent with kScaleFractionBits.
struct MatrixScales {
  std::vector<std::int16_t> rows;
  std::vector<std::int16_t> columns;
};

// The scales of an axis are all equal unless their differences save more bits than they take.
MatrixScales quantize_scales(const MeanMagnitudes& means);
void write_scales(BitWriter& writer, const MatrixScales& scales);
MatrixScales read_scales(BitReader& reader, std::size_t row_count, std::size_t column_count);

}  // namespace obt
