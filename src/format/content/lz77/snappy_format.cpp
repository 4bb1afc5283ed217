#include "format/content/lz77/snappy_format.h"

#include <bit>

namespace obt {
namespace {

enum SnappyTag { kSnappyLiterals, kSnappyShortCopy, kSnappyCopy, kSnappyFarCopy };

constexpr std::uint32_t kInlineLiteralLimit = 60;
constexpr std::uint32_t kMaximumCopyBytes = 64;
constexpr std::uint32_t kMinimumShortCopyBytes = 4;

std::uint32_t read_snappy_integer(Decoder& input, std::size_t size) {
  std::uint32_t value = 0;
  for (int shift = 0; const std::uint32_t byte : input.read_raw(size))
    value |= byte << std::exchange(shift, shift + 8);
  return value;
}

class SnappyParser : public LzParser {
 public:
  explicit SnappyParser(std::uint64_t text_bytes)
      : LzParser(LzFormat::kSnappy, kSnappyFragmentBytes), remaining_bytes_(text_bytes) {
    merges_matches_ = true;
  }

 private:
  Bytes encode_state(ByteView /*input*/) const override { return {}; }
  void decode_state(ByteView /*state*/) override {}

  ParsedBlock parse_block(ByteView bytes) override {
    const std::size_t text_bytes = std::min<std::uint64_t>(remaining_bytes_, kSnappyFragmentBytes);
    Decoder input(bytes);
    while (get_block_text_bytes() < text_bytes) parse_element(input);
    if (get_block_text_bytes() > text_bytes)
      throw Error(ErrorCode::kMalformedData, "a snappy element crosses the end of its fragment");
    remaining_bytes_ -= text_bytes;
    return {{}, bytes.size() - input.get_remaining().size(), remaining_bytes_ == 0};
  }

  void parse_element(Decoder& input) {
    const std::uint32_t tag = read_snappy_integer(input, 1);
    const std::uint32_t value = tag >> 2;
    switch (tag & 3) {
      case kSnappyLiterals: {
        const std::size_t last_index =
            value < kInlineLiteralLimit ? value : read_snappy_integer(input, value - kInlineLiteralLimit + 1);
        append_literals(input.get_remaining(), last_index + 1);
        input.read_raw(last_index + 1);
        return;
      }
      case kSnappyShortCopy:
        return append_match((value & 7) + kMinimumShortCopyBytes,
                            (value >> 3 << 8) | read_snappy_integer(input, 1));
      default:
        return append_match(value + 1, read_snappy_integer(input, (tag & 3) == kSnappyCopy ? 2 : 4));
    }
  }

  std::uint64_t remaining_bytes_;
};

void write_snappy_literals(ByteView literals, Bytes& output) {
  if (literals.empty()) return;
  const std::uint32_t last_index = literals.size() - 1;
  const std::uint32_t length_bytes =
      last_index < kInlineLiteralLimit ? 0 : (std::bit_width(last_index) + 7) / 8;
  output.push_back((length_bytes == 0 ? last_index : kInlineLiteralLimit - 1 + length_bytes) << 2);
  for (std::uint32_t index = 0; index < length_bytes; ++index) output.push_back(last_index >> 8 * index);
  output.insert(output.end(), literals.begin(), literals.end());
}

// Writers split a long match so that its last element can be a short copy.
void write_snappy_match(const LzMatch& match, Bytes& output) {
  for (std::uint32_t remaining = match.length; remaining > 0;) {
    std::uint32_t length = std::min(remaining, kMaximumCopyBytes);
    if (remaining > length && remaining < length + kMinimumShortCopyBytes) length -= kMinimumShortCopyBytes;
    remaining -= length;
    const bool is_short = length - kMinimumShortCopyBytes < 8 && match.distance < 2048;
    output.push_back(is_short ? match.distance >> 8 << 5 | (length - kMinimumShortCopyBytes) << 2 |
                                    kSnappyShortCopy
                              : (length - 1) << 2 | kSnappyCopy);
    output.push_back(match.distance);
    if (!is_short) output.push_back(match.distance >> 8);
  }
}

}  // namespace

std::unique_ptr<LzParser> create_snappy_parser(std::uint64_t text_bytes) {
  return std::make_unique<SnappyParser>(text_bytes);
}

Bytes write_snappy_run(const LzRun& run) {
  Bytes output;
  for (const LzBlockView& block : list_block_views(run)) {
    std::uint32_t anchor = block.begin;
    for (const LzMatch& match : block.matches) {
      write_snappy_literals(block.text.subspan(anchor, match.position - anchor), output);
      write_snappy_match(match, output);
      anchor = match.get_end();
    }
    write_snappy_literals(block.text.subspan(anchor), output);
  }
  return output;
}

}  // namespace obt
