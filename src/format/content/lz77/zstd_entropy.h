// The entropy codes of zstd (RFC 8878, section 4), in both directions. Functions throw kMalformedData.
#pragma once

#include "base/wire/serialization.h"
#include "format/content/lz77/prefix_code.h"

namespace obt {

// Reads from the last bit that was written to the first, and then zeros.
class BackwardBitReader {
 public:
  explicit BackwardBitReader(ByteView bytes);

  std::uint32_t peek_bits(int bit_count) const {  // At most 32.
    const std::int64_t begin = position_ - bit_count;
    if (begin < 0 || begin / 8 + 8 > std::ssize(bytes_)) return peek_near_end(bit_count);
    return get_low_bits(load_element<std::uint64_t>(bytes_.subspan(begin / 8), 0) >> begin % 8, bit_count);
  }
  std::uint32_t read_bits(int bit_count) {
    const std::uint32_t value = peek_bits(bit_count);
    position_ -= bit_count;
    return value;
  }
  void skip_bits(int bit_count) { position_ -= bit_count; }
  bool is_overdrawn() const { return position_ < 0; }
  void check_end() const;  // Exactly all bits have been read.

 private:
  std::uint32_t peek_near_end(int bit_count) const;

  ByteView bytes_;
  std::int64_t position_ = 0;
};

Bytes finish_backward_stream(BitWriter& output);

class FseTable {
 public:
  // The counts add up to 2^accuracy_bits, where -1 counts as 1.
  FseTable(std::span<const std::int16_t> counts, int accuracy_bits);
  static FseTable create_constant(std::uint8_t symbol);
  static FseTable read_description(Decoder& input, std::size_t symbol_count, int maximum_accuracy_bits);

  int get_accuracy_bits() const { return accuracy_bits_; }
  std::uint8_t get_symbol(std::uint32_t state) const { return states_[state].symbol; }
  std::uint32_t read_next_state(std::uint32_t state, BackwardBitReader& input) const {
    return states_[state].baseline + input.read_bits(states_[state].bit_count);
  }
  // Writers start with the last symbol, and choose this state for it.
  std::uint32_t get_lowest_state(std::size_t symbol) const { return list_symbol_states(symbol).front(); }
  // Writes the bits that lead from the returned state of `symbol` to next_state.
  std::uint32_t write_transition(std::size_t symbol, std::uint32_t next_state, BitWriter& output) const {
    const std::span<const std::uint16_t> states = list_symbol_states(symbol);
    const std::uint32_t value = next_state + (1U << accuracy_bits_);
    int bit_count = accuracy_bits_ + 1 - static_cast<int>(std::bit_width(states.size()));
    bit_count -= value >> bit_count < states.size();
    output.write_bits(get_low_bits(value, bit_count), bit_count);
    return states[(value >> bit_count) - states.size()];
  }

 private:
  struct State {
    std::uint16_t baseline = 0;
    std::uint8_t bit_count = 0;
    std::uint8_t symbol = 0;
  };

  [[noreturn]] static void reject_symbol(std::size_t symbol);
  std::span<const std::uint16_t> list_symbol_states(std::size_t symbol) const {
    if (symbol + 1 >= symbol_offsets_.size() || symbol_offsets_[symbol] == symbol_offsets_[symbol + 1])
      reject_symbol(symbol);
    return std::span(sorted_states_).first(symbol_offsets_[symbol + 1]).subspan(symbol_offsets_[symbol]);
  }

  int accuracy_bits_;
  std::vector<State> states_;
  std::vector<std::uint16_t> sorted_states_;   // By symbol, and then ascending.
  std::vector<std::uint16_t> symbol_offsets_;  // Into sorted_states_, with a last one for its end.
};

class ZstdHuffmanCode {
 public:
  static ByteView read_description(Decoder& input);
  explicit ZstdHuffmanCode(ByteView description);

  void decode_stream(ByteView stream, MutableByteView literals) const;
  Bytes encode_stream(ByteView literals) const;

 private:
  std::vector<Codeword> code_;
  PrefixTable table_;
};

}  // namespace obt
