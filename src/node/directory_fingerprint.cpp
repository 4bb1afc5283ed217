#include "node/directory_fingerprint.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "platform/resolved_path.h"

namespace obt {

// A file system reuses inode numbers, but no copy keeps the birth time.
std::uint64_t read_directory_fingerprint(const Path& data_directory) {
  const Path path = data_directory / "node_id";
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) throw_errno("stat", path);
  return status.stx_ino ^ (static_cast<std::uint64_t>(status.stx_btime.tv_sec) << 32) ^
         status.stx_btime.tv_nsec;
}

}  // namespace obt
