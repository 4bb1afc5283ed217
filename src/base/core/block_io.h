// Access to files in which a disk block may be unreadable. The functions block and throw Error.
#pragma once

#include "base/core/error.h"
#include "base/core/file_system.h"

namespace obt {

inline constexpr std::uint64_t kDiskBlockBytes = 4096;  // The unit in which a disk loses data.

// File::read_at() throws it for a bad sector: a block keeps failing although its disk works. Like a wrong
// checksum, that is damage. A kIo error never is: the caller waits for its end, and keeps the file.
struct UnreadableDataError : Error {
  UnreadableDataError(const Path& path, std::string_view cause, bool is_whole_file)
      : Error(ErrorCode::kMalformedData, "cannot read {}: {}", path.string(), cause),
        is_whole_file(is_whole_file) {}

  bool is_whole_file;  // No readable block was found in the file.
};

struct UnreadableBlocks {
  IntervalSet ranges;  // In file offsets.
  std::string cause;
  bool is_whole_file = false;
};

// Fills `bytes`, with zeros for bad sectors and beyond the end of the file.
UnreadableBlocks read_readable_blocks(File& file, std::uint64_t offset, MutableByteView bytes);

// The kernel must read a block to write a part of it, so this discards such a block if it is unreadable.
void write_over_unreadable_blocks(File& file, std::uint64_t offset, ByteView bytes);

// The content of a small file that survives the loss of any one block: two checksummed copies of `bytes`.
Bytes encode_mirrored_file(ByteView bytes);
// Returns the first intact copy. A file that has none is returned as it is, unless it has a bad sector.
Bytes read_mirrored_file(FileSystem& file_system, const Path& path);

}  // namespace obt
