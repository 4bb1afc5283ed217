// The symbol probabilities of one block, for each context, as the rANS coder needs them.
#pragma once

#include "format/content/floats/bit_stream.h"

namespace obt {

inline constexpr int kSymbolBits = 8;
inline constexpr int kSymbolCount = 1 << kSymbolBits;
inline constexpr int kSlotBits = 12;  // A context's frequencies sum to kSlotCount.
inline constexpr int kSlotCount = 1 << kSlotBits;

// A token is `context << kSymbolBits | symbol`. From its lowest bit, an entry of either table has the
// frequency minus 1 (kSlotBits), a slot (kSlotBits) and the symbol.
using SymbolTable = std::vector<std::int32_t>;

class TokenCounter {
 public:
  explicit TokenCounter(int context_count) : counts_(context_count * kSymbolCount) {}

  void add_tokens(std::span<const std::uint16_t> tokens);  // A multiple of kCounterCount.
  std::vector<std::uint32_t> compute_totals() const;       // By token.

 private:
  // For each token, because successive increments of one counter wait for each other.
  static constexpr std::size_t kCounterCount = 4;

  std::vector<std::array<std::uint32_t, kCounterCount>> counts_;
};

// Writes the probabilities. `counts` and the result are indexed by token. The result has each first slot.
SymbolTable write_symbol_tables(BitWriter& writer, const std::vector<std::uint32_t>& counts);
// The result is indexed by `context << kSlotBits | slot`, and has the distance from the symbol's first slot.
SymbolTable read_symbol_tables(BitReader& reader, int context_count);

}  // namespace obt
