#include "base/platform/directory_access.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/platform/posix_file_system.h"
#include "base/platform/resolved_path.h"

namespace obt {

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

}  // namespace obt
