#include "cli/watch/checkpoint_tree.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace obt {

FileTime read_birth_time(const Path& path) {
  struct statx status {};
  statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status);
  return FileTime::clock::from_sys(
      WallTime(status.stx_btime.tv_sec * 1s + Duration(status.stx_btime.tv_nsec)));
}

FileTime read_change_time(const Path& path) {
  struct stat status {};
  lstat(path.c_str(), &status);  // The push reports a file that cannot be read.
  return FileTime::clock::from_sys(WallTime(status.st_ctim.tv_sec * 1s + Duration(status.st_ctim.tv_nsec)));
}

// A directory is modified when an entry is added or removed. An addition also changes the entry itself.
CheckpointTree read_checkpoint_tree(const Path& directory) {
  CheckpointTree tree;
  FileTime directory_time = std::filesystem::last_write_time(directory);
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.is_directory()) {
      directory_time = std::max(directory_time, entry.last_write_time());
    } else if (entry.is_regular_file()) {
      tree.files.insert(entry.path().lexically_relative(directory));
      tree.write_time = std::max(tree.write_time, entry.last_write_time());
    }
    if (!entry.is_directory()) tree.change_time = std::max(tree.change_time, read_change_time(entry));
  }
  if (directory_time > tree.change_time) tree.removal_time = directory_time;
  return tree;
}

}  // namespace obt
