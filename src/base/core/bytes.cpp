#include "base/core/bytes.h"

#include <isa-l/crc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>

#include "base/core/error.h"

namespace obt {
namespace {

constexpr std::size_t kHugePageBytes = 2 << 20;
constexpr std::size_t kMaximumAdvisedBytes = 64 << 20;
constexpr std::size_t kBulkBufferBytes = 300 << 10;  // Slow links and idle nodes use only smaller buffers.

// Huge pages make direct I/O and copies cheaper (journal/data-path.md). The advice covers the pages
// around the buffer, and for one on the heap also the heap's unused end: an allocation writes a header after
// its buffer, which would otherwise map a small page there. It fails harmlessly for a part that is not
// mapped.
void advise_huge_pages(MutableByteView bytes) {
  const std::size_t page_offset = reinterpret_cast<std::uintptr_t>(bytes.data()) % kHugePageBytes;
  const auto heap_bytes = static_cast<std::size_t>(static_cast<std::uint8_t*>(sbrk(0)) - bytes.data());
  const std::size_t size =
      page_offset + (heap_bytes < kMaximumAdvisedBytes ? std::max(heap_bytes, bytes.size()) : bytes.size());
  madvise(bytes.data() - page_offset, size + -size % kHugePageBytes + kHugePageBytes, MADV_HUGEPAGE);
}

}  // namespace

Buffer Buffer::allocate(std::size_t size) {
  Buffer buffer;
  buffer.storage_ = std::make_shared_for_overwrite<std::uint8_t[]>(size);
  buffer.view_ = {buffer.storage_.get(), size};
  return buffer;
}

Buffer Buffer::allocate_aligned(std::size_t size) {
  const Buffer buffer = allocate(size + kDirectIoAlignment);
  if (size >= kBulkBufferBytes) advise_huge_pages(buffer.get_view());
  return buffer.get_slice(-reinterpret_cast<std::uintptr_t>(buffer.data()) % kDirectIoAlignment, size);
}

Buffer Buffer::copy_from(ByteView bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), buffer.data());  // g++ 12 compiles ranges::copy to a byte loop.
  return buffer;
}

Buffer Buffer::get_slice(std::size_t offset, std::size_t size) const {
  OBT_CHECK(offset <= view_.size() && size <= view_.size() - offset);
  Buffer slice = *this;
  slice.view_ = view_.subspan(offset, size);
  return slice;
}

std::string escape_text(std::string_view text) {
  std::string escaped;
  for (const unsigned char byte : text) {
    escaped += byte >= 0x20 && byte < 0x7f ? std::string(1, byte) : fmt::format("\\x{:02x}", byte);
  }
  return escaped;
}

std::string format_hex(ByteView bytes) {
  std::string text;
  boost::algorithm::hex_lower(bytes.begin(), bytes.end(), std::back_inserter(text));
  return text;
}

Bytes parse_hex(std::string_view text) {
  Bytes bytes;
  try {
    boost::algorithm::unhex(text.begin(), text.end(), std::back_inserter(bytes));
  } catch (const boost::algorithm::hex_decode_error&) {
    throw Error(ErrorCode::kInvalidArgument, "\"{}\" is not an even number of hexadecimal digits", text);
  }
  return bytes;
}

std::uint32_t compute_crc32c(ByteView bytes, std::uint32_t previous_crc) {
  return ~crc32_iscsi(const_cast<std::uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~previous_crc);
}

}  // namespace obt
