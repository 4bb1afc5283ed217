#include "transport/link/compact/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <utility>

#include "base/core/error.h"

namespace obt {
namespace {

using SymbolPointers = std::vector<const std::uint8_t*>;

constexpr std::size_t kTableBytesPerCoefficient = 32;

std::uint8_t get_coefficient(std::size_t source_count, std::size_t row, std::size_t source_index) {
  return gf_inv((source_count + row) ^ source_index);
}

SymbolPointers split_symbols(ByteView symbols, std::size_t symbol_bytes) {
  SymbolPointers pointers;
  for (std::size_t offset = 0; offset < symbols.size(); offset += symbol_bytes)
    pointers.push_back(&symbols[offset]);
  return pointers;
}

Bytes create_tables(Bytes matrix, std::size_t column_count) {
  Bytes tables(matrix.size() * kTableBytesPerCoefficient);
  ec_init_tables(column_count, matrix.size() / column_count, matrix.data(), tables.data());
  return tables;
}

// `tables` is of a matrix with one column for each input. Returns one symbol for each of its rows.
Bytes multiply_symbols(ByteView tables, SymbolPointers inputs, std::size_t symbol_bytes) {
  const std::size_t row_count = tables.size() / kTableBytesPerCoefficient / inputs.size();
  Bytes product(row_count * symbol_bytes);
  SymbolPointers outputs = split_symbols(product, symbol_bytes);
  ec_encode_data(symbol_bytes, inputs.size(), row_count, const_cast<std::uint8_t*>(tables.data()),
                 const_cast<std::uint8_t**>(inputs.data()), const_cast<std::uint8_t**>(outputs.data()));
  return product;
}

}  // namespace

ErasureCode::ErasureCode(std::size_t source_count, std::size_t repair_count)
    : source_count_(source_count), repair_count_(repair_count) {
  Bytes matrix;
  for (std::size_t row = 0; row < repair_count; ++row) {
    for (std::size_t index = 0; index < source_count; ++index)
      matrix.push_back(get_coefficient(source_count, row, index));
  }
  tables_ = create_tables(std::move(matrix), source_count);
}

Bytes ErasureCode::encode_repair_symbols(ByteView sources) const {
  const std::size_t symbol_bytes = sources.size() / source_count_;
  return multiply_symbols(tables_, split_symbols(sources, symbol_bytes), symbol_bytes);
}

void recover_source_symbols(MutableByteView sources, std::size_t symbol_bytes,
                            const std::vector<std::size_t>& missing_indexes,
                            const std::map<std::size_t, Bytes>& repairs) {
  const std::size_t source_count = sources.size() / symbol_bytes;
  const std::size_t missing_count = missing_indexes.size();
  OBT_CHECK(missing_count > 0 && missing_count <= repairs.size());

  // Each repair symbol takes the input position of one missing symbol. Subtracting the known symbols from it
  // leaves a syndrome that depends on the missing ones alone, so only that small submatrix is inverted.
  SymbolPointers inputs = split_symbols(sources, symbol_bytes);
  Bytes syndrome_matrix;
  Bytes missing_matrix;
  auto repair = repairs.begin();
  for (std::size_t equation = 0; equation < missing_count; ++equation, ++repair) {
    inputs[missing_indexes[equation]] = repair->second.data();
    for (std::size_t index = 0; index < source_count; ++index) {
      syndrome_matrix.push_back(get_coefficient(source_count, repair->first, index));
    }
    for (const std::size_t index : missing_indexes) {
      missing_matrix.push_back(std::exchange(syndrome_matrix[equation * source_count + index],
                                             index == missing_indexes[equation]));
    }
  }
  const Bytes syndromes = multiply_symbols(create_tables(std::move(syndrome_matrix), source_count),
                                           std::move(inputs), symbol_bytes);

  Bytes inverse(missing_matrix.size());
  OBT_CHECK(gf_invert_matrix(missing_matrix.data(), inverse.data(), missing_count) == 0);
  const Bytes recovered = multiply_symbols(create_tables(std::move(inverse), missing_count),
                                           split_symbols(syndromes, symbol_bytes), symbol_bytes);
  for (std::size_t index = 0; index < missing_count; ++index) {
    std::copy_n(&recovered[index * symbol_bytes], symbol_bytes,
                &sources[missing_indexes[index] * symbol_bytes]);
  }
}

}  // namespace obt
