// The Huffman codes of deflate and zstd.
#pragma once

#include "format/content/floats/bit_stream.h"

namespace obt {

struct Codeword {
  std::uint16_t bits = 0;   // As they are written, or looked up in a PrefixTable.
  std::uint8_t length = 0;  // 0 if the symbol does not occur.
};

struct PrefixEntry {
  std::uint16_t symbol = 0;
  std::uint8_t length = 0;  // 0 if no codeword matches.
};

// It has one entry for each value of the next index_bits bits.
struct PrefixTable {
  int index_bits = 0;
  std::vector<PrefixEntry> entries;
};

[[noreturn, gnu::noinline]] inline void reject_huffman_symbol(std::size_t symbol) {
  throw Error(ErrorCode::kMalformedData, "a Huffman code lacks symbol {}", symbol);
}

inline Codeword get_codeword(std::span<const Codeword> code, std::size_t symbol) {
  if (symbol >= code.size() || code[symbol].length == 0) reject_huffman_symbol(symbol);
  return code[symbol];
}

inline void write_symbol(std::span<const Codeword> code, std::size_t symbol, BitWriter& output) {
  const Codeword codeword = get_codeword(code, symbol);
  output.write_bits(codeword.bits, codeword.length);
}

}  // namespace obt
