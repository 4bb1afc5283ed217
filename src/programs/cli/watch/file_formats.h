// Tells from a file's own structure whether its writer reached the end.
#pragma once

#include <map>

#include "base/core/file_system.h"

namespace obt {

enum class Completeness { kComplete, kTruncated, kUnknown };

// Knows torch.save, ZIP, safetensors, pickle, NumPy and HDF5.
Completeness check_file_format(const Path& path);
// The integers that a torch.save file has under the keys of kWorldSizeKeys.
std::map<std::string, std::uint64_t> read_world_sizes(const Path& path);
std::string read_file_text(const Path& path, std::uint64_t offset = 0, std::size_t maximum_bytes = SIZE_MAX);

}  // namespace obt
