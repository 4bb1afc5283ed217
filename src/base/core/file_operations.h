// Compound operations on any FileSystem. They block and throw Error, as its methods do.
#pragma once

#include "base/core/file_system.h"

namespace obt {

// Creates `path` and its missing ancestors. On return `path` is durable, also if an interrupted or
// concurrent call created it.
void create_directories_durably(FileSystem& file_system, const Path& path);

Bytes read_whole_file(FileSystem& file_system, const Path& path);

// After a power loss `path` has its old content or `bytes`. Writes PATH.tmp first, so calls for one path must
// not overlap.
void replace_file_durably(FileSystem& file_system, const Path& path, ByteView bytes);

}  // namespace obt
