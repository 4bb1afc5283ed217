// Converts a custody store of format version 1 to the current version.
#pragma once

#include "base/core/file_system.h"

namespace obt {

// Blocks. Does nothing unless the store has version 1. Until its last step, an atomic rename, the version 1
// files are unchanged, so an interrupted migration starts again.
void migrate_journal(FileSystem& file_system, const Path& data_directory);

}  // namespace obt
