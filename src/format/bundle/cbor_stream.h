// The subset of CBOR (RFC 8949) that bundles use, on libcbor's streaming interface.
#pragma once

#include "base/core/bytes.h"

namespace obt {

inline constexpr std::uint8_t kCborIndefiniteArray = 0x9f;
inline constexpr std::uint8_t kCborBreak = 0xff;

// Appends items in their shortest form.
class CborWriter {
 public:
  explicit CborWriter(Bytes& output) : output_(output) {}

  void write_unsigned(std::uint64_t value);
  void write_array_header(std::size_t item_count);
  void write_byte_string_header(std::size_t size);

 private:
  Bytes& output_;
};

// Every method throws kMalformedData if the next item is truncated or has another type.
class CborReader {
 public:
  explicit CborReader(ByteView input) : input_(input) {}

  std::uint64_t read_unsigned();
  std::uint64_t read_array_header();  // Returns the item count of a definite-length array.
  ByteView read_byte_string();
  std::uint64_t read_byte_string_header();  // Returns the size. The content need not follow.
  bool skip_marker(std::uint8_t marker);    // Consumes the next byte if it equals `marker`.

  std::size_t get_offset() const { return offset_; }
  ByteView get_bytes_since(std::size_t offset) const { return input_.subspan(offset, offset_ - offset); }

 private:
  ByteView input_;
  std::size_t offset_ = 0;
};

}  // namespace obt
