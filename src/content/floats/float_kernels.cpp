#include "content/floats/float_kernels.h"

#include <algorithm>
#include <cmath>

// SVE vectors cannot be members of a struct, so arm64 uses NEON.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "content/floats/float_kernels.cpp"
#include <hwy/foreach_target.h>

#include "content/floats/float_statistics-inl.h"
#include "content/floats/rans_coder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace obt::HWY_NAMESPACE {
namespace {

using StateArray = std::array<std::int32_t, kMaximumStateCount>;

constexpr int kRawCountShift = 26;  // A raw field has the bits below this position and their count above.

template <typename Element>
constexpr int kRawStepCount = sizeof(Element) == 4 ? 2 : 1;

HWY_INLINE Ints count_step_bits(Ints raw_bit_counts, int step) {
  const Ints first_counts = hn::Min(raw_bit_counts, broadcast_int(kMaximumStepBits));
  return step == 0 ? first_counts : raw_bit_counts - first_counts;
}

template <typename Model>
struct TokenizeKernel {
  static TokenizedElements run_kernel(const FloatModel& parameters, const std::uint8_t* input) {
    ParameterTile tile(parameters);
    const Model model(parameters, tile);
    TokenizedElements output{std::make_unique_for_overwrite<std::uint16_t[]>(parameters.element_count),
                             std::make_unique_for_overwrite<std::int32_t[]>(parameters.element_count)};
    for (std::size_t begin = 0; begin < parameters.element_count; begin += kTileElementCount)
      tokenize_tile(model, input, begin, tile.fill_from(begin), output);
    return output;
  }

  static HWY_NOINLINE void tokenize_tile(const Model model, const std::uint8_t* input, std::size_t begin,
                                         std::size_t end, TokenizedElements& output) {
    using Element = typename Model::Element;
    std::uint16_t* tokens = output.tokens.get();
    std::int32_t* raw_fields = output.raw_fields.get();
    std::array<std::int32_t, kTileElementCount> outliers;  // A call in the loop would spill every register.
    std::int32_t* outliers_end = outliers.data();
    for (std::size_t index = begin; index < end; index += kLaneCount) {
      const Ints elements = load_ints<Element>(input, index);
      const auto prediction = model.predict_elements(index);
      const SplitElements split = model.split_elements(prediction, elements);
      const IntMask is_nonzero = get_magnitudes<Element>(elements) > hn::Zero(kInts);
      const IntMask is_modeled =
          hn::And(is_nonzero, hn::And(split.symbols > broadcast_int(kZeroSymbolCount - 1),
                                      split.symbols < broadcast_int(kSymbolCount)));
      const Ints symbols =
          hn::IfThenElse(is_modeled, split.symbols, hn::Neg(get_sign_masks<Element>(elements)));
      store_ints<std::uint16_t>(hn::ShiftLeft<kSymbolBits>(prediction.contexts) | symbols, tokens, index);
      const Ints fields = split.raw_bits | hn::ShiftLeft<kRawCountShift>(split.raw_bit_counts);
      hn::StoreU(hn::IfThenElseZero(is_modeled, fields), kInts, &raw_fields[index]);
      const IntMask is_outlier = hn::AndNot(is_modeled, is_nonzero);
      if (HWY_LIKELY(hn::AllFalse(kInts, is_outlier))) continue;
      outliers_end += hn::CompressStore(hn::Iota(kInts, index), is_outlier, kInts, outliers_end);
    }
    output.outlier_indexes.insert(output.outlier_indexes.end(), outliers.data(), outliers_end);
  }
};

// Does the steps of DecodeKernel in reverse.
template <typename Model>
struct EncodeKernel {
  static Buffer run_kernel(const FloatModel& model, const std::uint16_t* tokens,
                           const std::int32_t* raw_fields, const std::int32_t* table) {
    constexpr int kStepCount = kRawStepCount<typename Model::Element>;
    const std::size_t state_count = count_rans_states(model.element_count);
    const Buffer stream =
        Buffer::allocate((1 + kStepCount) * sizeof(std::uint16_t) * model.element_count + sizeof(StateArray));
    RansWriter writer(reinterpret_cast<std::uint16_t*>(stream.data()));
    HWY_ALIGN StateArray states;
    states.fill(kMinimumState);
    for (std::size_t begin = model.element_count; begin > 0;) {
      begin -= state_count;
#pragma GCC unroll 2
      for (int step = kStepCount - 1; step >= 0; --step) {
        for (std::size_t lane = 0; lane < state_count; lane += kLaneCount) {
          const Ints fields = hn::LoadU(kInts, raw_fields + begin + lane);
          const Ints counts = count_step_bits(hn::ShiftRight<kRawCountShift>(fields), step);
          const Ints bits = keep_low_bits(hn::ShiftRightSame(fields, step * kMaximumStepBits), counts);
          hn::Store(writer.write_raw_bits(hn::Load(kInts, &states[lane]), bits, counts), kInts,
                    &states[lane]);
        }
      }
      for (std::size_t lane = 0; lane < state_count; lane += kLaneCount) {
        const Ints entries = hn::GatherIndex(kInts, table, load_ints<std::uint16_t>(tokens, begin + lane));
        hn::Store(writer.write_symbols(hn::Load(kInts, &states[lane]), entries), kInts, &states[lane]);
      }
    }
    auto* end = reinterpret_cast<std::uint8_t*>(writer.get_end());
    std::memcpy(end, states.data(), state_count * sizeof states[0]);
    return stream.get_slice(0, end - stream.data() + state_count * sizeof states[0]);
  }
};

template <typename Model>
struct DecodeKernel {
  using Element = typename Model::Element;

  // The intermediate values of one element for each state.
  struct Group {
    HWY_ALIGN StateArray states;
    std::array<typename Model::Prediction, kMaximumStateCount / kLaneCount> predictions;
    HWY_ALIGN StateArray entries;
    HWY_ALIGN StateArray first_elements;
    HWY_ALIGN StateArray raw_bit_counts;
    HWY_ALIGN StateArray raw_bits;
  };

  static HWY_INLINE void look_up_symbols(const Model& model, const std::int32_t* table, std::size_t index,
                                         std::size_t lane, Group& group) {
    const Ints contexts = (group.predictions[lane / kLaneCount] = model.predict_elements(index)).contexts;
    const Ints slots = keep_low_bits(hn::Load(kInts, &group.states[lane]), kSlotBits);
    hn::Store(hn::GatherIndex(kInts, table, hn::ShiftLeft<kSlotBits>(contexts) | slots), kInts,
              &group.entries[lane]);
  }

  static HWY_INLINE void decode_symbols(const Model& model, std::size_t lane, RansReader& reader,
                                        Group& group) {
    const Ints states = hn::Load(kInts, &group.states[lane]);
    const Ints entries = hn::Load(kInts, &group.entries[lane]);
    hn::Store(reader.remove_symbols(states, entries), kInts, &group.states[lane]);
    const Ints symbols = keep_low_bits(hn::ShiftRight<2 * kSlotBits>(entries), kSymbolBits);
    const IntMask is_zero = symbols < broadcast_int(kZeroSymbolCount);
    const Bins bins = model.locate_bins(group.predictions[lane / kLaneCount], symbols);
    hn::Store(hn::IfThenElse(is_zero, hn::ShiftLeft<kSignShift<Element>>(symbols), bins.first_elements),
              kInts, &group.first_elements[lane]);
    hn::Store(hn::IfThenZeroElse(is_zero, bins.raw_bit_counts), kInts, &group.raw_bit_counts[lane]);
  }

  // Returns the raw bits of this step and the earlier one.
  static HWY_INLINE Ints decode_raw_bits(int step, std::size_t lane, RansReader& reader, Group& group) {
    const Ints states = hn::Load(kInts, &group.states[lane]);
    const Ints counts = count_step_bits(hn::Load(kInts, &group.raw_bit_counts[lane]), step);
    hn::Store(reader.remove_raw_bits(states, counts), kInts, &group.states[lane]);
    const Ints bits = keep_low_bits(states, counts);
    if (step > 0) return hn::ShiftLeft<kMaximumStepBits>(bits) | hn::Load(kInts, &group.raw_bits[lane]);
    hn::Store(bits, kInts, &group.raw_bits[lane]);
    return bits;
  }

  static void run_kernel(const FloatModel& parameters, const std::int32_t* table, ByteView stream,
                         std::uint8_t* output) {
    ParameterTile tile(parameters);
    const Model model(parameters, tile);
    const std::size_t element_count = parameters.element_count;
    const std::size_t state_count = count_rans_states(element_count);
    const std::size_t state_bytes = state_count * sizeof(std::int32_t);
    if (stream.size() < state_bytes || stream.size() % 2 != 0)
      throw Error(ErrorCode::kMalformedData, "an rANS stream cannot have {} bytes", stream.size());
    // With this padding, one bounds check for each group suffices.
    constexpr std::size_t kPaddingWords = kMaximumWordsPerElement * kMaximumStateCount;
    const auto words = std::make_unique_for_overwrite<std::uint16_t[]>(kPaddingWords + stream.size() / 2);
    std::uint16_t* first_word = std::fill_n(words.get(), kPaddingWords, 0);
    std::memcpy(first_word, stream.data(), stream.size());
    RansReader reader(first_word + (stream.size() - state_bytes) / 2);
    Group group{};
    std::memcpy(group.states.data(), reader.get_end(), state_bytes);
    for (std::size_t begin = 0; begin < element_count; begin += state_count) {
      if (HWY_UNLIKELY(begin % kTileElementCount == 0)) tile.fill_from(begin);
      for (std::ptrdiff_t lane = state_count - kLaneCount; lane >= 0; lane -= kLaneCount)
        look_up_symbols(model, table, begin + lane, lane, group);
      for (std::ptrdiff_t lane = state_count - kLaneCount; lane >= 0; lane -= kLaneCount)
        decode_symbols(model, lane, reader, group);
#pragma GCC unroll 2
      for (int step = 0; step < kRawStepCount<Element>; ++step) {
        for (std::ptrdiff_t lane = state_count - kLaneCount; lane >= 0; lane -= kLaneCount) {
          const Ints raw_bits = decode_raw_bits(step, lane, reader, group);
          if (step + 1 < kRawStepCount<Element>) continue;
          store_ints<Element>(model.join_elements(hn::Load(kInts, &group.first_elements[lane]), raw_bits),
                              output, begin + lane);
        }
      }
      if (reader.get_end() < first_word)
        throw Error(ErrorCode::kMalformedData, "an rANS stream of {} bytes is truncated", stream.size());
    }
  }
};

template <template <typename> typename Kernel, typename Element>
auto select_model(const FloatModel& model, auto... arguments) {
  if (model.base == nullptr) return Kernel<StandaloneModel<Element>>::run_kernel(model, arguments...);
  return Kernel<DifferenceModel<Element>>::run_kernel(model, arguments...);
}

template <template <typename> typename Kernel>
auto select_kernel(const FloatModel& model, auto... arguments) {
  if (get_element_bytes(model.type) == 1) return select_model<Kernel, std::uint8_t>(model, arguments...);
  if (get_element_bytes(model.type) == 2) return select_model<Kernel, std::uint16_t>(model, arguments...);
  return select_model<Kernel, std::int32_t>(model, arguments...);
}

}  // namespace

std::uint64_t unite_bits(ByteView bytes) {
  const hn::CappedTag<std::uint64_t, 2> tag;
  auto bits = hn::Zero(tag);
  for (std::size_t offset = 0; offset < bytes.size(); offset += sizeof bits)
    bits = bits | hn::LoadU(tag, reinterpret_cast<const std::uint64_t*>(&bytes[offset]));
  std::array<std::uint64_t, 2> lanes{};
  hn::StoreU(bits, tag, lanes.data());
  return lanes[0] | lanes[1];
}

MatrixStatistics measure_matrix(const FloatModel& model, const std::uint8_t* elements) {
  return select_kernel<MeasureKernel>(model, elements);
}

TokenizedElements tokenize_elements(const FloatModel& model, const std::uint8_t* elements) {
  return select_kernel<TokenizeKernel>(model, elements);
}

Buffer encode_tokens(const FloatModel& model, const TokenizedElements& tokenized, const SymbolTable& table) {
  return select_kernel<EncodeKernel>(model, tokenized.tokens.get(), tokenized.raw_fields.get(), table.data());
}

void decode_elements(const FloatModel& model, const SymbolTable& table, ByteView stream,
                     std::uint8_t* elements) {
  select_kernel<DecodeKernel>(model, table.data(), stream, elements);
}

}  // namespace obt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace obt {

HWY_EXPORT(unite_bits);
HWY_EXPORT(measure_matrix);
HWY_EXPORT(tokenize_elements);
HWY_EXPORT(encode_tokens);
HWY_EXPORT(decode_elements);

std::uint64_t unite_bits(ByteView bytes) { return HWY_DYNAMIC_DISPATCH(unite_bits)(bytes); }

MatrixStatistics measure_matrix(const FloatModel& model, const std::uint8_t* elements) {
  return HWY_DYNAMIC_DISPATCH(measure_matrix)(model, elements);
}

TokenizedElements tokenize_elements(const FloatModel& model, const std::uint8_t* elements) {
  return HWY_DYNAMIC_DISPATCH(tokenize_elements)(model, elements);
}

Buffer encode_tokens(const FloatModel& model, const TokenizedElements& tokenized, const SymbolTable& table) {
  return HWY_DYNAMIC_DISPATCH(encode_tokens)(model, tokenized, table);
}

void decode_elements(const FloatModel& model, const SymbolTable& table, ByteView stream,
                     std::uint8_t* elements) {
  HWY_DYNAMIC_DISPATCH(decode_elements)(model, table, stream, elements);
}

}  // namespace obt
#endif
