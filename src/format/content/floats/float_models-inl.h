// Maps floats to symbols and raw bits, and back, with integer operations. docs/payload-format.md has the
// definitions. Highway compiles this file once for each instruction set.
#if defined(OBT_FLOAT_MODELS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef OBT_FLOAT_MODELS_INL_H
#undef OBT_FLOAT_MODELS_INL_H
#else
#define OBT_FLOAT_MODELS_INL_H
#endif

#include "format/content/floats/parameter_tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace obt::HWY_NAMESPACE {

using IntTag = hn::CappedTag<std::int32_t, count_rans_states(0)>;
using Ints = hn::Vec<IntTag>;
using IntMask = hn::Mask<IntTag>;
inline constexpr IntTag kInts;
inline constexpr hn::Rebind<float, IntTag> kFloats;
inline constexpr std::size_t kLaneCount = hn::MaxLanes(kInts);

// Symbols 0 and 1 stand for +0 and -0, and have no raw bits.
inline constexpr int kZeroSymbolCount = 2;

HWY_INLINE Ints broadcast_int(std::int32_t value) { return hn::Set(kInts, value); }
HWY_INLINE Ints keep_low_bits(Ints values, int bit_count) {
  return values & broadcast_int((1U << bit_count) - 1);
}
HWY_INLINE Ints keep_low_bits(Ints values, Ints bit_counts) {
  return hn::AndNot(broadcast_int(-1) << bit_counts, values);
}

template <typename Element>
HWY_INLINE Ints load_ints(const void* elements, std::size_t index) {
  const auto loaded = hn::LoadU(hn::Rebind<Element, IntTag>(), static_cast<const Element*>(elements) + index);
  if constexpr (sizeof(Element) == 4) {
    return loaded;
  } else {
    return hn::PromoteTo(kInts, loaded);
  }
}

template <typename Element>
HWY_INLINE void store_ints(Ints values, void* elements, std::size_t index) {
  const hn::Rebind<Element, IntTag> tag;
  if constexpr (sizeof(Element) == 4) {
    hn::StoreU(values, tag, static_cast<Element*>(elements) + index);
  } else {
    hn::StoreU(hn::DemoteTo(tag, values), tag, static_cast<Element*>(elements) + index);
  }
}

// Element is std::uint8_t, std::uint16_t or std::int32_t.
template <typename Element>
inline constexpr int kSignShift = 8 * sizeof(Element) - 1;

template <typename Element>
HWY_INLINE Ints get_magnitudes(Ints elements) {
  return keep_low_bits(elements, kSignShift<Element>);
}
template <typename Element>
HWY_INLINE Ints get_sign_masks(Ints elements) {  // -1 for a negative element, otherwise 0.
  return hn::BroadcastSignBit(hn::ShiftLeft<31 - kSignShift<Element>>(elements));
}

struct SplitElements {
  Ints symbols;  // Outside [kZeroSymbolCount, kSymbolCount) for an outlier.
  Ints raw_bits;
  Ints raw_bit_counts;
};

// The elements that share a symbol.
struct Bins {
  Ints first_elements;
  Ints raw_bit_counts;
};

// The symbol is the exponent, relative to the scale's, and the highest mantissa bits.
template <typename ElementType>
class StandaloneModel {
 public:
  using Element = ElementType;
  static constexpr bool kRawBitsNeedPrediction = false;
  struct Prediction {
    Ints contexts;
    Ints symbol_offsets;
  };

  StandaloneModel(const FloatModel& model, const ParameterTile& tile)
      : scales_(tile.get_scales()),
        zero_bits_(model.zero_bits),
        sign_bits_(model.is_signed),
        // Unsigned tensors, such as Adam's second moment, stay close to their scales.
        symbol_mantissa_bits_(
            std::min(model.is_signed ? 2 : 3, get_float_format(model.type).mantissa_bits - zero_bits_)),
        raw_mantissa_bits_(get_float_format(model.type).mantissa_bits - zero_bits_ - symbol_mantissa_bits_) {}

  HWY_INLINE Prediction predict_elements(std::size_t index) const {
    const Ints scales = load_ints<std::int16_t>(scales_, index % kTileElementCount);
    const Ints exponents = hn::ShiftRight<kScaleFractionBits>(scales);
    return {keep_low_bits(scales, kScaleFractionBits),
            broadcast_int(kSymbolAtScale) - (exponents << broadcast_int(symbol_mantissa_bits_))};
  }

  HWY_INLINE SplitElements split_elements(const Prediction& prediction, Ints elements) const {
    const Ints magnitudes = get_magnitudes<Element>(elements) >> broadcast_int(zero_bits_);
    const Ints signs = get_sign_masks<Element>(elements) & broadcast_int(1 << raw_mantissa_bits_);
    return {(magnitudes >> broadcast_int(raw_mantissa_bits_)) + prediction.symbol_offsets,
            keep_low_bits(magnitudes, raw_mantissa_bits_) | signs,
            broadcast_int(raw_mantissa_bits_ + sign_bits_)};
  }

  HWY_INLINE Bins locate_bins(const Prediction& prediction, Ints symbols) const {
    return {(symbols - prediction.symbol_offsets) << broadcast_int(raw_mantissa_bits_ + zero_bits_),
            broadcast_int(raw_mantissa_bits_ + sign_bits_)};
  }

  HWY_INLINE Ints join_elements(Ints first_elements, Ints raw_bits) const {
    const Ints signs = hn::ShiftLeft<kSignShift<Element>>(raw_bits >> broadcast_int(raw_mantissa_bits_));
    return first_elements | signs |
           (keep_low_bits(raw_bits, raw_mantissa_bits_) << broadcast_int(zero_bits_));
  }

 private:
  static constexpr int kSymbolAtScale = 176;

  const std::int16_t* scales_;
  int zero_bits_;
  int sign_bits_;
  int symbol_mantissa_bits_;
  int raw_mantissa_bits_;
};

// Divides the real line into bins of an eighth to a quarter of the scale. Where floats are sparser than that,
// from the grid exponent upwards, each float is a bin. The symbol is the distance from the base's bin.
template <typename ElementType>
class DifferenceModel {
 public:
  using Element = ElementType;
  static constexpr bool kRawBitsNeedPrediction = true;
  struct Prediction {
    Ints contexts;
    Ints grid_exponents;  // Like all exponents here: the biased exponent minus 1, or 0 for a denormal.
    Ints symbol_offsets;
  };

  DifferenceModel(const FloatModel& model, const ParameterTile& tile)
      : scales_(tile.get_scales()),
        predicted_changes_(tile.find_predicted_changes()),
        base_(model.base),
        zero_bits_(model.zero_bits),
        mantissa_bits_(get_float_format(model.type).mantissa_bits - zero_bits_) {}

  HWY_INLINE Prediction predict_elements(std::size_t index) const {
    const Ints scales = load_ints<std::int16_t>(scales_, index % kTileElementCount) +
                        broadcast_int((mantissa_bits_ - kBinsPerScaleLog2 - 1) * (1 << kScaleFractionBits));
    const Ints grid_exponents = hn::Min(clamp_to_zero(hn::ShiftRight<kScaleFractionBits>(scales)),
                                        broadcast_int(kMaximumGridExponent));
    const Ints base = load_ints<Element>(base_, index);
    const Ints magnitudes = get_magnitudes<Element>(base) >> broadcast_int(zero_bits_);
    // The context is the width of the base's bin relative to the scale, in half octaves.
    const Ints contexts = hn::ShiftLeft<1>(clamp_to_zero(get_exponents(magnitudes) - grid_exponents)) +
                          broadcast_int(2) - keep_low_bits(hn::ShiftRight<kScaleFractionBits - 1>(scales), 1);
    Ints predicted_bins = compute_bin_indexes(magnitudes, grid_exponents) ^ get_sign_masks<Element>(base);
    if (predicted_changes_ != nullptr)
      predicted_bins = predicted_bins +
                       convert_to_bins(load_ints<std::int16_t>(predicted_changes_, index % kTileElementCount),
                                       scales, hn::Max(get_exponents(magnitudes), grid_exponents));
    return {hn::IfThenZeroElse(magnitudes == hn::Zero(kInts),
                               hn::Min(contexts, broadcast_int(kDifferenceContextCount - 1))),
            grid_exponents, broadcast_int(kSymbolCount / 2) - predicted_bins};
  }

  HWY_INLINE SplitElements split_elements(const Prediction& prediction, Ints elements) const {
    const Ints grid_exponents = prediction.grid_exponents;
    const Ints magnitudes = get_magnitudes<Element>(elements) >> broadcast_int(zero_bits_);
    const Ints indexes = compute_bin_indexes(magnitudes, grid_exponents);
    const Ints bit_counts = clamp_to_zero(grid_exponents - get_exponents(magnitudes));
    const IntMask is_innermost = is_innermost_bin(indexes, grid_exponents);
    const Ints raw_bits = magnitudes - hn::IfThenElseZero(is_innermost, get_innermost_start(grid_exponents));
    const Ints raw_bit_counts = hn::IfThenElse(is_innermost, count_innermost_bits(), bit_counts);
    const Ints symbols = (indexes ^ get_sign_masks<Element>(elements)) + prediction.symbol_offsets;
    return {symbols | hn::BroadcastSignBit(raw_bits), keep_low_bits(raw_bits, raw_bit_counts),
            raw_bit_counts};
  }

  HWY_INLINE Bins locate_bins(const Prediction& prediction, Ints symbols) const {
    const Ints grid_exponents = prediction.grid_exponents;
    const Ints sign_masks = hn::BroadcastSignBit(symbols - prediction.symbol_offsets);
    const Ints indexes = (symbols - prediction.symbol_offsets) ^ sign_masks;
    const Ints bit_counts = hn::Min(count_normalizing_shifts(indexes), grid_exponents);
    const IntMask is_innermost = is_innermost_bin(indexes, grid_exponents);
    const Ints magnitudes = hn::IfThenElse(
        is_innermost, get_innermost_start(grid_exponents),
        (indexes << bit_counts) + ((grid_exponents - bit_counts) << broadcast_int(mantissa_bits_)));
    return {
        (magnitudes << broadcast_int(zero_bits_)) | (sign_masks & broadcast_int(1U << kSignShift<Element>)),
        hn::IfThenElse(is_innermost, count_innermost_bits(), bit_counts)};
  }

  HWY_INLINE Ints join_elements(Ints first_elements, Ints raw_bits) const {
    return first_elements + (raw_bits << broadcast_int(zero_bits_));
  }

 private:
  static constexpr int kBinsPerScaleLog2 = 2;
  static constexpr int kMaximumGridExponent = 254;
  // The bin next to zero spans many exponents. Its raw bits reach the highest 8; the rest are outliers.
  static constexpr int kInnermostExponentBits = 3;

  static HWY_INLINE Ints clamp_to_zero(Ints values) { return hn::Max(values, hn::Zero(kInts)); }

  HWY_INLINE Ints get_exponents(Ints magnitudes) const {
    return clamp_to_zero((magnitudes >> broadcast_int(mantissa_bits_)) - broadcast_int(1));
  }

  HWY_INLINE Ints compute_bin_indexes(Ints magnitudes, Ints grid_exponents) const {
    const Ints exponents = hn::Min(get_exponents(magnitudes), grid_exponents);
    return (magnitudes - (exponents << broadcast_int(mantissa_bits_))) >>
           hn::Min(grid_exponents - exponents, broadcast_int(31));
  }

  // Rounds to nearest. The multipliers 16, 19, 23 and 27 are 16 times 2 to the power of a scale's fraction.
  static HWY_INLINE Ints convert_to_bins(Ints changes, Ints scales, Ints bin_exponents) {
    constexpr int kMultiplierBits = 4;
    const Ints multipliers =
        hn::Max(hn::ShiftLeft<2>(keep_low_bits(scales, kScaleFractionBits)) + broadcast_int(15),
                broadcast_int(1 << kMultiplierBits));
    const Ints shifts = bin_exponents - hn::ShiftRight<kScaleFractionBits>(scales) +
                        broadcast_int(kPredictionFractionBits + kMultiplierBits - kBinsPerScaleLog2 - 1);
    const Ints half_bins = (changes * multipliers) >> hn::Min(clamp_to_zero(shifts), broadcast_int(31));
    return hn::ShiftRight<1>(half_bins + broadcast_int(1));
  }

  HWY_INLINE IntMask is_innermost_bin(Ints indexes, Ints grid_exponents) const {
    return hn::And(indexes == hn::Zero(kInts), grid_exponents > broadcast_int(mantissa_bits_));
  }
  HWY_INLINE Ints get_innermost_start(Ints grid_exponents) const {
    return clamp_to_zero(grid_exponents - broadcast_int(mantissa_bits_ + (1 << kInnermostExponentBits) - 1))
           << broadcast_int(mantissa_bits_);
  }
  HWY_INLINE Ints count_innermost_bits() const {
    return broadcast_int(mantissa_bits_ + kInnermostExponentBits);
  }

  // How far each value must be shifted left to reach bit mantissa_bits_, by binary search.
  HWY_INLINE Ints count_normalizing_shifts(Ints values) const {
    Ints counts = hn::Zero(kInts);
#pragma GCC unroll 5
    for (int step = 4 * sizeof(Element); step > 0; step /= 2) {
      const IntMask is_small = values < broadcast_int((2 << mantissa_bits_) >> step);
      values = hn::IfThenElse(is_small, hn::ShiftLeftSame(values, step), values);
      counts = hn::IfThenElse(is_small, counts + broadcast_int(step), counts);
    }
    return counts;
  }

  const std::int16_t* scales_;
  const std::int16_t* predicted_changes_;
  const std::uint8_t* base_;
  int zero_bits_;
  int mantissa_bits_;
};

}  // namespace obt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
