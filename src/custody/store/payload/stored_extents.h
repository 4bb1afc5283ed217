// Locates payload bytes at rest in a data directory, for fault injection and inspection.
#pragma once

#include "base/core/file_system.h"
#include "format/manifest/fragment.h"

namespace obt {

// Payload byte range.begin + N is at file_offset + N of `path`.
struct StoredExtent {
  PayloadDescriptor descriptor;
  Range range;
  Path path;
  std::uint64_t file_offset = 0;
  bool is_hard_linked = false;  // The file is also in the archive or the inbox.
};

// Lists the committed ranges. It only reads, so the node may be running; it then throws kNotFound if a
// compaction deletes a log under it.
std::vector<StoredExtent> list_stored_extents(FileSystem& file_system, const Path& data_directory);

}  // namespace obt
