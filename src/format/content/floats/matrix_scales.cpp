#include "format/content/floats/matrix_scales.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace obt {
namespace {

using AxisScales = std::vector<std::int16_t>;

constexpr int kScalesPerOctave = 1 << kScaleFractionBits;
constexpr int kMaximumScale = 1023;
constexpr int kMedianBits = 11;
constexpr int kMaximumOrder = 6;
// What a normally distributed element loses if its scale is wrong by one unit. It grows with the square.
constexpr double kScaleErrorBits = 0.04;

struct AxisCode {
  int median = 0;
  int order = 0;  // Of the Golomb code for the distances from the median.
  std::size_t bit_count = SIZE_MAX;
};

AxisCode select_axis_code(AxisScales scales) {
  const auto median = scales.begin() + scales.size() / 2;
  std::ranges::nth_element(scales, median);
  AxisCode best;
  for (int order = 0; order <= kMaximumOrder; ++order) {
    std::size_t bit_count = 0;
    for (const int scale : scales) bit_count += count_golomb_bits(encode_zigzag(scale - *median), order);
    if (bit_count >= best.bit_count) break;
    best = {*median, order, bit_count};
  }
  return best;
}

AxisScales quantize_axis(const std::vector<float>& means, int exponent_bias, std::size_t elements_per_mean) {
  const auto quantize_mean = [&](float mean) -> std::int16_t {
    const float scale = kScalesPerOctave * (std::log2(mean) + exponent_bias);
    return std::lrint(std::clamp<float>(scale, exponent_bias > 0 ? 0 : -kMaximumScale, kMaximumScale));
  };
  AxisScales scales(means.size());
  std::ranges::transform(means, scales.begin(), quantize_mean);
  const int common_scale = quantize_mean(std::reduce(means.begin(), means.end(), 0.0) / means.size());
  std::int64_t squared_error = 0;
  for (const int scale : scales) squared_error += (scale - common_scale) * (scale - common_scale);
  constexpr std::size_t kMinimumElementsPerMean = 4;
  if (elements_per_mean < kMinimumElementsPerMean ||
      kScaleErrorBits * squared_error * elements_per_mean <= select_axis_code(scales).bit_count) {
    std::ranges::fill(scales, common_scale);
  }
  return scales;
}

void write_axis(BitWriter& writer, const AxisScales& scales) {
  const AxisCode code = select_axis_code(scales);
  const bool is_constant = std::ranges::count(scales, code.median) == std::ssize(scales);
  writer.write_bits(encode_zigzag(code.median), kMedianBits);
  writer.write_bits(is_constant, 1);
  if (is_constant) return;
  writer.write_golomb(code.order);
  for (const int scale : scales) writer.write_golomb(encode_zigzag(scale - code.median), code.order);
}

AxisScales read_axis(BitReader& reader, std::size_t count) {
  AxisScales scales(count, decode_zigzag(reader.read_bits(kMedianBits)));
  if (reader.read_bits(1) == 1) return scales;
  const int order = reader.read_golomb(kMaximumOrder);
  for (std::int16_t& scale : scales) scale += decode_zigzag(reader.read_golomb(4 * kMaximumScale, order));
  return scales;
}

}  // namespace

MatrixScales quantize_scales(const MeanMagnitudes& means) {
  return {quantize_axis(means.rows, means.exponent_bias, means.columns.size()),
          quantize_axis(means.columns, 0, means.rows.size())};
}

void write_scales(BitWriter& writer, const MatrixScales& scales) {
  write_axis(writer, scales.rows);
  write_axis(writer, scales.columns);
}

MatrixScales read_scales(BitReader& reader, std::size_t row_count, std::size_t column_count) {
  return {read_axis(reader, row_count), read_axis(reader, column_count)};
}

}  // namespace obt
