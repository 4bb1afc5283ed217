#include "format/content/floats/float_kernels.h"

#include <algorithm>
#include <cmath>

// SVE vectors cannot be members of a struct, so arm64 uses NEON.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "format/content/floats/float_kernels.cpp"
#include <hwy/foreach_target.h>

#include "format/content/floats/float_statistics-inl.h"
#include "format/content/floats/rans_coder-inl.h"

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

// A block exceeds the L2 cache, and the hardware does not prefetch across pages. `index` may be out of range.
template <typename Element>
HWY_INLINE void prefetch_element(const void* elements, std::size_t index) {
  const std::uintptr_t address = reinterpret_cast<std::uintptr_t>(elements) + index * sizeof(Element);
  __builtin_prefetch(reinterpret_cast<const void*>(address), 0, 2);  // NOLINT(performance-no-int-to-ptr)
}

// Scalar loads are faster than AMD's gather instructions (journal/chunk-pipeline.md). `entries` may be
// `indexes`.
template <std::size_t Count, typename Index>
HWY_INLINE void look_up_entries(const std::int32_t* table, const Index* indexes, std::int32_t* entries) {
#pragma GCC unroll 64
  for (std::size_t index = 0; index < Count; ++index)
    entries[Count - 1 - index] = table[static_cast<std::uint32_t>(indexes[Count - 1 - index])];
}

template <typename Model>
struct TokenizeKernel {
  static TokenizedElements run_kernel(const FloatModel& parameters, const std::uint8_t* input) {
    ParameterTile tile(parameters);
    const Model model(parameters, tile);
    const std::size_t count = parameters.element_count;
    TokenizedElements output{Buffer::allocate_aligned(count * sizeof(std::uint16_t))};
    if (Model::kRawBitsNeedPrediction)
      output.raw_fields = Buffer::allocate_aligned(count * sizeof(std::int32_t));
    TokenCounter counter(parameters.count_contexts());
    for (std::size_t begin = 0; begin < count; begin += kTileElementCount) {
      const std::size_t end = tile.fill_from(begin);
      tokenize_tile(model, input, begin, end, output);
      counter.add_tokens({reinterpret_cast<const std::uint16_t*>(output.tokens.data()) + begin, end - begin});
    }
    output.token_counts = counter.compute_totals();
    return output;
  }

  static HWY_NOINLINE void tokenize_tile(const Model model, const std::uint8_t* input, std::size_t begin,
                                         std::size_t end, TokenizedElements& output) {
    using Element = typename Model::Element;
    void* tokens = output.tokens.data();
    void* raw_fields = output.raw_fields.data();
    std::array<std::int32_t, kTileElementCount> outliers;  // A call in the loop would spill every register.
    std::int32_t* outliers_end = outliers.data();
    for (std::size_t index = begin; index < end; index += kLaneCount) {
      prefetch_element<Element>(input, index + kTileElementCount);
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
      if (Model::kRawBitsNeedPrediction) {
        const Ints fields = split.raw_bits | hn::ShiftLeft<kRawCountShift>(split.raw_bit_counts);
        store_ints<std::int32_t>(hn::IfThenElseZero(is_modeled, fields), raw_fields, index);
      }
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
  using Element = typename Model::Element;

  struct Input {
    const void* tokens;
    const void* raw_source;  // The raw fields, or the elements if there are none.
    const std::int32_t* table;
  };

  static void run_kernel(const FloatModel& parameters, const std::uint8_t* elements,
                         const TokenizedElements* tokenized, const std::int32_t* table, Bytes* body) {
    const ParameterTile tile(parameters);
    const Model model(parameters, tile);
    const Input input{tokenized->tokens.data(),
                      Model::kRawBitsNeedPrediction ? tokenized->raw_fields.data() : elements, table};
    const std::size_t state_count = count_rans_states(parameters.element_count);
    const auto encode = state_count == kMaximumStateCount ? encode_tile<kMaximumStateCount>
                                                          : encode_tile<count_rans_states(0)>;
    const auto append_to_body = [body](const auto* begin, const auto* end) {
      body->insert(body->end(), reinterpret_cast<const std::uint8_t*>(begin),
                   reinterpret_cast<const std::uint8_t*>(end));
    };
    HWY_ALIGN StateArray states;
    states.fill(kMinimumState);
    std::array<std::uint16_t, kMaximumWordsPerElement * kTileElementCount + kLaneCount> words;
    for (std::size_t end = parameters.element_count; end > 0;) {
      const std::size_t begin = (end - 1) / kTileElementCount * kTileElementCount;
      append_to_body(words.data(),
                     encode(model, input, begin, std::exchange(end, begin), states, words.data()));
    }
    append_to_body(states.data(), states.data() + state_count);
  }

  static HWY_INLINE SplitElements load_elements(const Model& model, const Input& input, std::size_t index) {
    using RawSource = std::conditional_t<Model::kRawBitsNeedPrediction, std::int32_t, Element>;
    prefetch_element<std::uint16_t>(input.tokens, index - kTileElementCount);
    prefetch_element<RawSource>(input.raw_source, index - kTileElementCount);
    const Ints tokens = load_ints<std::uint16_t>(input.tokens, index);
    const Ints source = load_ints<RawSource>(input.raw_source, index);
    if constexpr (Model::kRawBitsNeedPrediction) {
      return {tokens, source, hn::ShiftRight<kRawCountShift>(source)};
    } else {
      const SplitElements split = model.split_elements({hn::Zero(kInts), hn::Zero(kInts)}, source);
      const IntMask is_zero = keep_low_bits(tokens, kSymbolBits) < broadcast_int(kZeroSymbolCount);
      return {tokens, split.raw_bits, hn::IfThenZeroElse(is_zero, split.raw_bit_counts)};
    }
  }

  // Returns the end of the words.
  template <std::size_t StateCount>
  static HWY_NOINLINE std::uint16_t* encode_tile(const Model model, const Input input, std::size_t begin,
                                                 std::size_t end, StateArray& stored_states,
                                                 std::uint16_t* words) {
    constexpr std::size_t kVectorCount = StateCount / kLaneCount;
    RansWriter writer(words);
    HWY_ALIGN std::array<std::int32_t, kTileElementCount> entries;
    const auto* tokens = static_cast<const std::uint16_t*>(input.tokens);
    for (std::size_t index = begin; index < end; index += StateCount)
      look_up_entries<StateCount>(input.table, tokens + index, &entries[index - begin]);
    Ints states[kVectorCount];  // std::array cannot construct NEON vectors.
    for (std::size_t vector = 0; vector < kVectorCount; ++vector)
      states[vector] = hn::Load(kInts, &stored_states[vector * kLaneCount]);
    while (end > begin) {
      end -= StateCount;
      // An implicit constructor, such as that of SplitElements, cannot construct NEON vectors.
      Ints raw_bits[kVectorCount];
      Ints raw_bit_counts[kVectorCount];
#pragma GCC unroll 4
      for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
        const SplitElements split = load_elements(model, input, end + vector * kLaneCount);
        raw_bits[vector] = split.raw_bits;
        raw_bit_counts[vector] = split.raw_bit_counts;
      }
#pragma GCC unroll 2
      for (int step = kRawStepCount<Element> - 1; step >= 0; --step) {
#pragma GCC unroll 4
        for (std::size_t vector = 0; vector < kVectorCount; ++vector) {
          const Ints counts = count_step_bits(raw_bit_counts[vector], step);
          const Ints bits = step == 0 ? raw_bits[vector] : hn::ShiftRight<kMaximumStepBits>(raw_bits[vector]);
          states[vector] = writer.write_raw_bits(states[vector], keep_low_bits(bits, counts), counts);
        }
      }
#pragma GCC unroll 4
      for (std::size_t vector = 0; vector < kVectorCount; ++vector)
        states[vector] = writer.write_symbols(states[vector],
                                              hn::Load(kInts, &entries[end - begin + vector * kLaneCount]));
    }
    for (std::size_t vector = 0; vector < kVectorCount; ++vector)
      hn::Store(states[vector], kInts, &stored_states[vector * kLaneCount]);
    return writer.get_end();
  }
};

template <typename Model>
struct DecodeKernel {
  using Element = typename Model::Element;

  // The intermediate values of one element for each state.
  struct Group {
    HWY_ALIGN StateArray states;
    std::array<typename Model::Prediction, kMaximumStateCount / kLaneCount> predictions;
    HWY_ALIGN StateArray entries;  // At first their indexes in the table.
    HWY_ALIGN StateArray first_elements;
    HWY_ALIGN StateArray raw_bit_counts;
    HWY_ALIGN StateArray raw_bits;
  };

  static HWY_INLINE void store_table_indexes(const Model& model, std::size_t index, std::size_t lane,
                                             Group& group) {
    const Ints contexts = (group.predictions[lane / kLaneCount] = model.predict_elements(index)).contexts;
    const Ints slots = keep_low_bits(hn::Load(kInts, &group.states[lane]), kSlotBits);
    hn::Store(hn::ShiftLeft<kSlotBits>(contexts) | slots, kInts, &group.entries[lane]);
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
                         OutlierList* outliers, DecodingOutput* output) {
    ParameterTile tile(parameters);
    const Model model(parameters, tile);
    const std::size_t state_count = count_rans_states(parameters.element_count);
    const std::size_t state_bytes = state_count * sizeof(std::int32_t);
    if (stream.size() < state_bytes || stream.size() % 2 != 0)
      throw Error(ErrorCode::kMalformedData, "an rANS stream cannot have {} bytes", stream.size());
    const auto decode = state_count == kMaximumStateCount ? decode_tile<kMaximumStateCount>
                                                          : decode_tile<count_rans_states(0)>;
    HWY_ALIGN StateArray states;
    std::memcpy(states.data(), stream.last(state_bytes).data(), state_bytes);
    const std::uint8_t* first_word = stream.data();
    RansReader reader(stream.last(state_bytes).data());
    Bytes padded_words;
    for (std::size_t begin = 0; begin < parameters.element_count; begin += kTileElementCount) {
      const std::size_t end = tile.fill_from(begin);
      // The last words move behind padding, so that one bounds check for each tile suffices.
      const std::size_t padding_bytes = kMaximumWordsPerElement * sizeof(std::uint16_t) * (end - begin);
      if (const std::size_t size = reader.get_end() - first_word;
          size < padding_bytes && padded_words.empty()) {
        padded_words.resize(padding_bytes + size + state_bytes);
        reader = RansReader(std::copy_n(first_word, size, &padded_words[padding_bytes]));
        first_word = &padded_words[padding_bytes];
      }
      reader = decode(model, table, reader, begin, end, states, *output);
      if (reader.get_end() < first_word)
        throw Error(ErrorCode::kMalformedData, "an rANS stream of {} bytes is truncated", stream.size());
      output->end_tile(*outliers);
    }
  }

  template <std::size_t StateCount>
  static HWY_NOINLINE RansReader decode_tile(const Model model, const std::int32_t* table, RansReader reader,
                                             std::size_t begin, std::size_t end, StateArray& states,
                                             DecodingOutput& output) {
    std::uint8_t* elements = output.begin_tile((end - begin) * sizeof(Element)).data();
    const std::uint8_t* block = output.get_block().data();
    Group group{};  // An implicit constructor cannot construct NEON vectors.
    group.states = states;
    for (std::size_t index = begin; index < end; index += StateCount) {
#pragma GCC unroll 4
      for (std::ptrdiff_t lane = StateCount - kLaneCount; lane >= 0; lane -= kLaneCount) {
        prefetch_element<Element>(block, index + lane + kTileElementCount);
        store_table_indexes(model, index + lane, lane, group);
      }
      look_up_entries<StateCount>(table, group.entries.data(), group.entries.data());
#pragma GCC unroll 4
      for (std::ptrdiff_t lane = StateCount - kLaneCount; lane >= 0; lane -= kLaneCount)
        decode_symbols(model, lane, reader, group);
#pragma GCC unroll 2
      for (int step = 0; step < kRawStepCount<Element>; ++step) {
#pragma GCC unroll 4
        for (std::ptrdiff_t lane = StateCount - kLaneCount; lane >= 0; lane -= kLaneCount) {
          const Ints raw_bits = decode_raw_bits(step, lane, reader, group);
          if (step + 1 < kRawStepCount<Element>) continue;
          prefetch_element<std::uint8_t>(reader.get_end(), -kTileElementCount);
          store_ints<Element>(model.join_elements(hn::Load(kInts, &group.first_elements[lane]), raw_bits),
                              elements, index - begin + lane);
        }
      }
    }
    states = group.states;
    return reader;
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

void encode_tokens(const FloatModel& model, const std::uint8_t* elements, const TokenizedElements& tokenized,
                   const SymbolTable& table, Bytes& body) {
  select_kernel<EncodeKernel>(model, elements, &tokenized, table.data(), &body);
}

void decode_elements(const FloatModel& model, const SymbolTable& table, ByteView stream,
                     OutlierList& outliers, DecodingOutput& output) {
  select_kernel<DecodeKernel>(model, table.data(), stream, &outliers, &output);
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

void encode_tokens(const FloatModel& model, const std::uint8_t* elements, const TokenizedElements& tokenized,
                   const SymbolTable& table, Bytes& body) {
  HWY_DYNAMIC_DISPATCH(encode_tokens)(model, elements, tokenized, table, body);
}

void decode_elements(const FloatModel& model, const SymbolTable& table, ByteView stream,
                     OutlierList& outliers, DecodingOutput& output) {
  HWY_DYNAMIC_DISPATCH(decode_elements)(model, table, stream, outliers, output);
}

}  // namespace obt
#endif
