// A file whose writes are each compared with the disk once. A comparison may precede later writes, so that
// the work after the last write does not grow with the file. See journal/publication-tail.md.
#pragma once

#include <mutex>
#include <set>

#include "archive/object_store/directory/partial_blocks.h"
#include "format/content/write_checksums.h"

namespace obt {

// Methods block and are thread-safe. After an error, the file must be discarded.
class CheckedFile {
 public:
  // `checksums` describe the writes of an earlier process.
  CheckedFile(FileSystem& file_system, Path path, WriteChecksums checksums = {})
      : file_system_(file_system), path_(std::move(path)), checksums_(std::move(checksums)) {}

  // With reads_back, it throws kUnavailable unless the disk then returns `bytes`. preallocated_range is
  // allocated first. It is absent in all calls for a file that is not preallocated.
  void write_at(std::uint64_t offset, ByteView bytes, std::optional<Range> preallocated_range,
                bool reads_back);
  // The jobs read back the writes that no call or earlier job covers, and throw kUnavailable if one differs.
  std::vector<BlockingJob> take_read_back_jobs();
  void repeat_read_backs();              // The next take_read_back_jobs() then covers every write.
  WriteChecksums get_checksums() const;  // Of the writes that have returned.
  WriteChecksums save_checksums(std::vector<Path>& unsynced_paths);  // Appends the path if they need a sync.
  IntervalSet find_written_ranges(Range range) const;

  // These two must not overlap with a change of the path.
  const Path& get_path() const { return path_; }
  void set_path(Path path) { path_ = std::move(path); }

 private:
  std::uint64_t read_modification_stamp() const;
  void detect_foreign_change();

  FileSystem& file_system_;
  Path path_;
  mutable std::mutex mutex_;
  WriteChecksums checksums_;
  std::set<std::uint64_t> checked_offsets_;  // Of the writes whose read-back has started.
  bool needs_sync_ = false;
  std::size_t running_write_count_ = 0;
  // Open while writes run. If the file is replaced meanwhile, they miss the new one, and their read-back
  // fails.
  std::optional<BulkWriter> writer_;
  PartialBlocks partial_blocks_{std::bind_front(&CheckedFile::find_written_ranges, this)};
  std::uint64_t modification_stamp_ = 0;  // Valid if an offset is checked and no write runs.
};

}  // namespace obt
