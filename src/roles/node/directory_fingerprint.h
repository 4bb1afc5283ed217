// Distinguishes a data directory from a copy of its files. An image of the whole device has the same value.
#pragma once

#include "base/core/file_system.h"

namespace obt {

// The directory must have been claimed. Blocks and throws Error.
std::uint64_t read_directory_fingerprint(const Path& data_directory);

// From the directory's inode and birth time, which neither `chown` nor a restore into it changes. Blocks and
// throws Error.
std::uint64_t read_directory_identity(const Path& directory);

// Whether the file's mtime precedes its birth time, as after `rsync -a` or `cp -p`. False if either is
// unknown.
bool is_copied_file(const Path& path);

}  // namespace obt
