// Reads and repairs the frames of one log or snapshot.
#pragma once

#include "custody/store/journal/frame.h"

namespace obt {

struct Frame {
  FrameHeader header;
  Range extent;

  bool is_seal() const { return header.part == FramePart::kSeal; }
};

// No block of the file is readable.
struct UnreadableFileError : Error {
  UnreadableFileError(Path path, std::string_view cause)
      : Error(ErrorCode::kIo, "{}", cause), path(std::move(path)) {}

  Path path;
};

// Methods block. They throw kMalformedData for a newer format version, and kIo while the disk is unavailable.
class FrameFile {
 public:
  FrameFile(FileSystem& file_system, Path path, std::uint64_t number, OpenMode mode, CacheMode cache_mode);

  // The frame or seal of the first header at or after `offset`. Throws UnreadableFileError.
  std::optional<Frame> find_frame(std::uint64_t offset);
  std::optional<Buffer> read_entries(const Frame& frame);  // Nullopt if both copies are corrupt.
  bool has_recoverable_blobs(const Frame& frame);
  // Returns the frame as it was written, and tries to write its damaged blocks again. Nullopt if it cannot be
  // recovered.
  std::optional<Buffer> repair_frame(const Frame& frame);

 private:
  Buffer read_range(Range range);
  void write_damaged_blocks(std::uint64_t offset, const Buffer& expected);

  const Path path_;
  const std::uint64_t number_;
  const std::unique_ptr<File> file_;
  const std::uint64_t size_bytes_;
  IntervalSet unreadable_ranges_;
  bool has_read_block_ = false;
};

}  // namespace obt
