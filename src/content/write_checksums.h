// Detects changes to a file between its writes and a later read-back. A modification time cannot, because the
// writer's own later writes hide them.
#pragma once

#include <map>
#include <mutex>

#include "content/bulk_file.h"

namespace obt {

class WriteChecksums {
 public:
  void add_write(std::uint64_t offset,
                 ByteView bytes);  // Thread-safe. Takes what BulkWriter::write_at() does.

  // Call these after the last write.
  std::size_t count_writes() const { return writes_.size(); }
  // The jobs bypass the page cache, and throw kUnavailable for a difference. The file may be renamed before
  // they run.
  std::vector<BlockingJob> create_read_back_jobs(FileSystem& file_system, const Path& path) const;

 private:
  struct Write {
    std::size_t size_bytes = 0;
    std::uint32_t crc = 0;
  };

  std::mutex mutex_;
  std::map<std::uint64_t, Write> writes_;  // By offset.
};

}  // namespace obt
