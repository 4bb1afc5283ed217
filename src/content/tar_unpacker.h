// Unpacks a tar archive of regular files and directories.
#pragma once

#include <map>

#include "content/bulk_file.h"

namespace obt {

// A member whose content is in a file of its own. The archive needs only the missing ranges of it.
struct ExtractedMember {
  Path path;
  std::uint64_t size_bytes = 0;
  IntervalSet missing_ranges;
};

// Checks the headers and creates the tree at `destination`, with its small files. The returned jobs write and
// sync the others. They create no links, write nothing outside `destination`, and write no more content
// than the archive's size. Throws kInvalidArgument if the archive is malformed or asks for any of those.
//
// extracted_members, by the offset of their content, are moved into the tree, and get their new paths.
// Nothing syncs a complete one. If one is no plain file of the archive, kInvalidArgument is thrown and none
// is moved.
std::vector<BlockingJob> begin_unpacking(
    FileSystem& file_system, const Path& tar_path, const Path& destination,
    std::map<std::uint64_t, ExtractedMember>* extracted_members = nullptr);

}  // namespace obt
