// The loops of the float codec that visit every element. Each runs in the best instruction set of the CPU.
// Only measure_matrix(), which no decoder calls, may give different results in different ones.
#pragma once

#include "format/content/floats/decoding_output.h"
#include "format/content/floats/float_format.h"
#include "format/content/floats/low_rank_prediction.h"
#include "format/content/floats/symbol_tables.h"

namespace obt {

inline constexpr int kStandaloneContextCount = 1 << kScaleFractionBits;
inline constexpr int kDifferenceContextCount = 24;
inline constexpr int kMinimumMantissaBits = 2;
inline constexpr std::size_t kMaximumStateCount = 64;
inline constexpr std::size_t kMaximumWordsPerElement = 3;

// Element N belongs to rANS state N modulo this count. More states are faster, but each costs 3 bytes.
constexpr std::size_t count_rans_states(std::size_t element_count) {
  return element_count < 65536 ? kMaximumStateCount / 4 : kMaximumStateCount;
}

// What the encoder and the decoder both know about a block.
struct FloatModel {
  FloatType type = FloatType::kBf16;
  std::size_t element_count = 0;       // A positive multiple of count_rans_states().
  std::size_t column_count = 0;        // The last row may be incomplete.
  int zero_bits = 0;                   // This many low bits are zero in every element, and in the base.
  bool is_signed = true;               // False if no element has its sign bit set.
  const std::uint8_t* base = nullptr;  // The earlier values of the elements, or null.
  const MatrixScales* scales = nullptr;
  const LowRankPrediction* prediction = nullptr;  // May be null.

  int count_contexts() const { return base != nullptr ? kDifferenceContextCount : kStandaloneContextCount; }
};

struct MatrixStatistics {
  MeanMagnitudes means;  // Of the elements, or of their changes less the fit.
  std::optional<LowRankFit> fit;
};

// An element is a token, which is entropy-coded, and raw bits, which are not.
struct TokenizedElements {
  Buffer tokens;      // 16 bits each.
  Buffer raw_fields;  // 32 bits each: the raw bits and their count. Without a base, they are computed again.
  std::vector<std::uint32_t> token_counts;
  std::vector<std::uint32_t> outlier_indexes;
};

std::uint64_t unite_bits(ByteView bytes);  // The OR of all 8-byte words. The size is a multiple of 16.
MatrixStatistics measure_matrix(const FloatModel& model, const std::uint8_t* elements);
TokenizedElements tokenize_elements(const FloatModel& model, const std::uint8_t* elements);
// Appends the rANS stream to `body`.
void encode_tokens(const FloatModel& model, const std::uint8_t* elements, const TokenizedElements& tokenized,
                   const SymbolTable& table, Bytes& body);
// Any `stream` is safe. Throws kMalformedData if it is too short.
void decode_elements(const FloatModel& model, const SymbolTable& table, ByteView stream,
                     OutlierList& outliers, DecodingOutput& output);

}  // namespace obt
