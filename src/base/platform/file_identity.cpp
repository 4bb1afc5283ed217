#include "base/platform/file_identity.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/platform/resolved_path.h"

namespace obt {
namespace {

struct statx read_inode_status(const Path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status) != 0)
    throw_errno("statx", path);
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  return status;
}

std::uint64_t pack_timestamp(statx_timestamp time) {
  return (static_cast<std::uint64_t>(time.tv_sec) << 32) ^ time.tv_nsec;
}

}  // namespace

std::uint64_t read_inode_identity(const Path& path) {
  const struct statx status = read_inode_status(path);
  return pack_timestamp(status.stx_btime) ^ status.stx_ino;
}

std::uint64_t read_change_stamp(const Path& path) {
  return pack_timestamp(read_inode_status(path).stx_ctime);
}

bool is_modified_before_birth(const Path& path) {
  const struct statx status = read_inode_status(path);
  return pack_timestamp(status.stx_mtime) < pack_timestamp(status.stx_btime);
}

}  // namespace obt
