// Writes a download to standard output, whose reader cannot take back a damaged byte.
#pragma once

#include "format/content/bulk_file.h"

namespace obt {

// read_content passes all bytes to its sink, and then throws unless they are intact. Content that does not
// fit in memory is read twice, and each block is written only if it equals that of the first read.
void write_verified_output(const std::function<void(const ByteSink&)>& read_content);

}  // namespace obt
