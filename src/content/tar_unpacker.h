// Unpacks a tar archive of regular files and directories.
#pragma once

#include "content/bulk_file.h"

namespace obt {

// Checks the headers and creates the tree at `destination`, with its small files. The returned jobs write and
// sync the others. They create no links, write nothing outside `destination`, and write no more content
// than the archive's size. Throws kInvalidArgument if the archive is malformed or asks for any of those.
std::vector<BlockingJob> begin_unpacking(FileSystem& file_system, const Path& tar_path,
                                         const Path& destination);

}  // namespace obt
