#include "platform/directory_access.h"

#include <fcntl.h>
#include <unistd.h>

#include "platform/posix_file_system.h"
#include "platform/resolved_path.h"

namespace obt {

void check_directory_access(FileSystem& file_system, const Path& path) {
  if (dynamic_cast<PosixFileSystem*>(&file_system) != nullptr &&
      faccessat(AT_FDCWD, path.c_str(), R_OK | W_OK | X_OK, AT_EACCESS) != 0)
    throw_errno("access", path);
}

}  // namespace obt
