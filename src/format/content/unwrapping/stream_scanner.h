// Cuts a file into blocks, and decompresses the streams in each. Its time and memory are in proportion to the
// file and to a block, whatever the file contains.
#pragma once

#include "format/content/containers/input_stream.h"
#include "format/content/lz77/lz_parser.h"
#include "format/content/payload/block_format.h"

namespace obt {

// A block ends with the LzBlock that reaches this much text.
inline constexpr std::size_t kUnwrappedTextBytes = kMaximumBzip3BlockBytes;
inline constexpr std::size_t kMaximumUnwrappedTextBytes = kUnwrappedTextBytes + kMaximumLzBlockTextBytes;
// Of a block's segments and LzBlocks together.
inline constexpr std::size_t kMaximumUnwrappedItemCount = 1 << 17;

struct ScannedSegment {
  ByteView bytes;
  std::optional<LzRun> run;
  bool is_jpeg = false;

  ByteView get_text() const { return run ? run->text : bytes; }
};

struct ScannedBlock {
  std::uint64_t offset = 0;
  Buffer bytes;                          // At most kMaximumBzip3BlockBytes.
  std::vector<ScannedSegment> segments;  // They are views of `bytes`, and cover it.
};

class StreamScanner {
 public:
  // Tests pass a smaller text_bytes.
  explicit StreamScanner(ByteSource source, std::size_t text_bytes = kUnwrappedTextBytes)
      : input_(std::move(source)), block_text_bytes_(text_bytes) {}

  bool is_at_end() { return input_.is_at_end(); }
  ScannedBlock read_block();  // Requires !is_at_end().
  ByteView peek_next_byte() { return input_.peek_bytes(1); }

 private:
  bool is_block_full() const;
  bool scan_next_stream();
  void scan_run();
  void scan_jpeg();
  void add_segment(ScannedSegment segment);
  void add_other_bytes(std::size_t size);
  std::uint64_t get_credit_bytes() const;

  InputStream input_;
  const std::size_t block_text_bytes_;
  std::unique_ptr<LzParser> parser_;  // Of the stream at the current offset.
  std::uint64_t spent_credit_bytes_ = 0;
  // Of the current block.
  std::vector<ScannedSegment> segments_;
  ByteView unread_;
  std::size_t scanned_bytes_ = 0;
  std::size_t text_bytes_ = 0;
  std::size_t item_count_ = 0;
};

}  // namespace obt
