// Notices that another process writes a file while this one does, which the file's timestamps cannot show.
#pragma once

#include "base/core/file_system.h"
#include "base/platform/file_descriptor.h"

namespace obt {

// It uses fanotify, so it needs Linux 5.13 or CAP_SYS_ADMIN, and sees only the processes of this machine.
class ForeignWriteWatch {
 public:
  static bool is_shared_with_other_processes(const FileSystem& file_system);  // A simulated one is not.
  // Watches a file, or the files in a directory. Returns null without fanotify or a local file system.
  static std::unique_ptr<ForeignWriteWatch> open_watch(const Path& path);
  // It increases with a write by another process to any watched file. Thread-safe.
  static std::uint64_t count_foreign_writes();

  explicit ForeignWriteWatch(FileDescriptor file) : file_(std::move(file)) {}
  ~ForeignWriteWatch();

 private:
  FileDescriptor file_;
};

}  // namespace obt
