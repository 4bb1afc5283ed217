#include "base/wire/serialization.h"

namespace obt {

void Encoder::write_raw(ByteView bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }

void Encoder::write_varint(std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) bytes_.push_back(static_cast<std::uint8_t>(value | 0x80));
  bytes_.push_back(static_cast<std::uint8_t>(value));
}

void Encoder::write(const std::string& value) {
  write(value.size());
  write_raw(as_bytes(value));
}

void Encoder::write(const Bytes& value) {
  write(value.size());
  write_raw(value);
}

// Each range is its distance from the end of the preceding range, then its length.
void Encoder::write(const IntervalSet& value) {
  write(value.size());
  std::uint64_t previous_end = 0;
  for (const Range range : value) {
    write(range.begin - previous_end);
    write(range.size());
    previous_end = range.end;
  }
}

ByteView Decoder::read_raw(std::size_t size) {
  if (size > remaining_.size()) {
    throw Error(ErrorCode::kMalformedData, "truncated input: {} bytes required, {} remain", size,
                remaining_.size());
  }
  const ByteView bytes = remaining_.first(size);
  remaining_ = remaining_.subspan(size);
  return bytes;
}

std::uint64_t Decoder::read_varint(std::uint64_t maximum) {
  std::uint64_t value = 0;
  for (int shift = 0;; shift += 7) {
    const std::uint64_t byte = read_raw(1)[0];
    if (shift == 63 && byte > 1) throw Error(ErrorCode::kMalformedData, "varint exceeds 64 bits");
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) break;
  }
  if (value > maximum) throw Error(ErrorCode::kMalformedData, "value={} exceeds maximum={}", value, maximum);
  return value;
}

void Decoder::read(std::string& value) { value = as_text(read_raw(read_count())); }

void Decoder::read(Bytes& value) {
  const ByteView bytes = read_raw(read_count());
  value.assign(bytes.begin(), bytes.end());
}

void Decoder::read(IntervalSet& value) {
  value.clear();
  std::uint64_t end = 0;
  for (std::size_t count = read_count(); count > 0; --count) {
    const std::uint64_t begin = end + read_varint(UINT64_MAX - end);
    end = begin + read_varint(UINT64_MAX - begin);
    value.add_range({begin, end});
  }
}

}  // namespace obt
