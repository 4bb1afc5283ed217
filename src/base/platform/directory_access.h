// Tests the permissions, the device and the inode of a path without changing it.
#pragma once

#include "base/core/file_system.h"

namespace obt {

// Throws Error unless this process may list `path` and create entries in it. Only a PosixFileSystem has
// permissions.
void check_directory_access(FileSystem& file_system, const Path& path);
// False unless both paths exist. Only a PosixFileSystem has devices.
bool is_same_device(FileSystem& file_system, const Path& first_path, const Path& second_path);
// A hash of the inode number and the change time, which no program can set. It changes when the file is
// written, replaced, renamed, linked or unlinked, but not when its directory is renamed. It is 0 if `path`
// does not exist. Only a PosixFileSystem has inodes.
std::uint64_t read_inode_stamp(FileSystem& file_system, const Path& path);
std::uint64_t read_inode_number(FileSystem& file_system, const Path& path);  // 0 in the same cases.

}  // namespace obt
