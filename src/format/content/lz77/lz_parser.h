// Decompresses one stream into runs, and records the choices of its writer. Any input is safe.
#pragma once

#include <cstring>

#include "format/content/lz77/lz_run.h"

namespace obt {

// No block begins once one of these is reached.
struct RunLimits {
  std::size_t input_bytes = SIZE_MAX;
  std::size_t text_bytes = 0;
  std::size_t block_count = 0;
  // The text may exceed the product of the input and credit_per_input_byte by this much.
  std::uint64_t credit_bytes = UINT32_MAX;
  std::uint64_t credit_per_input_byte = 0;
};

struct ParsedRun {
  LzRun run;  // It has no block if the first one is invalid.
  std::size_t input_bytes = 0;
  std::size_t decoded_bytes = 0;  // The text, and the part of an invalid block that preceded its error.
};

class LzParser {
 public:
  virtual ~LzParser() = default;

  // Starts a new parser at a run with this initial_state. `window` is the end of the text before that run.
  void resume_stream(ByteView initial_state, ByteView window);
  // `input` starts after the input_bytes of the previous run.
  ParsedRun parse_run(ByteView input, const RunLimits& limits);
  bool has_ended() const { return has_ended_; }  // With the last block, or before an invalid one.

 protected:
  struct ParsedBlock {
    Bytes header;
    std::size_t input_bytes = 0;
    bool is_last = false;
  };

  LzParser(LzFormat format, std::uint32_t window_bytes) : format_(format), window_bytes_(window_bytes) {}

  virtual Bytes encode_state(ByteView input) const = 0;
  virtual void decode_state(ByteView state) = 0;
  // Appends the block's text. These three throw kMalformedData.
  virtual ParsedBlock parse_block(ByteView input) = 0;
  void append_literals(ByteView bytes) { append_literals(bytes, bytes.size()); }
  // The first `count` of `bytes`. Most counts are small, and one copy of a fixed size needs no branch on
  // them.
  void append_literals(ByteView bytes, std::size_t count) {
    if (count > bytes.size()) reject_literals(count, bytes.size());
    std::uint8_t* output = extend_text(count);
    if (count <= kCopyBytes && bytes.size() >= kCopyBytes) {
      std::memcpy(output, bytes.data(), kCopyBytes);
    } else {
      std::copy_n(bytes.data(), count, output);
    }
  }
  void append_match(std::uint32_t length, std::uint32_t distance, std::uint32_t repeat_code = 0) {
    if (distance == 0 || distance > std::min<std::size_t>(text_end_, window_bytes_))
      reject_distance(distance);
    const std::uint32_t position = text_end_ - run_begin_;
    const bool continues_match = merges_matches_ && !matches_.empty() &&
                                 matches_.back().distance == distance &&
                                 matches_.back().get_end() == position && get_block_text_bytes() > 0;
    std::uint8_t* output = extend_text(length);
    const std::uint8_t* source = output - distance;
    if (distance >= kCopyBytes) {
      for (std::uint32_t index = 0; index < length; index += kCopyBytes)
        std::memcpy(output + index, source + index, kCopyBytes);
    } else {
      for (std::uint32_t index = 0; index < length; ++index) output[index] = source[index];
    }
    if (continues_match) {
      matches_.back().length += length;
    } else {
      matches_.push_back({position, distance, length, repeat_code});
    }
  }

  void append_literal(std::uint8_t byte) { *extend_text(1) = byte; }
  std::size_t get_block_text_bytes() const { return text_end_ - block_begin_; }
  // Makes the next append_match() lengthen the last match if it continues it.
  bool merges_matches_ = false;

 private:
  static constexpr std::size_t kCopyBytes = 16;  // text_ has this many bytes after capacity_end_.

  [[noreturn]] static void reject_literals(std::size_t count, std::size_t available_count);
  [[noreturn]] static void reject_distance(std::uint32_t distance);
  std::uint8_t* extend_text(std::size_t size) {
    if (text_end_ + size >= capacity_end_) grow_text(size);
    return &text_[std::exchange(text_end_, text_end_ + size)];
  }
  void grow_text(std::size_t size);

  const LzFormat format_;
  const std::uint32_t window_bytes_;
  Bytes text_;  // The window, and then the current run.
  std::size_t run_begin_ = 0;
  std::size_t block_begin_ = 0;
  std::size_t text_end_ = 0;
  std::size_t capacity_end_ = 0;  // At most the limit of the current block.
  std::uint64_t stream_offset_ = 0;
  std::vector<LzMatch> matches_;
  bool has_ended_ = false;
};

}  // namespace obt
