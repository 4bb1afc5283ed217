// The disk interface. Calls block, are thread-safe, and throw Error (kNotFound, kAlreadyExists,
// kStorageExhausted or kIo) with the path and the cause.
//
// Fault model: after a power loss, each write since the file's last successful sync_data() may be absent,
// present or torn, and each directory change since that directory's last sync_directory() may be absent.
// After a failed sync_data(), the writes that it covered may be lost although a later sync succeeds.
#pragma once

#include <filesystem>
#include <optional>

#include "base/core/bytes.h"
#include "base/core/interval_set.h"

namespace obt {

using Path = std::filesystem::path;

inline constexpr std::size_t kMaximumWriteParts = 1024;

class File {
 public:
  virtual ~File() = default;
  virtual std::size_t read_at(std::uint64_t offset, MutableByteView bytes) = 0;  // Short only at end of file.
  virtual void write_at(std::uint64_t offset, ByteView bytes) = 0;
  // Writes up to kMaximumWriteParts parts one after another.
  virtual void write_parts_at(std::uint64_t offset, std::span<const ByteView> parts) {
    for (const ByteView part : parts) {
      write_at(offset, part);
      offset += part.size();
    }
  }
  virtual void sync_data() = 0;
  virtual std::uint64_t get_size() = 0;
  virtual void set_size(std::uint64_t size_bytes) = 0;
  virtual void punch_hole(Range range) = 0;
  // A hint that `range` will be written. It may extend the file to range.end, and never throws.
  virtual void preallocate_range(Range /*range*/) {}
};

// kCreateExecutable is kCreateExclusive with the execute permissions that the umask allows.
enum class OpenMode { kRead, kReadWrite, kCreateIfMissing, kCreateExclusive, kCreateExecutable };
// kDirect bypasses the page cache. Offsets, sizes and addresses must be multiples of kDirectIoAlignment.
enum class CacheMode { kBuffered, kDirect };
enum class RenameMode { kReplace, kNoReplace };

struct FileStatus {
  bool is_directory = false;
  std::uint64_t size_bytes = 0;
  std::uint64_t link_count = 1;          // The number of hard links to a file.
  std::uint64_t modification_stamp = 0;  // Opaque. It changes when a file's content is written.
  bool is_special = false;               // A device, a FIFO or a socket.
  bool is_executable = false;            // By its owner.
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;
  virtual std::unique_ptr<File> open_file(const Path& path, OpenMode mode, CacheMode cache_mode) = 0;
  virtual std::optional<FileStatus> get_status(const Path& path) = 0;
  virtual std::vector<std::string> list_directory(const Path& path) = 0;  // Sorted names.
  virtual bool create_directory(const Path& path) = 0;  // One level. Returns false if it exists.
  virtual void sync_directory(const Path& path) = 0;
  // All are on one file system.
  virtual void sync_paths(std::span<const Path> files, std::span<const Path> directories);
  virtual void rename_path(const Path& from, const Path& to, RenameMode mode) = 0;  // Files or directories.
  // Returns false if the two paths are on different file systems.
  virtual bool create_hard_link(const Path& existing_path, const Path& new_path) = 0;
  virtual void remove_path(const Path& path) = 0;  // Recursive. A missing path is not an error.
  virtual std::uint64_t get_available_bytes(const Path& path) = 0;
  // A file name that is the same for all processes, but differs after a reboot, and for a copy of `path`.
  virtual std::string get_volatile_id(const Path& path) = 0;
};

}  // namespace obt
