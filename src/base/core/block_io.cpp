#include "base/core/block_io.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/core/error.h"
#include "base/core/rounding.h"

namespace obt {
namespace {

// A copy in a mirrored file is a CRC-32C of what follows it, a size, and the bytes.
constexpr std::size_t kMirrorCrcBytes = 4;
constexpr std::size_t kMirrorHeaderBytes = 8;

std::optional<UnreadableDataError> try_read(File& file, std::uint64_t offset, MutableByteView bytes) {
  try {
    std::ranges::fill(bytes.subspan(file.read_at(offset, bytes)), 0);
    return std::nullopt;
  } catch (const UnreadableDataError& error) {
    std::ranges::fill(bytes, 0);
    return error;
  }
}

std::optional<ByteView> decode_mirror_copy(ByteView copy) {
  if (copy.size() < kMirrorHeaderBytes) return std::nullopt;
  const std::size_t end = kMirrorHeaderBytes + boost::endian::load_little_u32(&copy[kMirrorCrcBytes]);
  if (end > copy.size() || boost::endian::load_little_u32(copy.data()) !=
                               compute_crc32c(copy.first(end).subspan(kMirrorCrcBytes))) {
    return std::nullopt;
  }
  return copy.first(end).subspan(kMirrorHeaderBytes);
}

}  // namespace

UnreadableBlocks read_readable_blocks(File& file, std::uint64_t offset, MutableByteView bytes) {
  UnreadableBlocks unreadable;
  if (!try_read(file, offset, bytes)) return unreadable;
  while (!bytes.empty()) {
    const std::size_t size = std::min(bytes.size(), kDiskBlockBytes - offset % kDiskBlockBytes);
    if (const std::optional<UnreadableDataError> error = try_read(file, offset, bytes.first(size))) {
      unreadable.ranges.add_range({offset, offset + size});
      unreadable.cause = error->what();
      unreadable.is_whole_file |= error->is_whole_file;
    }
    offset += size;
    bytes = bytes.subspan(size);
  }
  return unreadable;
}

void write_over_unreadable_blocks(File& file, std::uint64_t offset, ByteView bytes) {
  try {
    file.write_at(offset, bytes);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kIo) throw;
    Bytes old_bytes(bytes.size());
    const IntervalSet unreadable_ranges = read_readable_blocks(file, offset, old_bytes).ranges;
    if (unreadable_ranges.empty()) throw;
    for (const Range range : unreadable_ranges) {
      file.punch_hole(
          {range.begin - range.begin % kDiskBlockBytes, round_up_to_multiple(range.end, kDiskBlockBytes)});
    }
    file.write_at(offset, bytes);
  }
}

Bytes encode_mirrored_file(ByteView bytes) {
  Bytes copy(kMirrorHeaderBytes + bytes.size());
  boost::endian::store_little_u32(&copy[kMirrorCrcBytes], bytes.size());
  std::ranges::copy(bytes, copy.begin() + kMirrorHeaderBytes);
  boost::endian::store_little_u32(copy.data(), compute_crc32c(ByteView(copy).subspan(kMirrorCrcBytes)));
  Bytes content(2 * round_up_to_multiple(copy.size(), kDiskBlockBytes));
  for (const std::size_t offset : {std::size_t{0}, content.size() / 2})
    std::ranges::copy(copy, &content[offset]);
  return content;
}

Bytes read_mirrored_file(FileSystem& file_system, const Path& path) {
  const auto file = file_system.open_file(path, OpenMode::kRead, CacheMode::kBuffered);
  Bytes content(file->get_size());
  const UnreadableBlocks unreadable = read_readable_blocks(*file, 0, content);
  for (const std::size_t offset : {std::size_t{0}, content.size() / 2}) {
    if (const auto bytes = decode_mirror_copy(ByteView(content).subspan(offset)))
      return {bytes->begin(), bytes->end()};
  }
  if (!unreadable.ranges.empty()) throw Error(ErrorCode::kMalformedData, "{}", unreadable.cause);
  return content;
}

}  // namespace obt
