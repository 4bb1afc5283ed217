// Writes the unaligned ends of a preallocated file's parts with direct I/O. On ext4, a buffered write waits
// for all direct reads and writes of its file, and delays the later ones. See journal/publication-tail.md.
#pragma once

#include <map>
#include <mutex>

#include "base/core/interval_set.h"
#include "format/content/bulk_file.h"

namespace obt {

// Thread-safe. All writes of the file must use it, and concurrent ones must not overlap.
class PartialBlocks {
 public:
  // find_written_ranges returns what finished writes, also of earlier processes, have covered in a range.
  explicit PartialBlocks(std::function<IntervalSet(Range)> find_written_ranges)
      : find_written_ranges_(std::move(find_written_ranges)) {}

  // A partial block is written whole, with its bytes so far. It is buffered instead if it ends after
  // file_bytes, or has written bytes that are not in memory.
  void write_at(BulkWriter& writer, std::uint64_t offset, ByteView bytes, std::uint64_t file_bytes);

 private:
  struct Block {
    std::mutex mutex;  // Held during a write.
    IntervalSet known_ranges;
    Buffer bytes;  // Zero outside known_ranges. Empty once a write was buffered.
  };

  void write_partial_block(BulkWriter& writer, std::uint64_t offset, ByteView bytes,
                           std::uint64_t file_bytes);
  std::shared_ptr<Block> find_or_create_block(std::uint64_t block_offset);

  const std::function<IntervalSet(Range)> find_written_ranges_;
  std::mutex mutex_;
  std::map<std::uint64_t, std::shared_ptr<Block>> blocks_;  // By offset, until all their bytes are written.
};

}  // namespace obt
