#include "format/content/lz77/zstd_format.h"

#include "format/content/lz77/zstd_entropy.h"

namespace obt {
namespace {

// Of blocks and of literals sections. Only the latter can have the last.
enum ZstdSectionType { kRawSection, kRepeatedByteSection, kCompressedSection, kTreelessSection };
enum FseTableMode : std::uint8_t { kPredefinedTable, kConstantTable, kDescribedTable, kRepeatedTable };

constexpr std::size_t kZstdBlockHeaderBytes = 3;
constexpr std::size_t kMaximumZstdBlockBytes = 128 * kKibibyte;
constexpr std::size_t kLiteralStreamCount = 4;
constexpr std::uint32_t kRepeatCodeCount = 3;
constexpr std::uint32_t kMinimumZstdMatchBytes = 3;

// RFC 8878, 3.1.1.3.2.1.1 and 3.1.1.3.2.2.
constexpr std::array<std::uint8_t, 36> kLiteralLengthBits = {0, 0, 0, 0, 0, 0,  0,  0,  0,  0,  0,  0,
                                                             0, 0, 0, 0, 1, 1,  1,  1,  2,  2,  3,  3,
                                                             4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16};
constexpr std::array<std::uint8_t, 53> kMatchLengthBits = {
    0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,  0,  0,  0,  0,  0,  0, 0,
    0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16};
constexpr std::array<std::uint8_t, 29> kOffsetBits = {
    0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28};
constexpr std::array<std::int16_t, 36> kLiteralLengthCounts = {4, 3, 2, 2, 2, 2, 2, 2, 2,  2,  2,  2,
                                                               2, 1, 1, 1, 2, 2, 2, 2, 2,  2,  2,  2,
                                                               2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1};
constexpr std::array<std::int16_t, 53> kMatchLengthCounts = {
    1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,  1,  1,  1,  1,  1,  1, 1,
    1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1};
constexpr std::array<std::int16_t, 29> kOffsetCounts = {1, 1, 1, 1, 1, 1, 2, 2, 2, 1,  1,  1,  1,  1, 1,
                                                        1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1};

// One of the three numbers of a sequence. It is a symbol's baseline plus extra bits.
struct SequenceField {
  constexpr SequenceField(ByteView bits, std::uint32_t minimum, std::span<const std::int16_t> counts,
                          int accuracy_bits)
      : extra_bits(bits), predefined_counts(counts), predefined_accuracy_bits(accuracy_bits) {
    for (std::size_t symbol = 0; symbol < bits.size(); minimum += 1 << bits[symbol++])
      baselines[symbol] = minimum;
    for (std::uint32_t value = 0; value < kSmallValueCount; ++value) symbols[value] = search_symbol(value);
    bias = baselines[bits.size() - 1] - (1 << bits.back());
    for (int width = 1; width <= 32; ++width)
      symbols[kSmallValueCount + width] = search_symbol((1U << (width - 1)) + bias);
  }

  constexpr std::uint8_t search_symbol(std::uint32_t value) const {  // UINT8_MAX below the minimum.
    return std::upper_bound(baselines.begin(), baselines.begin() + extra_bits.size(), value) -
           baselines.begin() - 1;
  }
  // Each symbol of the larger values has a power of two, plus `bias`, as its baseline.
  std::uint8_t find_symbol(std::uint32_t value) const {
    return symbols[value < kSmallValueCount ? value : kSmallValueCount + std::bit_width(value - bias)];
  }

  static constexpr std::uint32_t kSmallValueCount = 256;
  std::array<std::uint8_t, kSmallValueCount + 33> symbols{};
  std::uint32_t bias = 0;

  ByteView extra_bits;
  std::array<std::uint32_t, kMatchLengthBits.size()> baselines{};
  std::span<const std::int16_t> predefined_counts;
  int predefined_accuracy_bits;  // A described table may have 3 more.
};

enum SequenceFieldIndex { kLiteralLengthField, kOffsetField, kMatchLengthField };
constexpr std::array kSequenceFields = {
    SequenceField(kLiteralLengthBits, 0, kLiteralLengthCounts, 6),
    SequenceField(kOffsetBits, 1, kOffsetCounts, 5),
    SequenceField(kMatchLengthBits, kMinimumZstdMatchBytes, kMatchLengthCounts, 6)};
using SequenceValues = std::array<std::uint32_t, kSequenceFields.size()>;

// The descriptions that a later block may repeat.
struct ZstdTables {
  Bytes huffman;
  std::vector<Bytes> fields;  // Each starts with its FseTableMode.

  OBT_FIELDS(huffman, fields)
};

struct ZstdState {
  ZstdTables tables;
  std::uint32_t last_distance = 1;
  std::uint32_t second_distance = 4;
  std::uint32_t third_distance = 8;

  OBT_FIELDS(tables, last_distance, second_distance, third_distance)
};

struct ZstdBlockHeader {
  bool is_last = false;
  std::uint32_t type = kRawSection;
  std::uint32_t size_bytes = 0;
};

struct LiteralsHeader {
  std::uint32_t type = kRawSection;
  std::size_t literal_count = 0;
  std::size_t body_bytes = 0;  // After the Huffman description.
  bool has_four_streams = false;
};

struct SequencesHeader {
  std::size_t count = 0;
  std::vector<FseTable> tables;
};

ZstdBlockHeader read_zstd_block_header(Decoder& input) {
  BitReader bits(input.read_raw(kZstdBlockHeaderBytes));
  const ZstdBlockHeader header{bits.read_bits(1) != 0, bits.read_bits(2), bits.read_bits(21)};
  if (header.type > kCompressedSection || header.size_bytes > kMaximumZstdBlockBytes)
    throw Error(ErrorCode::kMalformedData, "a zstd block has type={} size_bytes={}", header.type,
                header.size_bytes);
  return header;
}

// RFC 8878, 3.1.1.3.1.1. It also reads the Huffman description.
LiteralsHeader read_literals_header(Decoder& input, ZstdTables& tables) {
  BitReader bits(input.get_remaining());
  LiteralsHeader header{bits.read_bits(2)};
  if (header.type < kCompressedSection) {
    header.literal_count = bits.read_bits(bits.read_bits(1) == 0 ? 5 : bits.read_bits(1) == 0 ? 12 : 20);
    header.body_bytes = header.type == kRawSection ? header.literal_count : 1;
  } else {
    const std::uint32_t size_format = bits.read_bits(2);
    const int size_bits = static_cast<int>(std::max(10U, 6 + 4 * size_format));
    header = {header.type, bits.read_bits(size_bits), bits.read_bits(size_bits), size_format != 0};
  }
  input.read_raw(bits.get_bit_position() / 8);
  if (header.type == kCompressedSection) {
    const ByteView description = ZstdHuffmanCode::read_description(input);
    tables.huffman.assign(description.begin(), description.end());
    header.body_bytes -= std::min(header.body_bytes, description.size());
  }
  if (header.literal_count > kMaximumZstdBlockBytes)
    throw Error(ErrorCode::kMalformedData, "a zstd block has {} literals", header.literal_count);
  return header;
}

FseTable read_field_table(const SequenceField& field, std::uint8_t mode, Decoder& input) {
  if (mode == kPredefinedTable) return {field.predefined_counts, field.predefined_accuracy_bits};
  if (mode != kConstantTable)
    return FseTable::read_description(input, field.extra_bits.size(), field.predefined_accuracy_bits + 3);
  const std::uint8_t symbol = input.read_raw(1).front();
  if (symbol >= field.extra_bits.size())
    throw Error(ErrorCode::kMalformedData, "a zstd sequence has the reserved symbol {}", symbol);
  return FseTable::create_constant(symbol);
}

ByteView get_consumed_bytes(ByteView start, const Decoder& input) {
  return start.first(start.size() - input.get_remaining().size());
}

void append_view(Bytes& output, ByteView bytes) { output.insert(output.end(), bytes.begin(), bytes.end()); }

// RFC 8878, 3.1.1.3.2.1.
SequencesHeader read_sequences_header(Decoder& input, ZstdTables& tables) {
  SequencesHeader header{input.read_raw(1).front()};
  if (header.count == 0) return header;
  if (header.count == 255) {
    header.count = 0x7f00 + load_element<std::uint16_t>(input.read_raw(2), 0);
  } else if (header.count >= 128) {
    header.count = (header.count - 128) * 256 + input.read_raw(1).front();
  }
  const std::uint8_t modes = input.read_raw(1).front();
  tables.fields.resize(kSequenceFields.size());
  for (std::size_t index = 0; index < kSequenceFields.size(); ++index) {
    Bytes& description = tables.fields[index];
    if (const std::uint8_t mode = modes >> (6 - 2 * index) & 3; mode != kRepeatedTable) {
      const ByteView start = input.get_remaining();
      header.tables.push_back(read_field_table(kSequenceFields[index], mode, input));
      description = {mode};
      append_view(description, get_consumed_bytes(start, input));
    } else {
      Decoder earlier(description);
      header.tables.push_back(read_field_table(kSequenceFields[index], earlier.read_raw(1).front(), earlier));
    }
  }
  return header;
}

template <typename View>
View select_stream_literals(View literals, std::size_t stream_index) {
  const std::size_t size = (literals.size() + kLiteralStreamCount - 1) / kLiteralStreamCount;
  literals = literals.subspan(std::min(literals.size(), stream_index * size));
  return literals.first(std::min(literals.size(), size));
}

Bytes decode_literals(const LiteralsHeader& header, ByteView body, const ZstdTables& tables) {
  if (header.type == kRawSection) return {body.begin(), body.end()};
  Bytes literals(header.literal_count, body.empty() ? 0 : body.front());
  if (header.type == kRepeatedByteSection) return literals;
  const ZstdHuffmanCode code(tables.huffman);
  if (!header.has_four_streams) {
    code.decode_stream(body, literals);
    return literals;
  }
  Decoder input(body);
  const ByteView sizes = input.read_raw(sizeof(std::uint16_t) * (kLiteralStreamCount - 1));
  for (std::size_t index = 0; index < kLiteralStreamCount; ++index) {
    const ByteView stream = index + 1 < kLiteralStreamCount
                                ? input.read_raw(load_element<std::uint16_t>(sizes, index))
                                : input.get_remaining();
    code.decode_stream(stream, select_stream_literals(MutableByteView(literals), index));
  }
  return literals;
}

Bytes encode_literals(const LiteralsHeader& header, ByteView literals, const ZstdTables& tables) {
  if (header.type == kRepeatedByteSection)
    literals = literals.first(std::min<std::size_t>(literals.size(), 1));
  if (header.type < kCompressedSection) return {literals.begin(), literals.end()};
  const ZstdHuffmanCode code(tables.huffman);
  if (!header.has_four_streams) return code.encode_stream(literals);
  Bytes body(sizeof(std::uint16_t) * (kLiteralStreamCount - 1));
  for (std::size_t index = 0; index < kLiteralStreamCount; ++index) {
    const Bytes stream = code.encode_stream(select_stream_literals(literals, index));
    if (index + 1 < kLiteralStreamCount) store_element<std::uint16_t>(body, index, stream.size());
    append_view(body, stream);
  }
  return body;
}

class ZstdParser : public LzParser {
 public:
  explicit ZstdParser(std::uint32_t window_bytes) : LzParser(LzFormat::kZstd, window_bytes) {}

 private:
  Bytes encode_state(ByteView /*input*/) const override { return encode_value(state_); }
  void decode_state(ByteView state) override { state_ = decode_value<ZstdState>(state); }

  ParsedBlock parse_block(ByteView bytes) override {
    Decoder input(bytes);
    const ZstdBlockHeader header = read_zstd_block_header(input);
    const ByteView body = input.read_raw(header.type == kRepeatedByteSection ? 1 : header.size_bytes);
    ParsedBlock block{{bytes.begin(), bytes.begin() + kZstdBlockHeaderBytes},
                      kZstdBlockHeaderBytes + body.size(),
                      header.is_last};
    if (header.type == kRawSection) append_literals(body);
    if (header.type == kRepeatedByteSection) append_literals(Bytes(header.size_bytes, body.front()));
    if (header.type == kCompressedSection) parse_sections(body, block.header);
    return block;
  }

  void parse_sections(ByteView body, Bytes& headers) {
    Decoder input(body);
    const LiteralsHeader literals_header = read_literals_header(input, state_.tables);
    append_view(headers, get_consumed_bytes(body, input));
    const Bytes literals =
        decode_literals(literals_header, input.read_raw(literals_header.body_bytes), state_.tables);
    const ByteView section = input.get_remaining();
    const SequencesHeader sequences = read_sequences_header(input, state_.tables);
    append_view(headers, get_consumed_bytes(section, input));
    ByteView unread_literals = literals;
    if (sequences.count > 0)
      parse_sequences(sequences, BackwardBitReader(input.get_remaining()), unread_literals);
    append_literals(unread_literals);
  }

  // RFC 8878, 3.1.1.3.2.1.2.
  void parse_sequences(const SequencesHeader& header, BackwardBitReader input, ByteView& literals) {
    SequenceValues states{};
    for (std::size_t index = 0; index < states.size(); ++index)
      states[index] = input.read_bits(header.tables[index].get_accuracy_bits());
    for (std::size_t remaining = header.count; remaining-- > 0;) {
      SequenceValues values{};
#pragma GCC unroll 3
      for (const auto index : {kOffsetField, kMatchLengthField, kLiteralLengthField}) {
        const SequenceField& field = kSequenceFields[index];
        const std::uint8_t symbol = header.tables[index].get_symbol(states[index]);
        values[index] = field.baselines[symbol] + input.read_bits(field.extra_bits[symbol]);
      }
      const auto [literal_count, offset_value, length] = values;
      append_literals(literals, literal_count);
      literals = literals.subspan(literal_count);
      append_match(length, resolve_distance(offset_value, literal_count),
                   offset_value <= kRepeatCodeCount ? offset_value : 0);
      if (remaining == 0) break;
#pragma GCC unroll 3
      for (const auto index : {kLiteralLengthField, kMatchLengthField, kOffsetField})
        states[index] = header.tables[index].read_next_state(states[index], input);
    }
    input.check_end();
  }

  // RFC 8878, 3.1.1.5.
  std::uint32_t resolve_distance(std::uint32_t offset_value, std::uint32_t literal_count) {
    const std::uint32_t index = offset_value - 1 + (literal_count == 0);
    auto& [tables, last, second, third] = state_;
    const std::uint32_t distance = offset_value > kRepeatCodeCount
                                       ? offset_value - kRepeatCodeCount
                                       : std::array{last, second, third, last - 1}[index];
    if (index > 1) third = second;
    if (index > 0) second = last;
    return last = distance;
  }

  ZstdState state_;
};

Bytes encode_sequences(const std::vector<FseTable>& tables, const LzBlockView& block) {
  BitWriter output;
  SequenceValues states{};
  for (std::size_t match_index = block.matches.size(); match_index-- > 0;) {
    const LzMatch& match = block.matches[match_index];
    const SequenceValues values = {
        match.position - (match_index == 0 ? block.begin : block.matches[match_index - 1].get_end()),
        match.repeat_code != 0 ? match.repeat_code : match.distance + kRepeatCodeCount, match.length};
    std::array<std::size_t, kSequenceFields.size()> symbols{};
#pragma GCC unroll 3
    for (const auto index : {kOffsetField, kMatchLengthField, kLiteralLengthField}) {
      symbols[index] = kSequenceFields[index].find_symbol(values[index]);
      states[index] = match_index + 1 == block.matches.size()
                          ? tables[index].get_lowest_state(symbols[index])
                          : tables[index].write_transition(symbols[index], states[index], output);
    }
#pragma GCC unroll 3
    for (const auto index : {kLiteralLengthField, kMatchLengthField, kOffsetField}) {
      const SequenceField& field = kSequenceFields[index];
      const int bit_count = field.extra_bits[symbols[index]];
      output.write_bits(get_low_bits(values[index] - field.baselines[symbols[index]], bit_count), bit_count);
    }
  }
  for (std::size_t index = states.size(); index-- > 0;)
    output.write_bits(states[index], tables[index].get_accuracy_bits());
  return finish_backward_stream(output);
}

Bytes collect_literals(const LzBlockView& block) {
  constexpr std::size_t kCopyBytes = 16;  // A copy of a fixed size needs no branch on the number of literals.
  Bytes literals(block.text.size() - block.begin);
  std::uint8_t* output = literals.data();
  std::uint32_t anchor = block.begin;
  for (const LzMatch& match : block.matches) {
    const std::size_t count = match.position - anchor;
    if (count <= kCopyBytes && anchor + kCopyBytes <= block.text.size()) {
      std::memcpy(output, &block.text[anchor], kCopyBytes);
    } else {
      std::memcpy(output, &block.text[anchor], count);
    }
    output += count;
    anchor = match.get_end();
  }
  literals.resize(output - literals.data());
  append_view(literals, block.text.subspan(anchor));
  return literals;
}

void write_zstd_block(const LzBlockView& block, ZstdTables& tables, Bytes& output) {
  Decoder input(block.header);
  const std::uint32_t type = read_zstd_block_header(input).type;
  const LiteralsHeader literals =
      type == kCompressedSection ? read_literals_header(input, tables) : LiteralsHeader{type};
  append_view(output, get_consumed_bytes(block.header, input));
  append_view(output, encode_literals(literals, collect_literals(block), tables));
  if (type != kCompressedSection) return;
  append_view(output, input.get_remaining());
  if (const SequencesHeader sequences = read_sequences_header(input, tables); sequences.count > 0)
    append_view(output, encode_sequences(sequences.tables, block));
}

}  // namespace

std::unique_ptr<LzParser> create_zstd_parser(std::uint32_t window_bytes) {
  return std::make_unique<ZstdParser>(window_bytes);
}

Bytes write_zstd_run(const LzRun& run) {
  ZstdTables tables = decode_value<ZstdState>(run.layout.initial_state).tables;
  Bytes output;
  for (const LzBlockView& block : list_block_views(run)) write_zstd_block(block, tables, output);
  return output;
}

}  // namespace obt
