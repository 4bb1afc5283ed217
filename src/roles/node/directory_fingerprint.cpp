#include "roles/node/directory_fingerprint.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/platform/resolved_path.h"

namespace obt {

// A copy can have the same inode number, but not the same st_ctim.
std::uint64_t read_directory_fingerprint(const Path& data_directory) {
  const Path path = data_directory / "node_id";
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) throw_errno("stat", path);
  return (static_cast<std::uint64_t>(status.st_ctim.tv_sec) << 32) ^ status.st_ctim.tv_nsec;
}

std::uint64_t read_directory_identity(const Path& directory) {
  struct statx status {};
  if (statx(AT_FDCWD, directory.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0)
    throw_errno("statx", directory);
  if ((status.stx_mask & STATX_BTIME) == 0) return status.stx_ino;
  return (static_cast<std::uint64_t>(status.stx_btime.tv_sec) << 32) ^ status.stx_btime.tv_nsec ^
         status.stx_ino;
}

bool is_copied_file(const Path& path) {
  constexpr unsigned kMask = STATX_MTIME | STATX_BTIME;
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0, kMask, &status) != 0 || (status.stx_mask & kMask) != kMask)
    return false;
  return std::pair(status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec) <
         std::pair(status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

}  // namespace obt
