// The files of one checkpoint, and what their times say about it.
#pragma once

#include <set>

#include "core/file_system.h"
#include "core/units.h"

namespace obt {

using FileTime = std::filesystem::file_time_type;

struct CheckpointTree {
  std::set<Path> files;                    // Relative to the checkpoint.
  FileTime write_time = FileTime::min();   // The latest write to a file.
  FileTime change_time = FileTime::min();  // The latest creation, rename or other change of a file.
  std::optional<FileTime> removal_time;    // Set if an entry was removed after change_time.
};

FileTime read_birth_time(const Path& path);  // 1970 if the file system records none.
FileTime read_change_time(const Path& path);
CheckpointTree read_checkpoint_tree(const Path& directory);  // Throws std::filesystem::filesystem_error.

}  // namespace obt
