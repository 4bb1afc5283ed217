#include "format/content/lz77/deflate_format.h"

#include "format/content/lz77/prefix_code.h"

namespace obt {
namespace {

enum DeflateBlockType { kStoredDeflateBlock, kFixedDeflateBlock, kDynamicDeflateBlock };

constexpr int kMaximumCodewordBits = 15;
constexpr std::uint32_t kEndOfBlockSymbol = 256;
constexpr std::uint32_t kLongestMatchSymbol = 285;
constexpr std::uint32_t kDistanceSymbolCount = 30;
constexpr std::uint32_t kMinimumDeflateMatchBytes = 3;
// Each power of two is divided among 4 length symbols, or 2 distance symbols.
constexpr int kLengthMantissaBits = 2;
constexpr int kDistanceMantissaBits = 1;

struct DeflateHeader {
  bool is_last = false;
  std::uint32_t type = kStoredDeflateBlock;
  std::uint32_t stored_bytes = 0;
  std::vector<Codeword> literal_code;
  std::vector<Codeword> distance_code;
};

// RFC 1951, 3.2.2. The bits are reversed, because the stream has the highest bit of a codeword first.
std::vector<Codeword> assign_deflate_codewords(ByteView lengths) {
  std::array<std::uint32_t, kMaximumCodewordBits + 2> next_values{};
  for (const std::uint8_t length : lengths) next_values[length + 1] += length > 0;
  for (int length = 2; length <= kMaximumCodewordBits; ++length)
    next_values[length] = 2 * (next_values[length - 1] + next_values[length]);
  std::vector<Codeword> code;
  for (const std::uint8_t length : lengths) {
    Codeword& codeword = code.emplace_back(Codeword{0, length});
    if (length == 0) continue;
    const std::uint32_t value = next_values[length]++;
    if (value >> length != 0) throw Error(ErrorCode::kMalformedData, "a deflate code is oversubscribed");
    for (int bit = 0; bit < length; ++bit) codeword.bits |= (value >> bit & 1) << (length - 1 - bit);
  }
  return code;
}

PrefixTable build_deflate_table(std::span<const Codeword> code) {
  PrefixTable table{std::ranges::max(code, {}, &Codeword::length).length};
  table.entries.resize(std::size_t{1} << table.index_bits);
  for (std::size_t symbol = 0; symbol < code.size(); ++symbol) {
    const auto [bits, length] = code[symbol];
    for (std::size_t index = bits; length > 0 && index < table.entries.size(); index += 1 << length)
      table.entries[index] = {static_cast<std::uint16_t>(symbol), length};
  }
  return table;
}

[[noreturn, gnu::noinline]] void reject_codeword() {
  throw Error(ErrorCode::kMalformedData, "a deflate block has an unassigned codeword");
}

[[gnu::always_inline]] inline std::uint32_t read_deflate_symbol(const PrefixTable& table, BitReader& input) {
  const PrefixEntry entry = table.entries[input.peek_bits(table.index_bits)];
  if (entry.length == 0) reject_codeword();
  input.skip_bits(entry.length);
  return entry.symbol;
}

// RFC 1951, 3.2.7.
Bytes read_dynamic_lengths(std::size_t count, BitReader& input) {
  constexpr std::array<std::uint8_t, 19> kOrder = {16, 17, 18, 0, 8,  7, 9,  6, 10, 5,
                                                   11, 4,  12, 3, 13, 2, 14, 1, 15};
  std::array<std::uint8_t, kOrder.size()> length_code_lengths{};
  for (const std::uint8_t symbol : std::span(kOrder).first(input.read_bits(4) + 4))
    length_code_lengths[symbol] = input.read_bits(3);
  const PrefixTable table = build_deflate_table(assign_deflate_codewords(length_code_lengths));
  Bytes lengths;
  while (lengths.size() < count) {
    const std::uint32_t symbol = read_deflate_symbol(table, input);
    if (symbol <= kMaximumCodewordBits) {
      lengths.push_back(symbol);
    } else if (symbol > 16) {
      lengths.resize(lengths.size() + (symbol == 17 ? 3 + input.read_bits(3) : 11 + input.read_bits(7)));
    } else if (!lengths.empty()) {
      lengths.resize(lengths.size() + 3 + input.read_bits(2), std::uint8_t{lengths.back()});
    } else {
      break;
    }
  }
  if (lengths.size() != count)
    throw Error(ErrorCode::kMalformedData, "a deflate header has {} code lengths; expected {}",
                lengths.size(), count);
  return lengths;
}

// first_bit is the position of the header within its byte of the stream.
DeflateHeader read_deflate_header(BitReader& input, std::size_t first_bit) {
  constexpr std::size_t kTypeBits = 3;
  DeflateHeader header{input.read_bits(1) != 0, input.read_bits(2)};
  if (header.type == kStoredDeflateBlock) {
    input.skip_bits((16 - first_bit - kTypeBits) % 8);
    header.stored_bytes = input.read_bits(16);
    if ((header.stored_bytes ^ input.read_bits(16)) == UINT16_MAX) return header;
    throw Error(ErrorCode::kMalformedData, "a stored deflate block has contradictory lengths");
  }
  std::size_t literal_count = 288;
  Bytes lengths;
  if (header.type == kFixedDeflateBlock) {
    for (const auto& [end, length] : {std::pair(144, 8), {256, 9}, {280, 7}, {288, 8}, {320, 5}})
      lengths.resize(end, length);
  } else if (header.type == kDynamicDeflateBlock) {
    literal_count = input.read_bits(5) + 257;
    lengths = read_dynamic_lengths(literal_count + input.read_bits(5) + 1, input);
  } else {
    throw Error(ErrorCode::kMalformedData, "a deflate block has the reserved type");
  }
  header.literal_code = assign_deflate_codewords(ByteView(lengths).first(literal_count));
  header.distance_code = assign_deflate_codewords(ByteView(lengths).subspan(literal_count));
  return header;
}

void copy_bits(BitReader input, std::size_t bit_count, BitWriter& output) {
  for (int count = 0; bit_count > 0; bit_count -= count) {
    count = static_cast<int>(std::min<std::size_t>(bit_count, 32));
    output.write_bits(input.read_bits(count), count);
  }
}

// RFC 1951, 3.2.5. `symbol` and the result count from the shortest length or distance.
std::uint32_t read_deflate_value(std::uint32_t symbol, int mantissa_bits, BitReader& input) {
  const int extra_bits = std::max(static_cast<int>(symbol >> mantissa_bits) - 1, 0);
  return ((symbol - (extra_bits << mantissa_bits)) << extra_bits) + input.read_bits(extra_bits);
}

[[gnu::always_inline]] inline void write_deflate_value(std::uint32_t value, int mantissa_bits,
                                                       std::span<const Codeword> code, BitWriter& output) {
  const int extra_bits = std::max(static_cast<int>(std::bit_width(value)) - 1 - mantissa_bits, 0);
  const Codeword codeword = get_codeword(code, (extra_bits << mantissa_bits) + (value >> extra_bits));
  output.write_bits(codeword.bits | get_low_bits(value, extra_bits) << codeword.length,
                    codeword.length + extra_bits);
}

int count_state_bits(ByteView state) {
  return state.empty() ? 0 : static_cast<int>(std::bit_width(state.front() | 1U)) - 1;
}

class DeflateParser : public LzParser {
 public:
  DeflateParser() : LzParser(LzFormat::kDeflate, kDeflateWindowBytes) {}

 private:
  // The earlier block's bits of the first byte, and a 1 above them.
  Bytes encode_state(ByteView input) const override {
    if (first_bit_ == 0 || input.empty()) return {};
    return {static_cast<std::uint8_t>(get_low_bits(input.front(), first_bit_) | 1 << first_bit_)};
  }

  void decode_state(ByteView state) override { first_bit_ = count_state_bits(state); }

  ParsedBlock parse_block(ByteView bytes) override {
    BitReader input(bytes);
    input.skip_bits(first_bit_);
    const BitReader header_start = input;
    const DeflateHeader header = read_deflate_header(input, first_bit_);
    BitWriter header_bits;
    copy_bits(header_start, input.get_bit_position() - first_bit_, header_bits);
    if (header.type == kStoredDeflateBlock) {
      const ByteView remaining = input.get_remaining_bytes();
      input.skip_bits(8 * header.stored_bytes);
      append_literals(remaining.first(header.stored_bytes));
    } else {
      parse_symbols(build_deflate_table(header.literal_code), build_deflate_table(header.distance_code),
                    input);
    }
    first_bit_ = static_cast<int>(input.get_bit_position() % 8);
    return {header_bits.take_bytes(), input.get_bit_position() / 8, header.is_last};
  }

  void parse_symbols(const PrefixTable& literals, const PrefixTable& distances, BitReader& input) {
    while (true) {
      const std::uint32_t symbol = read_deflate_symbol(literals, input);
      if (symbol == kEndOfBlockSymbol) return;
      if (symbol < kEndOfBlockSymbol) {
        append_literal(symbol);
        continue;
      }
      const std::uint32_t length =
          symbol >= kLongestMatchSymbol
              ? kMaximumDeflateMatchBytes
              : read_deflate_value(symbol - kEndOfBlockSymbol - 1, kLengthMantissaBits, input) +
                    kMinimumDeflateMatchBytes;
      const std::uint32_t distance_symbol = read_deflate_symbol(distances, input);
      if (symbol > kLongestMatchSymbol || distance_symbol >= kDistanceSymbolCount)
        throw Error(ErrorCode::kMalformedData, "a deflate block has a reserved symbol");
      append_match(length, read_deflate_value(distance_symbol, kDistanceMantissaBits, input) + 1);
    }
  }

  int first_bit_ = 0;
};

void write_deflate_symbols(const DeflateHeader& header, const LzBlockView& block, BitWriter& output) {
  const std::span<const Codeword> length_code = std::span(header.literal_code).subspan(kEndOfBlockSymbol + 1);
  std::uint32_t position = block.begin;
  const auto write_literals = [&](std::uint32_t end) {
    for (; position < end; ++position) write_symbol(header.literal_code, block.text[position], output);
  };
  for (const LzMatch& match : block.matches) {
    write_literals(match.position);
    if (match.length == kMaximumDeflateMatchBytes) {
      write_symbol(header.literal_code, kLongestMatchSymbol, output);
    } else {
      write_deflate_value(match.length - kMinimumDeflateMatchBytes, kLengthMantissaBits, length_code, output);
    }
    write_deflate_value(match.distance - 1, kDistanceMantissaBits, header.distance_code, output);
    position = match.get_end();
  }
  write_literals(block.text.size());
  write_symbol(header.literal_code, kEndOfBlockSymbol, output);
}

}  // namespace

std::unique_ptr<LzParser> create_deflate_parser() { return std::make_unique<DeflateParser>(); }

Bytes write_deflate_run(const LzRun& run) {
  BitWriter output;
  copy_bits(BitReader(run.layout.initial_state), count_state_bits(run.layout.initial_state), output);
  for (const LzBlockView& block : list_block_views(run)) {
    BitReader input(block.header);
    const DeflateHeader header = read_deflate_header(input, output.get_bit_count() % 8);
    copy_bits(BitReader(block.header), input.get_bit_position(), output);
    if (header.type != kStoredDeflateBlock) {
      write_deflate_symbols(header, block, output);
      continue;
    }
    for (const std::uint8_t byte : block.text.subspan(block.begin)) output.write_bits(byte, 8);
  }
  const std::size_t complete_bytes = output.get_bit_count() / 8;
  Bytes bytes = output.take_bytes();
  bytes.resize(complete_bytes);
  return bytes;
}

}  // namespace obt
