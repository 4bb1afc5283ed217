// Gives hard-linked files blocks of their own.
#pragma once

#include "base/core/file_system.h"

namespace obt {

// Atomically replaces each file at or below `path` that has other links with a copy, which it writes at
// temporary_path. Blocks and throws Error.
void unshare_files(FileSystem& file_system, const Path& path, const Path& temporary_path);

}  // namespace obt
