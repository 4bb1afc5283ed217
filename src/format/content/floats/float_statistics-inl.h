// The encoder's floating-point estimates of scales and of the low-rank prediction.
#if defined(OBT_FLOAT_STATISTICS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef OBT_FLOAT_STATISTICS_INL_H
#undef OBT_FLOAT_STATISTICS_INL_H
#else
#define OBT_FLOAT_STATISTICS_INL_H
#endif

#include "base/core/rounding.h"
#include "format/content/floats/float_models-inl.h"

HWY_BEFORE_NAMESPACE();
namespace obt::HWY_NAMESPACE {

using Floats = hn::Vec<decltype(kFloats)>;
using Row = LowRankFit::Row;
using Directions = std::array<Row, kPredictionRank>;
using Coordinates = std::array<float, kPredictionRank>;

inline constexpr FloatFormat kFp32 = get_float_format(FloatType::kFp32);
inline constexpr int kFp32Bias = 127;
// Added to an exponent that is narrower than fp32's, so that no value or square becomes an fp32 denormal.
inline constexpr int kNarrowExponentOffset = 112;
inline constexpr int kMaximumMeasuredExponent =
    kFp32Bias + 40;  // Keeps sums of squares finite, even of NaNs.
inline constexpr float kMinimumDivisor = 1e-37F;
// Bounds a prediction in units of its scale, even if the prediction is exact.
inline constexpr float kMinimumResidualFraction = 1.0F / 16;
inline constexpr std::size_t kSampleRowCount = 64;
inline constexpr std::size_t kTrialRowCount = 8;
inline constexpr double kMinimumSavedBitsPerFactor = 4;

// The values of the elements, times a power of two that depends on the format.
template <typename Element>
HWY_INLINE Floats load_floats(const std::uint8_t* elements, std::size_t index, FloatFormat format) {
  const Ints loaded = load_ints<Element>(elements, index);
  const Ints bits = get_magnitudes<Element>(loaded)
                    << broadcast_int(kFp32.mantissa_bits - format.mantissa_bits);
  Floats magnitudes =
      hn::BitCast(kFloats, hn::Min(bits, broadcast_int(kMaximumMeasuredExponent << kFp32.mantissa_bits)));
  if (format.exponent_bits < kFp32.exponent_bits) {
    const Ints offset = broadcast_int(kNarrowExponentOffset << kFp32.mantissa_bits);
    const Floats normal = hn::BitCast(kFloats, bits + offset);
    const Floats half_denormal = normal - hn::BitCast(kFloats, offset);
    magnitudes = hn::Min(normal, half_denormal + half_denormal);
  }
  return hn::CopySignToAbs(magnitudes, hn::BitCast(kFloats, hn::ShiftLeft<31 - kSignShift<Element>>(loaded)));
}

// Loads the elements, or their changes since the base. A vector that would cross the block's end is not
// loaded.
template <typename Element>
void load_row(const FloatModel model, const std::uint8_t* elements, std::size_t row_index,
              std::span<float> row) {
  const FloatFormat format = get_float_format(model.type);
  const std::size_t begin = row_index * model.column_count;
  const std::size_t count =
      std::min(model.column_count, (model.element_count - begin) / kLaneCount * kLaneCount);
  for (std::size_t column = 0; column < count; column += kLaneCount) {
    Floats values = load_floats<Element>(elements, begin + column, format);
    if (model.base != nullptr) values = values - load_floats<Element>(model.base, begin + column, format);
    if (count - column < kLaneCount) values = hn::IfThenElseZero(hn::FirstN(kFloats, count - column), values);
    hn::StoreU(values, kFloats, &row[column]);
  }
}

HWY_INLINE float sum_lanes(Floats values) { return hn::GetLane(hn::SumOfLanes(kFloats, values)); }

HWY_INLINE float sum_magnitudes(std::span<const float> row) {
  Floats sums = hn::Zero(kFloats);
  for (std::size_t column = 0; column < row.size(); column += kLaneCount)
    sums = sums + hn::Abs(hn::LoadU(kFloats, &row[column]));
  return sum_lanes(sums);
}

HWY_INLINE void add_magnitudes(std::span<float> sums, std::span<const float> row, float factor) {
  for (std::size_t column = 0; column < row.size(); column += kLaneCount) {
    const Floats magnitudes = hn::Abs(hn::LoadU(kFloats, &row[column]));
    hn::StoreU(hn::MulAdd(magnitudes, hn::Set(kFloats, factor), hn::LoadU(kFloats, &sums[column])), kFloats,
               &sums[column]);
  }
}

HWY_INLINE void scale_row(std::span<float> row, float factor) {
  for (std::size_t column = 0; column < row.size(); column += kLaneCount)
    hn::StoreU(hn::LoadU(kFloats, &row[column]) * hn::Set(kFloats, factor), kFloats, &row[column]);
}

HWY_INLINE void add_row(std::span<float> sums, std::span<const float> row, float factor) {
  for (std::size_t column = 0; column < row.size(); column += kLaneCount) {
    const Floats values = hn::LoadU(kFloats, &row[column]);
    hn::StoreU(hn::MulAdd(values, hn::Set(kFloats, factor), hn::LoadU(kFloats, &sums[column])), kFloats,
               &sums[column]);
  }
}

HWY_INLINE Coordinates project_row(std::span<const float> row, const Directions& directions) {
  Floats sums[kPredictionRank];
#pragma GCC unroll 8
  for (Floats& sum : sums) sum = hn::Zero(kFloats);
  for (std::size_t column = 0; column < row.size(); column += kLaneCount) {
    const Floats values = hn::LoadU(kFloats, &row[column]);
#pragma GCC unroll 8
    for (std::size_t term = 0; term < kPredictionRank; ++term)
      sums[term] = hn::MulAdd(values, hn::LoadU(kFloats, &directions[term][column]), sums[term]);
  }
  Coordinates coordinates;
#pragma GCC unroll 8
  for (std::size_t term = 0; term < kPredictionRank; ++term) coordinates[term] = sum_lanes(sums[term]);
  return coordinates;
}

HWY_INLINE void subtract_projection(std::span<float> row, const Directions& directions,
                                    Coordinates coordinates) {
  for (std::size_t column = 0; column < row.size(); column += kLaneCount) {
    Floats values = hn::LoadU(kFloats, &row[column]);
#pragma GCC unroll 8
    for (std::size_t term = 0; term < kPredictionRank; ++term)
      values = hn::NegMulAdd(hn::Set(kFloats, coordinates[term]),
                             hn::LoadU(kFloats, &directions[term][column]), values);
    hn::StoreU(values, kFloats, &row[column]);
  }
}

// Gram-Schmidt. Returns false if the directions are nearly dependent.
inline bool orthonormalize_directions(Directions& directions) {
  constexpr float kMinimumIndependentFraction = 1e-10F;
  for (std::size_t term = 0; term < kPredictionRank; ++term) {
    Row& direction = directions[term];
    scale_row(direction, 1 / std::max(sum_magnitudes(direction), kMinimumDivisor));
    const float minimum_square = kMinimumIndependentFraction * project_row(direction, directions)[term];
    for (int pass = 0; pass < 2; ++pass) {  // The second removes the rounding errors of the first.
      Coordinates coordinates = project_row(direction, directions);
      std::fill(coordinates.begin() + term, coordinates.end(), 0);
      subtract_projection(direction, directions, coordinates);
    }
    const float square = project_row(direction, directions)[term];
    if (square <= minimum_square) return false;
    scale_row(direction, 1 / std::sqrt(square));
  }
  return true;
}

// One step of subspace iteration on a sample of the rows, starting from some other rows.
template <typename Element>
std::optional<LowRankFit> find_directions(const FloatModel& model, const std::uint8_t* elements, Row& row) {
  const std::size_t row_count = model.element_count / model.column_count;
  if (model.base == nullptr || std::min(row_count, model.column_count) < 4 * kPredictionRank)
    return std::nullopt;
  LowRankFit fit;
  fit.directions.fill(Row(row.size()));
  Directions start = fit.directions;
  for (std::size_t term = 0; term < kPredictionRank; ++term)
    load_row<Element>(model, elements, row_count * term / kPredictionRank + 1, start[term]);
  if (!orthonormalize_directions(start)) return std::nullopt;
  for (std::size_t row_index = 0; row_index < row_count;
       row_index += divide_rounding_up(row_count, kSampleRowCount)) {
    load_row<Element>(model, elements, row_index, row);
    const Coordinates coordinates = project_row(row, start);
    for (std::size_t term = 0; term < kPredictionRank; ++term)
      add_row(fit.directions[term], row, coordinates[term]);
  }
  return orthonormalize_directions(fit.directions) ? std::optional(std::move(fit)) : std::nullopt;
}

// Leaves the residuals in `row`, whose magnitudes sum to `sum`. Returns the sum of theirs.
inline float fit_row(LowRankFit& fit, Row& row, float sum, std::size_t column_count) {
  subtract_projection(row, fit.directions,
                      fit.row_coordinates.emplace_back(project_row(row, fit.directions)));
  const float residual_sum = std::max(sum_magnitudes(row), kMinimumResidualFraction * sum);
  if (sum > kMinimumDivisor) fit.saved_bits += column_count * std::log2(sum / residual_sum);
  return residual_sum;
}

// Tries a few rows that find_directions() has probably not seen, because fitting all takes a fifth of the
// time.
template <typename Element>
bool is_fit_promising(LowRankFit& fit, const FloatModel& model, const std::uint8_t* elements, Row& row) {
  const std::size_t row_count = model.element_count / model.column_count;
  for (std::size_t index = 1; index <= kTrialRowCount; ++index) {
    load_row<Element>(model, elements, row_count * index / kTrialRowCount - 1, row);
    fit_row(fit, row, sum_magnitudes(row), model.column_count);
  }
  fit.row_coordinates.clear();
  return std::exchange(fit.saved_bits, 0) * row_count / kTrialRowCount >
         kMinimumSavedBitsPerFactor * kPredictionRank * (row_count + model.column_count);
}

template <typename Model>
struct MeasureKernel {
  static MatrixStatistics run_kernel(const FloatModel& model, const std::uint8_t* elements) {
    using Element = typename Model::Element;
    const bool is_narrow = get_float_format(model.type).exponent_bits < kFp32.exponent_bits;
    Row row(round_up_to_multiple(model.column_count, kLaneCount));
    MeanMagnitudes means{.columns = std::vector<float>(row.size()),
                         .exponent_bias = kFp32Bias - (is_narrow ? kNarrowExponentOffset : 0)};
    std::optional<LowRankFit> fit = find_directions<Element>(model, elements, row);
    if (fit && !is_fit_promising<Element>(*fit, model, elements, row)) fit.reset();
    std::size_t nonzero_row_count = 0;
    while (means.rows.size() * model.column_count < model.element_count) {
      load_row<Element>(model, elements, means.rows.size(), row);
      const float sum = sum_magnitudes(row);
      means.rows.push_back((fit ? fit_row(*fit, row, sum, model.column_count) : sum) / model.column_count);
      if (means.rows.back() < kMinimumDivisor) continue;
      ++nonzero_row_count;
      add_magnitudes(means.columns, row, 1 / means.rows.back());
    }
    scale_row(means.columns, 1.0F / std::max<std::size_t>(nonzero_row_count, 1));
    means.columns.resize(model.column_count);
    return {std::move(means), std::move(fit)};
  }
};

}  // namespace obt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
