// The symbol probabilities of one block, for each context, as the rANS coder needs them.
#pragma once

#include "content/floats/bit_stream.h"

namespace obt {

inline constexpr int kSymbolBits = 8;
inline constexpr int kSymbolCount = 1 << kSymbolBits;
inline constexpr int kSlotBits = 12;  // A context's frequencies sum to kSlotCount.
inline constexpr int kSlotCount = 1 << kSlotBits;

// A token is `context << kSymbolBits | symbol`. From its lowest bit, an entry of either table has the
// frequency minus 1 (kSlotBits), a slot (kSlotBits) and the symbol.
using SymbolTable = std::vector<std::int32_t>;

// Writes the probabilities. The result is indexed by token, and has each symbol's first slot.
SymbolTable write_symbol_tables(BitWriter& writer, std::span<const std::uint16_t> tokens, int context_count);
// The result is indexed by `context << kSlotBits | slot`, and has the distance from the symbol's first slot.
SymbolTable read_symbol_tables(BitReader& reader, int context_count);

}  // namespace obt
