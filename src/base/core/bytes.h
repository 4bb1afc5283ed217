// Byte containers and their conversions.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace obt {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using MutableByteView = std::span<std::uint8_t>;
// Fills a prefix of the buffer and returns its size; 0 at the end.
using ByteSource = std::function<std::size_t(MutableByteView)>;

inline constexpr std::size_t kDirectIoAlignment = 4096;

// A reference-counted slice of uninitialized heap memory. Copies and slices share the bytes.
class Buffer {
 public:
  static Buffer allocate(std::size_t size);
  static Buffer allocate_aligned(std::size_t size);  // Starts at a multiple of kDirectIoAlignment.
  static Buffer copy_from(ByteView bytes);

  std::uint8_t* data() const { return view_.data(); }
  std::size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  MutableByteView get_view() const { return view_; }
  Buffer get_slice(std::size_t offset, std::size_t size) const;

 private:
  std::shared_ptr<std::uint8_t[]> storage_;
  MutableByteView view_;
};

inline ByteView as_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}
inline std::string_view as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Starts loading `bytes` into the cache. Packet-sized copies are too short for the CPU's own prefetcher.
inline void prefetch_bytes(ByteView bytes) {
  constexpr std::size_t kCacheLineBytes = 64;
  // Without the asm statement, g++ may delete the loop as having no effect.
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(bytes.data() + offset);
    asm volatile("");
  }
}

// Writes bytes outside printable ASCII as \xNN. fmt 9's "{:?}" fails an assertion on truncated UTF-8.
std::string escape_text(std::string_view text);
std::string format_hex(ByteView bytes);
Bytes parse_hex(std::string_view text);  // Throws kInvalidArgument.
// Pass the result for the preceding bytes as previous_crc to continue a checksum.
std::uint32_t compute_crc32c(ByteView bytes, std::uint32_t previous_crc = 0);

}  // namespace obt
