// Detects changes to a file between its writes and a later read-back. A modification time cannot, because the
// writer's own later writes hide them. A difference throws kUnavailable.
#pragma once

#include <map>

#include "base/wire/serialization.h"
#include "format/content/bulk_file.h"

namespace obt {

struct WriteChecksums {
  struct Write {
    std::uint64_t size_bytes = 0;
    std::uint32_t crc = 0;

    // Bypasses the page cache. `sink` gets the bytes before they are checked.
    void read_back(FileSystem& file_system, const Path& path, std::uint64_t offset,
                   const ByteSink& sink) const;
    OBT_FIELDS(size_bytes, crc)
  };

  std::map<std::uint64_t, Write> writes;  // By offset.

  std::uint64_t get_end_offset() const;
  IntervalSet find_written_ranges(Range range) const;
  std::vector<BlockingJob> create_read_back_jobs(FileSystem& file_system, const Path& path) const;
  OBT_FIELDS(writes)
};

FileStatus check_file_size(FileSystem& file_system, const Path& path, std::uint64_t size_bytes);

}  // namespace obt
