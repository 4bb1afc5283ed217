// The uncompressed bytes of one pushed checkpoint on the orbital node's disk, and the index of its blocks.
#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>

#include "format/content/payload/payload_encoder.h"

namespace obt {

// Thread-safe. Only the constructor and the getters do not block.
class BaseCopy {
 public:
  // The files are PATH and PATH.index. A write beyond limit_bytes, or one that fails, discards the copy.
  BaseCopy(FileSystem& file_system, Path path, std::uint64_t limit_bytes)
      : file_system_(file_system), path_(std::move(path)), limit_bytes_(limit_bytes) {}

  void write_range(std::uint64_t offset, ByteView bytes);  // The first call creates the file.
  void read_written_range(std::uint64_t offset, MutableByteView bytes);
  void finish_writing(const std::vector<IndexedBlock>& index);  // Both files are durable on return.
  void discard_files();                                         // Later writes have no effect.

  std::optional<EncodingBase> open_base() const;  // Returns nullopt if a file is unreadable.
  ByteSource open_source() const;

  bool is_discarded() const { return is_discarded_; }
  std::uint64_t get_written_bytes() const { return written_bytes_; }  // 0 once the disk has them back.

 private:
  std::shared_ptr<File> open_for_writing();
  Path get_index_path() const { return Path(path_) += ".index"; }

  FileSystem& file_system_;
  const Path path_;
  const std::uint64_t limit_bytes_;
  std::atomic<bool> is_discarded_ = false;
  std::atomic<std::uint64_t> written_bytes_ = 0;
  std::shared_mutex removal_mutex_;  // An access in progress would keep the removed file allocated.
  std::mutex mutex_;
  std::shared_ptr<File> file_;
};

}  // namespace obt
