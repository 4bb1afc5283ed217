// Distinguishes a file or a directory from its copies. An image of the whole device has the same values.
// The functions block and throw Error.
#pragma once

#include "base/core/file_system.h"

namespace obt {

// From the inode's number and birth time, which no write, rename or `chown` changes.
std::uint64_t read_inode_identity(const Path& path);

// From the inode's change time, which a copy onto the same inode changes too.
std::uint64_t read_change_stamp(const Path& path);

// True after `rsync -a`, `cp -p` or `tar -x` has created the file. False without birth times.
bool is_modified_before_birth(const Path& path);

}  // namespace obt
