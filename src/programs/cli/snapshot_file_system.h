// A view of a directory in which some files keep their content, although a job goes on writing them.
#pragma once

#include <map>

#include "base/platform/posix_file_system.h"

namespace obt {

// Paths are relative to the directory.
struct VolatileFiles {
  std::vector<Path>
      paths;  // They are read into memory in this order, as far as they fit kMaximumSnapshotBytes.
  // Of such a file that does not fit, only the size is kept.
  std::function<bool(const Path&)> is_appended;
  // Whether the view omits a file that is not among `paths`.
  std::function<bool(const Path&)> is_omitted;
};

inline constexpr std::uint64_t kMaximumSnapshotBytes = 256 * kMebibyte;

class SnapshotFileSystem final : public FileSystem {
 public:
  // Throws kInvalidArgument if a file is rewritten while it is read into memory.
  SnapshotFileSystem(Path root, const VolatileFiles& files);

  bool has_snapshot(const Path& path) const { return snapshots_.contains(path); }
  bool has_snapshot_without_content() const;

  std::unique_ptr<File> open_file(const Path& path, OpenMode mode, CacheMode cache_mode) override;
  std::optional<FileStatus> get_status(const Path& path) override;
  std::vector<std::string> list_directory(const Path& path) override;
  std::uint64_t get_available_bytes(const Path& /*path*/) override { return 0; }
  std::string get_volatile_id(const Path& path) override { return disk_.get_volatile_id(path); }

  bool create_directory(const Path& /*path*/) override { throw_read_only(); }
  void sync_directory(const Path& /*path*/) override { throw_read_only(); }
  void rename_path(const Path& /*from*/, const Path& /*to*/, RenameMode /*mode*/) override {
    throw_read_only();
  }
  bool create_hard_link(const Path& /*existing_path*/, const Path& /*new_path*/) override {
    throw_read_only();
  }
  void remove_path(const Path& /*path*/) override { throw_read_only(); }

 private:
  struct Snapshot {
    FileStatus status;
    std::optional<Bytes> content;
  };
  class SnapshotFile;

  [[noreturn]] static void throw_read_only();
  std::optional<Snapshot> read_snapshot(const Path& path);  // nullopt if the file has vanished.

  PosixFileSystem disk_;
  Path root_;
  std::function<bool(const Path&)> is_omitted_;
  std::map<Path, std::optional<Snapshot>> snapshots_;
};

}  // namespace obt
