// Codes the text of a block as copies from the text of an earlier version of its file. The decoder
// decompresses the ranges of that base that the delta describes.
#pragma once

#include "format/content/unwrapping/stream_scanner.h"

namespace obt {

inline constexpr std::size_t kMaximumBaseBlockCount = 3;  // For one delta.

struct BaseRun {
  LzFormat format = LzFormat::kSnappy;
  std::uint32_t window_bytes = 0;
  std::uint32_t text_bytes = 0;
  std::uint32_t block_count = 0;
  bool continues_stream = false;  // Of the previous segment. Otherwise the next two members start the parser.
  Bytes initial_state;
  Bytes window;  // The text before the run, with zeros wherever no match of the run reads it.

  OBT_FIELDS(format, window_bytes, text_bytes, block_count, continues_stream, initial_state, window)
};

struct BaseSegment {
  std::uint32_t size_bytes = 0;
  std::optional<BaseRun> run;  // Without it, the bytes are the text.

  OBT_FIELDS(size_bytes, run)
};

struct BaseDescription {
  std::uint64_t offset = 0;
  std::uint32_t size_bytes = 0;  // With the byte after the segments, in which a deflate block may end.
  std::uint32_t crc = 0;
  std::vector<BaseSegment> segments;

  OBT_FIELDS(offset, size_bytes, crc, segments)
};

// A ScannedBlock of the base, with an index of its text.
class BaseBlock {
 public:
  // next_byte is empty at the end of the file.
  BaseBlock(const ScannedBlock& block, ByteView next_byte);

  const BaseDescription& get_description() const { return description_; }
  ByteView get_bytes() const { return bytes_; }
  ByteView get_text() const { return text_; }
  std::uint32_t find_offset(std::uint64_t hash) const {
    return offsets_[hash % offsets_.size()];
  }  // A guess.
  // Whether its first run continues the last one of `previous`.
  bool continues_stream(const BaseBlock& previous) const;

 private:
  BaseDescription description_;
  Bytes bytes_;
  Bytes text_;
  std::vector<std::uint32_t> offsets_;
  bool starts_within_stream_ = false;
};

// In file order, and at most kMaximumBaseBlockCount.
using BaseBlocks = std::vector<std::shared_ptr<const BaseBlock>>;

// Hashes the first kHashedTextBytes of `text`.
inline constexpr std::size_t kHashedTextBytes = 32;
std::uint64_t hash_text(ByteView text);

std::size_t count_copyable_bytes(ByteView text, const BaseBlocks& bases);
Bytes encode_text_delta(ByteView text, const BaseBlocks& bases);

struct DecodedText {
  Bytes text;
  // The base's deflate matches whose window and lookahead were copied with them, at their new positions.
  std::vector<LzMatch> copied_matches;
};

// Any delta is safe. Throws kMalformedData if it is invalid, and kNotFound if the base differs.
DecodedText decode_text_delta(ByteView bytes, const RangeReader& read_base);

// Serves the ranges that a delta against `bases` describes.
RangeReader create_base_block_reader(BaseBlocks bases);

}  // namespace obt
