// Writes the lab's text files.
#pragma once

#include "base/core/file_system.h"

namespace obt {

// Replaces `path` atomically, without a sync, and creates its directory.
void write_output_file(const Path& path, std::string_view text);

}  // namespace obt
