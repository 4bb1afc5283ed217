// Tests the permissions and the device of a directory without changing it.
#pragma once

#include "base/core/file_system.h"

namespace obt {

// Throws Error unless this process may list `path` and create entries in it. Only a PosixFileSystem has
// permissions.
void check_directory_access(FileSystem& file_system, const Path& path);
// False unless both paths exist. Only a PosixFileSystem has devices.
bool is_same_device(FileSystem& file_system, const Path& first_path, const Path& second_path);

}  // namespace obt
