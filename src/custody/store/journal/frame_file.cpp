#include "custody/store/journal/frame_file.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "base/core/rounding.h"

namespace obt {

FrameFile::FrameFile(FileSystem& file_system, Path path, std::uint64_t number, OpenMode mode,
                     CacheMode cache_mode)
    : path_(std::move(path)),
      number_(number),
      file_(file_system.open_file(path_, mode, cache_mode)),
      size_bytes_(file_->get_size()) {}

std::optional<Frame> FrameFile::find_frame(std::uint64_t offset) {
  for (; offset < size_bytes_; offset += kDiskBlockBytes) {
    const Buffer block = read_range({offset, offset + kDiskBlockBytes});
    const std::optional<std::uint16_t> version = decode_frame_version(block.get_view(), {number_, offset});
    if (version > kJournalFormatVersion) {
      throw Error(ErrorCode::kMalformedData,
                  "{} has format version {}, but this program reads up to version {}", path_.string(),
                  *version, kJournalFormatVersion);
    }
    if (version != kJournalFormatVersion) continue;
    FrameHeader header;
    std::memcpy(&header, block.data(), sizeof header);
    const std::uint64_t begin = offset - (header.part == FramePart::kBackup ? header.get_primary_bytes() : 0);
    if (begin <= offset && begin + header.get_primary_bytes() <= size_bytes_) {
      return Frame{header, {begin, begin + header.get_frame_bytes()}};
    }
  }
  return std::nullopt;
}

std::optional<Buffer> FrameFile::read_entries(const Frame& frame) {
  for (const Range range : frame.header.get_entry_ranges()) {
    Buffer entries = read_range({frame.extent.begin + range.begin, frame.extent.begin + range.end});
    if (compute_crc32c(entries.get_view()) == frame.header.entry_crc) return entries;
  }
  return std::nullopt;
}

bool FrameFile::has_recoverable_blobs(const Frame& frame) {
  return correct_frame_blobs(frame.header, read_range(frame.extent).get_view());
}

std::optional<Buffer> FrameFile::repair_frame(const Frame& frame) {
  const std::optional<Buffer> entries = read_entries(frame);
  const Buffer bytes = read_range(frame.extent);
  if (!entries || !correct_frame_blobs(frame.header, bytes.get_view())) return std::nullopt;
  const Range blobs = frame.header.get_blob_range();
  Buffer expected = encode_frame({number_, frame.extent.begin}, frame.header.sequence, entries->get_view(),
                                 bytes.get_view().subspan(blobs.begin, blobs.size()));
  write_damaged_blocks(frame.extent.begin, expected);
  return expected;
}

Buffer FrameFile::read_range(Range range) {
  const std::uint64_t begin = range.begin - range.begin % kDiskBlockBytes;
  const Buffer blocks = Buffer::allocate_aligned(round_up_to_multiple(range.end, kDiskBlockBytes) - begin);
  const UnreadableBlocks unreadable = read_readable_blocks(*file_, begin, blocks.get_view());
  if (unreadable.is_whole_file && size_bytes_ > kDiskBlockBytes) {
    if (!has_read_block_) throw UnreadableFileError(path_, unreadable.cause);
    throw Error(ErrorCode::kIo, "{}; that file was readable a moment ago", unreadable.cause);
  }
  has_read_block_ = true;
  unreadable_ranges_ |= unreadable.ranges;
  return blocks.get_slice(range.begin - begin, range.size());
}

void FrameFile::write_damaged_blocks(std::uint64_t offset, const Buffer& expected) {
  const Buffer actual = read_range({offset, offset + expected.size()});
  for (std::size_t begin = 0; begin < expected.size(); begin += kDiskBlockBytes) {
    const Range block{offset + begin, offset + begin + kDiskBlockBytes};
    if (std::memcmp(actual.data() + begin, expected.data() + begin, kDiskBlockBytes) == 0 &&
        !unreadable_ranges_.contains_range(block)) {
      continue;
    }
    spdlog::warn("event=block_repaired path={} offset={}", path_.string(), block.begin);
    try {
      file_->write_at(block.begin, expected.get_view().subspan(begin, kDiskBlockBytes));
    } catch (const Error& error) {
      spdlog::warn("the repaired block was not written back: {}", error.what());
    }
  }
}

}  // namespace obt
