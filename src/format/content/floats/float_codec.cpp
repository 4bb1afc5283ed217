#include "format/content/floats/float_codec.h"

#include <algorithm>

#include "base/core/rounding.h"
#include "format/content/floats/float_kernels.h"
#include "format/content/floats/outlier_list.h"

namespace obt {
namespace {

// The elements after the last whole group of rANS states are stored verbatim.
FloatModel create_model(FloatType type, std::size_t size_bytes, ByteView base) {
  const std::size_t count = size_bytes / get_element_bytes(type);
  if (count < kMinimumFloatCount)
    throw Error(ErrorCode::kMalformedData, "a float block cannot have element_count={}", count);
  OBT_CHECK(base.empty() || base.size() == size_bytes);
  return {.type = type,
          .element_count = count - count % count_rans_states(count),
          .base = base.empty() ? nullptr : base.data()};
}

int get_maximum_zero_bits(FloatType type) {
  return get_float_format(type).mantissa_bits - kMinimumMantissaBits;
}

// The bits that are set in any element.
std::uint64_t unite_elements(ByteView elements, std::size_t element_bytes) {
  std::uint64_t bits = unite_bits(elements);
  for (std::size_t width = 32; width >= 8 * element_bytes; width /= 2)
    bits = (bits | bits >> width) & ((std::uint64_t{1} << width) - 1);
  return bits;
}

// Finds the bits that no element uses, as in fp32 tensors that were converted from bf16.
void find_unused_bits(FloatModel& model, const std::uint8_t* elements) {
  const std::size_t element_bytes = get_element_bytes(model.type);
  const std::uint64_t sign_bit = std::uint64_t{1} << (8 * element_bytes - 1);
  std::uint64_t bits = unite_elements({elements, kMinimumFloatCount * element_bytes}, element_bytes);
  if ((bits & sign_bit) != 0 && (bits & 1) != 0) return;
  for (const std::uint8_t* version : {elements, model.base}) {
    if (version != nullptr)
      bits |= unite_elements({version, model.element_count * element_bytes}, element_bytes);
  }
  model.is_signed = (bits & sign_bit) != 0;
  model.zero_bits = std::min(std::countr_zero(bits), get_maximum_zero_bits(model.type));
}

}  // namespace

Bytes encode_floats(const FloatMatrix& matrix, ByteView base) {
  const std::size_t element_bytes = get_element_bytes(matrix.type);
  FloatModel model = create_model(matrix.type, matrix.elements.size(), base);
  model.column_count = std::min(matrix.column_count, model.element_count);
  find_unused_bits(model, matrix.elements.data());
  const auto [means, fit] = measure_matrix(model, matrix.elements.data());
  const MatrixScales scales = quantize_scales(means);
  const auto prediction = fit ? quantize_fit(*fit, scales, means.exponent_bias) : std::nullopt;
  model.scales = &scales;
  model.prediction = prediction ? &*prediction : nullptr;
  const TokenizedElements tokenized = tokenize_elements(model, matrix.elements.data());

  BitWriter writer;
  writer.write_golomb(static_cast<std::uint32_t>(model.type));
  writer.write_golomb(model.column_count - 1);
  writer.write_golomb(model.zero_bits);
  writer.write_bits(model.is_signed, 1);
  write_scales(writer, scales);
  writer.write_bits(prediction.has_value(), 1);
  if (prediction) write_prediction(writer, *prediction);
  const SymbolTable table = write_symbol_tables(writer, tokenized.token_counts);
  write_outliers(writer, tokenized.outlier_indexes,
                 matrix.elements.first(model.element_count * element_bytes), element_bytes);
  for (const std::uint8_t byte : matrix.elements.subspan(model.element_count * element_bytes))
    writer.write_bits(byte, 8);
  Bytes body = writer.take_bytes();
  body.reserve(matrix.elements.size());
  encode_tokens(model, matrix.elements.data(), tokenized, table, body);
  return body;
}

void decode_floats(ByteView body, ByteView base, DecodingOutput& output) {
  BitReader reader(body);
  const auto type =
      static_cast<FloatType>(reader.read_golomb(static_cast<std::uint32_t>(FloatType::kMaximum)));
  FloatModel model = create_model(type, output.get_block().size(), base);
  model.column_count = reader.read_golomb(model.element_count - 1) + 1;
  model.zero_bits = reader.read_golomb(get_maximum_zero_bits(type));
  model.is_signed = reader.read_bits(1) == 1;
  const std::size_t row_count = divide_rounding_up(model.element_count, model.column_count);
  const MatrixScales scales = read_scales(reader, row_count, model.column_count);
  std::optional<LowRankPrediction> prediction;
  if (reader.read_bits(1) == 1) prediction = read_prediction(reader, row_count, model.column_count);
  model.scales = &scales;
  model.prediction = prediction ? &*prediction : nullptr;
  const SymbolTable table = read_symbol_tables(reader, model.count_contexts());
  OutlierList outliers(reader, model.element_count, get_element_bytes(type));
  Bytes tail(output.get_block().size() - model.element_count * get_element_bytes(type));
  for (std::uint8_t& byte : tail) byte = reader.read_bits(8);
  decode_elements(model, table, reader.get_remaining_bytes(), outliers, output);
  output.append_bytes(tail);
}

}  // namespace obt
