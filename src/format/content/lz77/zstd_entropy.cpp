#include "format/content/lz77/zstd_entropy.h"

namespace obt {
namespace {

constexpr int kMinimumAccuracyBits = 5;
constexpr int kMaximumWeightAccuracyBits = 6;
constexpr int kMaximumLiteralCodeBits = 11;
constexpr std::size_t kMaximumWeightCount = 255;  // The last symbol's weight is implied.
constexpr std::uint8_t kFirstDirectHeader = 128;

int count_value_bits(std::uint32_t value) { return static_cast<int>(std::bit_width(value)); }

// RFC 8878, 4.2.1.1.
Bytes read_huffman_weights(ByteView description) {
  Decoder input(description);
  const std::uint8_t header = input.read_raw(1).front();
  Bytes weights;
  if (header >= kFirstDirectHeader) {
    const std::size_t count = header - kFirstDirectHeader + 1;
    for (const std::uint8_t byte : input.read_raw((count + 1) / 2)) {
      weights.push_back(byte >> 4);
      weights.push_back(byte & 15);
    }
    weights.resize(count);
    return weights;
  }
  const FseTable table =
      FseTable::read_description(input, kMaximumLiteralCodeBits + 1, kMaximumWeightAccuracyBits);
  BackwardBitReader bits(input.get_remaining());
  std::uint32_t state = bits.read_bits(table.get_accuracy_bits());
  std::uint32_t other_state = bits.read_bits(table.get_accuracy_bits());
  while (!bits.is_overdrawn() && weights.size() < kMaximumWeightCount) {
    weights.push_back(table.get_symbol(state));
    state = std::exchange(other_state, table.read_next_state(state, bits));
  }
  weights.push_back(table.get_symbol(state));
  return weights;
}

}  // namespace

BackwardBitReader::BackwardBitReader(ByteView bytes) : bytes_(bytes) {
  if (bytes.empty() || bytes.back() == 0)
    throw Error(ErrorCode::kMalformedData, "a zstd bit stream has no end mark");
  position_ = 8 * (std::ssize(bytes) - 1) + count_value_bits(bytes.back()) - 1;
}

std::uint32_t BackwardBitReader::peek_near_end(int bit_count) const {
  if (position_ <= 0) return 0;
  const int available_count = static_cast<int>(std::min<std::int64_t>(bit_count, position_));
  BitReader reader(bytes_);
  reader.skip_bits(position_ - available_count);
  return reader.peek_bits(available_count) << (bit_count - available_count);
}

void BackwardBitReader::check_end() const {
  if (position_ != 0) throw Error(ErrorCode::kMalformedData, "a zstd bit stream ends at bit {}", position_);
}

Bytes finish_backward_stream(BitWriter& output) {
  output.write_bits(1, 1);
  return output.take_bytes();
}

// RFC 8878, 4.1.1.
FseTable::FseTable(std::span<const std::int16_t> counts, int accuracy_bits)
    : accuracy_bits_(accuracy_bits),
      states_(std::size_t{1} << accuracy_bits),
      sorted_states_(states_.size()),
      symbol_offsets_{0} {
  const std::size_t size = states_.size();
  std::size_t spread_end = size;
  for (std::size_t symbol = 0; symbol < counts.size(); ++symbol) {
    if (counts[symbol] < 0) states_[--spread_end].symbol = symbol;
    symbol_offsets_.push_back(symbol_offsets_.back() + std::abs(counts[symbol]));
  }
  for (std::size_t symbol = 0, index = 0; symbol < counts.size(); ++symbol) {
    for (int count = 0; count < counts[symbol]; ++count) {
      states_[index].symbol = symbol;
      do {
        index = (index + size / 2 + size / 8 + 3) % size;
      } while (index >= spread_end);
    }
  }
  std::vector<std::uint16_t> ranks(counts.size());
  for (std::size_t index = 0; index < size; ++index) {
    State& state = states_[index];
    const std::uint32_t rank = ranks[state.symbol]++;
    const std::uint32_t quotient = std::abs(counts[state.symbol]) + rank;
    sorted_states_[symbol_offsets_[state.symbol] + rank] = index;
    state.bit_count = accuracy_bits + 1 - count_value_bits(quotient);
    state.baseline = (quotient << state.bit_count) - size;
  }
}

FseTable FseTable::create_constant(std::uint8_t symbol) {
  std::vector<std::int16_t> counts(symbol);
  counts.push_back(1);
  return {counts, /*accuracy_bits=*/0};
}

FseTable FseTable::read_description(Decoder& input, std::size_t symbol_count, int maximum_accuracy_bits) {
  BitReader bits(input.get_remaining());
  const int accuracy_bits = static_cast<int>(bits.read_bits(4)) + kMinimumAccuracyBits;
  std::vector<std::int16_t> counts;
  int remaining = 1 << accuracy_bits;
  while (accuracy_bits <= maximum_accuracy_bits && remaining > 0 && counts.size() < symbol_count) {
    // The values from 0 to remaining + 1 are possible. The lowest ones take a bit less.
    const int bit_count = count_value_bits(remaining + 1);
    const std::uint32_t short_value_count = (1 << bit_count) - (remaining + 2);
    std::uint32_t value = bits.read_bits(bit_count - 1);
    if (value >= short_value_count && bits.read_bits(1) != 0)
      value += (1 << (bit_count - 1)) - short_value_count;
    counts.push_back(static_cast<std::int16_t>(static_cast<int>(value) - 1));
    remaining -= std::abs(counts.back());
    for (std::uint32_t zero_count = 3; value == 1 && zero_count == 3 && counts.size() < symbol_count;) {
      zero_count = bits.read_bits(2);
      counts.resize(counts.size() + zero_count);
    }
  }
  if (remaining != 0) throw Error(ErrorCode::kMalformedData, "a zstd FSE table has an invalid distribution");
  input.read_raw((bits.get_bit_position() + 7) / 8);
  return {counts, accuracy_bits};
}

void FseTable::reject_symbol(std::size_t symbol) {
  throw Error(ErrorCode::kMalformedData, "a zstd FSE table lacks symbol {}", symbol);
}

ByteView ZstdHuffmanCode::read_description(Decoder& input) {
  const std::size_t header = Decoder(input).read_raw(1).front();
  return input.read_raw(1 + (header < kFirstDirectHeader ? header : (header - kFirstDirectHeader + 2) / 2));
}

// RFC 8878, 4.2.1.3.
ZstdHuffmanCode::ZstdHuffmanCode(ByteView description) {
  Bytes weights = read_huffman_weights(description);
  std::uint32_t entry_count = 0;
  for (const std::uint8_t weight : weights) entry_count += 1 << weight >> 1;
  table_.index_bits = count_value_bits(entry_count);
  const std::uint32_t last_entry_count = (1 << table_.index_bits) - entry_count;
  if (entry_count == 0 || table_.index_bits > kMaximumLiteralCodeBits ||
      weights.size() > kMaximumWeightCount || !std::has_single_bit(last_entry_count))
    throw Error(ErrorCode::kMalformedData, "a zstd Huffman code has invalid weights");
  weights.push_back(count_value_bits(last_entry_count));
  code_.resize(weights.size());
  for (int weight = 1; weight <= table_.index_bits; ++weight) {
    const std::uint8_t length = table_.index_bits + 1 - weight;
    for (std::size_t symbol = 0; symbol < weights.size(); ++symbol) {
      if (weights[symbol] != weight) continue;
      code_[symbol] = {static_cast<std::uint16_t>(table_.entries.size() >> (weight - 1)), length};
      table_.entries.insert(table_.entries.end(), 1 << (weight - 1),
                            {static_cast<std::uint16_t>(symbol), length});
    }
  }
}

void ZstdHuffmanCode::decode_stream(ByteView stream, MutableByteView literals) const {
  BackwardBitReader input(stream);
  for (std::uint8_t& literal : literals) {
    const PrefixEntry entry = table_.entries[input.peek_bits(table_.index_bits)];
    input.skip_bits(entry.length);
    literal = entry.symbol;
  }
  input.check_end();
}

Bytes ZstdHuffmanCode::encode_stream(ByteView literals) const {
  BitWriter output;
  for (std::size_t index = literals.size(); index-- > 0;) write_symbol(code_, literals[index], output);
  return finish_backward_stream(output);
}

}  // namespace obt
