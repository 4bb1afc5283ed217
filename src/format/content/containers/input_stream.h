// Reads a ByteSource once, with lookahead.
#pragma once

#include "base/core/bytes.h"

namespace obt {

ByteSource create_memory_source(ByteView bytes);  // `bytes` must outlive it.

class InputStream {
 public:
  explicit InputStream(ByteSource source) : source_(std::move(source)) {}

  // Both are short only at the end of the stream. The view is valid until the next call.
  ByteView peek_bytes(std::size_t size);
  std::size_t read_bytes(MutableByteView bytes);
  void unread_bytes(ByteView bytes);  // Takes a copy of the last bytes that were read.
  bool is_at_end() { return peek_bytes(1).empty(); }
  std::uint64_t get_offset() const { return offset_; }

 private:
  std::size_t read_source(MutableByteView bytes);

  ByteSource source_;  // Empty once it has ended.
  Buffer buffer_;
  MutableByteView lookahead_;  // Within buffer_.
  std::uint64_t offset_ = 0;
};

}  // namespace obt
