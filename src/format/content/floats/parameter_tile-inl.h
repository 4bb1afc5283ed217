// The scales and predicted changes of a few thousand elements at a time, so that they stay in the L1 cache.
#if defined(OBT_PARAMETER_TILE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef OBT_PARAMETER_TILE_INL_H
#undef OBT_PARAMETER_TILE_INL_H
#else
#define OBT_PARAMETER_TILE_INL_H
#endif

#include <hwy/highway.h>

#include "format/content/floats/float_kernels.h"

HWY_BEFORE_NAMESPACE();
namespace obt::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

class ParameterTile {
 public:
  explicit ParameterTile(const FloatModel& model)
      : element_count_(model.element_count), column_count_(model.column_count), scales_(*model.scales) {
    scales_.columns.resize(column_count_ + kShortCount);
    if (model.prediction == nullptr) return;
    prediction_ = *model.prediction;
    for (OuterProduct& term : *prediction_) term.columns.factors.resize(column_count_ + kShortCount);
  }

  // Fills the tile that starts at element `begin`, a multiple of kTileElementCount. Returns its end.
  HWY_NOINLINE std::size_t fill_from(std::size_t begin) {
    const std::size_t end = std::min(begin + kTileElementCount, element_count_);
    for (std::size_t row = begin / column_count_, index = begin; index < end; ++row) {
      const std::size_t column = index - row * column_count_;
      const std::size_t count = std::min(column_count_ - column, end - index);
      add_scales(row, column, {&element_scales_[index - begin], count});
      if (prediction_) add_terms(row, column, {&element_changes_[index - begin], count});
      index += count;
    }
    return end;
  }

  // Both are indexed by an element's index modulo kTileElementCount.
  const std::int16_t* get_scales() const { return element_scales_.data(); }
  const std::int16_t* find_predicted_changes() const {
    return prediction_ ? element_changes_.data() : nullptr;
  }

 private:
  static constexpr hn::ScalableTag<std::int16_t> kShorts{};
  static constexpr std::size_t kShortCount = hn::MaxLanes(kShorts);

  // Both write whole vectors, and so past the end of `sums`.
  HWY_INLINE void add_scales(std::size_t row, std::size_t first_column, std::span<std::int16_t> sums) const {
    const auto row_scale = hn::Set(kShorts, scales_.rows[row]);
    const std::int16_t* columns = &scales_.columns[first_column];
    for (std::size_t index = 0; index < sums.size(); index += kShortCount)
      hn::StoreU(hn::LoadU(kShorts, columns + index) + row_scale, kShorts, &sums[index]);
  }

  HWY_INLINE void add_terms(std::size_t row, std::size_t first_column, std::span<std::int16_t> sums) const {
    hn::Vec<decltype(kShorts)> row_factors[kPredictionRank];  // std::array cannot construct NEON vectors.
    std::array<const std::int16_t*, kPredictionRank> column_factors;
#pragma GCC unroll 8
    for (std::size_t term = 0; term < kPredictionRank; ++term) {
      row_factors[term] = hn::Set(kShorts, (*prediction_)[term].rows.factors[row]);
      column_factors[term] = &(*prediction_)[term].columns.factors[first_column];
    }
    for (std::size_t index = 0; index < sums.size(); index += kShortCount) {
      auto sum = hn::Set(kShorts, kPredictionRank / 2);  // Each term is rounded down.
#pragma GCC unroll 8
      for (std::size_t term = 0; term < kPredictionRank; ++term)
        sum = sum + hn::MulHigh(row_factors[term], hn::LoadU(kShorts, column_factors[term] + index));
      hn::StoreU(sum, kShorts, &sums[index]);
    }
  }

  std::size_t element_count_;
  std::size_t column_count_;
  // Their columns are padded by one vector.
  MatrixScales scales_;
  std::optional<LowRankPrediction> prediction_;
  HWY_ALIGN std::array<std::int16_t, kTileElementCount + kShortCount> element_scales_;
  HWY_ALIGN std::array<std::int16_t, kTileElementCount + kShortCount> element_changes_;
};

}  // namespace obt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
