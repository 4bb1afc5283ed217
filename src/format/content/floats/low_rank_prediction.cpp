#include "format/content/floats/low_rank_prediction.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace obt {
namespace {

using Axis = OuterProduct::Axis;

constexpr int kMaximumOrder = 16;
constexpr int kMaximumStep = INT16_MAX;
constexpr float kProductUnit =
    1 << (16 + kPredictionFractionBits);  // Of two factors, for a change of one scale.
// A factor is rounded to this many times its standard error. That costs its elements about kRoundingBits.
constexpr float kStepInStandardErrors = 3;
constexpr double kRoundingBits = 0.4;

std::vector<float> invert_scales(const std::vector<std::int16_t>& scales, int exponent_bias) {
  std::vector<float> reciprocals(scales.size());
  std::ranges::transform(scales, reciprocals.begin(), [&](float scale) {
    return std::exp2(std::min<float>(exponent_bias - scale / (1 << kScaleFractionBits), INT8_MAX));
  });
  return reciprocals;
}

float compute_norm(const std::vector<float>& values) {
  return std::sqrt(std::transform_reduce(values.begin(), values.end(), values.begin(), 0.0F));
}

// The factors approximate multiplier * values.
Axis quantize_axis(const std::vector<float>& values, float multiplier, float value_step) {
  Axis axis{static_cast<int>(std::clamp<float>(multiplier * value_step, 1, kMaximumStep)),
            std::vector<std::int16_t>(values.size())};
  const int limit = INT16_MAX / axis.step;
  const float steps_per_unit = multiplier / axis.step;
  std::ranges::transform(values, axis.factors.begin(), [=, step = axis.step](float value) {
    const float steps = std::min<float>(std::max<float>(value * steps_per_unit, -limit), limit);
    return step * static_cast<int>(steps + std::copysign(0.5F, steps));
  });
  return axis;
}

float compute_mean_code(const Axis& axis) {
  std::int64_t sum = 0;
  for (const int factor : axis.factors) sum += std::abs(factor);
  return 2.0F * sum / axis.step / axis.factors.size();
}

double estimate_bits(const Axis& axis) {
  return axis.factors.size() * (std::log2(2 + 3 * compute_mean_code(axis)) + kRoundingBits);
}

void write_axis(BitWriter& writer, const Axis& axis) {
  const int order = static_cast<int>(std::bit_width(static_cast<unsigned>(compute_mean_code(axis) / 2)));
  writer.write_golomb(axis.step);
  writer.write_golomb(order);
  for (const int factor : axis.factors) writer.write_golomb(encode_zigzag(factor / axis.step), order);
}

Axis read_axis(BitReader& reader, std::size_t count) {
  Axis axis{static_cast<int>(reader.read_golomb(kMaximumStep)), std::vector<std::int16_t>(count)};
  const int order = reader.read_golomb(kMaximumOrder);
  for (std::int16_t& factor : axis.factors)
    factor = axis.step * decode_zigzag(reader.read_golomb(UINT16_MAX, order));
  return axis;
}

}  // namespace

std::optional<LowRankPrediction> quantize_fit(const LowRankFit& fit, const MatrixScales& scales,
                                              int exponent_bias) {
  const std::vector<float> row_reciprocals = invert_scales(scales.rows, exponent_bias);
  const std::vector<float> column_reciprocals = invert_scales(scales.columns, 0);
  std::vector<float> rows(scales.rows.size());
  std::vector<float> columns(scales.columns.size());
  LowRankPrediction prediction;
  double bit_count = 0;
  for (std::size_t term = 0; term < kPredictionRank; ++term) {
    for (std::size_t row = 0; row < rows.size(); ++row)
      rows[row] = fit.row_coordinates[row][term] * row_reciprocals[row];
    std::ranges::transform(column_reciprocals, fit.directions[term], columns.begin(), std::multiplies());
    const float row_norm = compute_norm(rows);
    const float column_norm = compute_norm(columns);
    if (!std::isnormal(row_norm * column_norm)) return std::nullopt;
    // Gives the factors of both axes the same mean square.
    const float row_multiplier =
        std::sqrt(kProductUnit * std::sqrt(1.0 * rows.size() / columns.size()) * column_norm / row_norm);
    prediction[term] = {
        quantize_axis(rows, row_multiplier, kStepInStandardErrors / column_norm),
        quantize_axis(columns, kProductUnit / row_multiplier, kStepInStandardErrors / row_norm)};
    bit_count += estimate_bits(prediction[term].rows) + estimate_bits(prediction[term].columns);
  }
  return bit_count < fit.saved_bits ? std::optional(std::move(prediction)) : std::nullopt;
}

void write_prediction(BitWriter& writer, const LowRankPrediction& prediction) {
  for (const OuterProduct& term : prediction) {
    write_axis(writer, term.rows);
    write_axis(writer, term.columns);
  }
}

LowRankPrediction read_prediction(BitReader& reader, std::size_t row_count, std::size_t column_count) {
  LowRankPrediction prediction;
  for (OuterProduct& term : prediction)
    term = {read_axis(reader, row_count), read_axis(reader, column_count)};
  return prediction;
}

}  // namespace obt
