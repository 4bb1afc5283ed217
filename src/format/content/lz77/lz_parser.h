// Decompresses one stream into runs, and records the choices of its writer. Any input is safe.
#pragma once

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
  void append_literals(ByteView bytes);
  void append_match(std::uint32_t length, std::uint32_t distance, std::uint32_t repeat_code = 0);

  void append_literal(std::uint8_t byte) { *extend_text(1) = byte; }
  std::size_t get_block_text_bytes() const { return text_end_ - block_begin_; }
  // Makes the next append_match() lengthen the last match if it continues it.
  bool merges_matches_ = false;

 private:
  std::uint8_t* extend_text(std::size_t size) {
    if (size > capacity_end_ - text_end_) grow_text(size);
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
