// The common form of snappy, deflate and zstd data: the text, and the writer's choices. A parser produces it,
// and write_run() turns it into the same bytes again. See docs/payload-format.md.
#pragma once

#include "base/wire/serialization.h"

namespace obt {

enum class LzFormat { kSnappy, kDeflate, kZstd, kMaximum = kZstd };

// zlib's largest block has 2^15 matches of 258 bytes.
inline constexpr std::size_t kMaximumLzBlockTextBytes = 9 * kMebibyte;
inline constexpr std::size_t kMaximumLzWindowBytes = 8 * kMebibyte;

struct LzMatch {
  std::uint32_t position = 0;  // In the run's text.
  std::uint32_t distance = 0;  // It exceeds `position` if the source precedes the run.
  std::uint32_t length : 24 = 0;
  std::uint32_t repeat_code : 8 = 0;  // zstd's offset value if that is 1 to 3.

  std::uint32_t get_end() const { return position + length; }
  bool operator==(const LzMatch&) const = default;
};

struct LzBlock {
  std::uint32_t text_bytes = 0;
  Bytes header;  // The block's type and code tables, as the stream has them.

  OBT_FIELDS(text_bytes, header)
};

// What a run consists of apart from its text and matches.
struct LzLayout {
  LzFormat format = LzFormat::kSnappy;
  std::uint32_t window_bytes = 0;  // Of zstd: the smaller of the frame's window and its declared size.
  Bytes initial_state;             // What the first blocks inherit from their predecessors.
  std::vector<LzBlock> blocks;

  OBT_FIELDS(format, window_bytes, initial_state, blocks)
};

// Consecutive blocks of one stream.
struct LzRun {
  LzLayout layout;
  Bytes text;
  std::vector<LzMatch> matches;     // Ascending. Each lies within one block.
  std::uint64_t stream_offset = 0;  // Of `text`. Only the encoder knows it.
};

struct LzBlockView {
  ByteView header;
  ByteView text;  // The run's text up to the end of the block.
  std::uint32_t begin = 0;
  std::span<const LzMatch> matches;
};

// Requires that the blocks' sizes add up to that of the text.
std::vector<LzBlockView> list_block_views(const LzRun& run);

// Throws kMalformedData if the run's format cannot express it. The result has at most a few times the size of
// the run.
Bytes write_run(const LzRun& run);

}  // namespace obt
