// Tells from a file's own structure whether its writer has finished.
#pragma once

#include "api/json.h"
#include "core/file_system.h"

namespace obt {

enum class Completeness { kUnknown, kComplete, kTruncated };

// Knows safetensors, and the ZIP files that torch.save writes.
Completeness check_file_completeness(const Path& path);

std::string read_file_range(const Path& path, Range range);  // Short or empty if the file is.
Json read_json_file(const Path& path);  // A discarded value if the file is missing or incomplete.

}  // namespace obt
