#include "base/platform/directory_access.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/platform/posix_file_system.h"
#include "base/platform/resolved_path.h"

namespace obt {
namespace {

// All fields are 0 if `path` has no inode.
struct stat read_inode(FileSystem& file_system, const Path& path) {
  struct stat status {};
  if (dynamic_cast<PosixFileSystem*>(&file_system) == nullptr || stat(path.c_str(), &status) == 0)
    return status;
  if (errno == ENOENT || errno == ENOTDIR) return {};
  throw_errno("stat", path);
}

}  // namespace

void check_directory_access(FileSystem& file_system, const Path& path) {
  if (dynamic_cast<PosixFileSystem*>(&file_system) != nullptr &&
      faccessat(AT_FDCWD, path.c_str(), R_OK | W_OK | X_OK, AT_EACCESS) != 0)
    throw_errno("access", path);
}

bool is_same_device(FileSystem& file_system, const Path& first_path, const Path& second_path) {
  struct stat first_status {};
  struct stat second_status {};
  return dynamic_cast<PosixFileSystem*>(&file_system) != nullptr &&
         stat(first_path.c_str(), &first_status) == 0 && stat(second_path.c_str(), &second_status) == 0 &&
         first_status.st_dev == second_status.st_dev;
}

std::uint64_t read_inode_stamp(FileSystem& file_system, const Path& path) {
  const struct stat status = read_inode(file_system, path);
  constexpr std::uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  const std::uint64_t change_time_ns =
      static_cast<std::uint64_t>(status.st_ctim.tv_sec) * 1'000'000'000 + status.st_ctim.tv_nsec;
  return (status.st_ino * kOddMultiplier + change_time_ns) * kOddMultiplier;
}

std::uint64_t read_inode_number(FileSystem& file_system, const Path& path) {
  return read_inode(file_system, path).st_ino;
}

}  // namespace obt
