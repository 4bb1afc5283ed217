// The FileSystem of a real node, on Linux system calls.
#pragma once

#include "base/core/file_system.h"
#include "base/core/units.h"

namespace obt {

struct PosixFileSystemOptions {
  Duration sync_delay{};  // The lab adds it to each sync, to emulate a slow disk.
  // Other users may change what is below these. There a symbolic link is a special file, a path through one
  // does not exist, and no special file is opened or hard-linked.
  std::vector<Path> untrusted_directories;
  // Only the owner may access a new child of private_directory, except for shared_directory.
  Path private_directory;
  Path shared_directory;
};

class PosixFileSystem final : public FileSystem {
 public:
  PosixFileSystem() = default;
  explicit PosixFileSystem(PosixFileSystemOptions options) : options_(std::move(options)) {}

  std::unique_ptr<File> open_file(const Path& path, OpenMode mode, CacheMode cache_mode) override;
  std::optional<FileStatus> get_status(const Path& path) override;
  std::vector<std::string> list_directory(const Path& path) override;
  bool create_directory(const Path& path) override;
  void sync_directory(const Path& path) override;
  void sync_paths(std::span<const Path> files, std::span<const Path> directories) override;
  void rename_path(const Path& from, const Path& to, RenameMode mode) override;
  bool create_hard_link(const Path& existing_path, const Path& new_path) override;
  void remove_path(const Path& path) override;
  std::uint64_t get_available_bytes(const Path& path) override;
  std::string get_volatile_id(const Path& path) override;

 private:
  PosixFileSystemOptions options_;
};

}  // namespace obt
