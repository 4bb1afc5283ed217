// A file that occupies disk space for writes that must succeed on a full disk.
#pragma once

#include <functional>
#include <mutex>

#include "base/core/file_system.h"

namespace obt {

// Thread-safe. Methods block. Space is released only for the write that needs it, because any other writer on
// the disk could take what stays free.
class DiskReserve {
 public:
  DiskReserve(FileSystem& file_system, Path path) : file_system_(file_system), path_(std::move(path)) {}

  // Resizes the file to about target_bytes, but leaves margin_bytes of the disk free. Never throws.
  void resize_file(std::uint64_t target_bytes, std::uint64_t margin_bytes);
  // Creates the file, unless it exists, from half of the space of `source`. Never throws.
  void create_from_reserve(DiskReserve& source);
  // Repeats `write` while it throws kStorageExhausted and the file can release further space.
  void run_write(const std::function<void()>& write);

 private:
  void grow_file(File& file, std::uint64_t target_bytes);
  bool release_space(std::uint64_t size_bytes);

  FileSystem& file_system_;
  const Path path_;
  std::mutex mutex_;
  std::uint64_t size_bytes_ = 0;  // 0 if unknown.
};

}  // namespace obt
