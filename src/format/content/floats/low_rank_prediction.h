// Predicts the change of each element from a few directions that all rows share. Gradient steps are sums of
// outer products, so this explains much of a fine-tuning update (journal/checkpoint-compression.md).
#pragma once

#include <boost/align/aligned_allocator.hpp>
#include <optional>

#include "format/content/floats/matrix_scales.h"

namespace obt {

inline constexpr std::size_t kPredictionRank = 8;
inline constexpr int kPredictionFractionBits = 6;

// An outer product. An element's term is the high 16 bits of its row's factor times its column's.
struct OuterProduct {
  struct Axis {
    int step = 1;  // Divides every factor.
    std::vector<std::int16_t> factors;
  };

  Axis rows;
  Axis columns;
};

// The sum of an element's terms is its predicted change, in units of its scale, with kPredictionFractionBits.
using LowRankPrediction = std::array<OuterProduct, kPredictionRank>;

// The encoder's floating-point estimate.
struct LowRankFit {
  // Aligned to, and padded with zeros to, the size of a SIMD vector.
  using Row = std::vector<float, boost::alignment::aligned_allocator<float, 64>>;

  std::array<Row, kPredictionRank> directions;  // Orthonormal.
  std::vector<std::array<float, kPredictionRank>> row_coordinates;
  double saved_bits = 0;
};

// Returns nullopt if the prediction takes more bits than it saves.
std::optional<LowRankPrediction> quantize_fit(const LowRankFit& fit, const MatrixScales& scales,
                                              int exponent_bias);
void write_prediction(BitWriter& writer, const LowRankPrediction& prediction);
LowRankPrediction read_prediction(BitReader& reader, std::size_t row_count, std::size_t column_count);

}  // namespace obt
