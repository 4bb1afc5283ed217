// Tells from a file's own structure whether its writer has finished.
#pragma once

#include "api/json.h"
#include "core/file_system.h"

namespace obt {

enum class Completeness { kUnknown, kComplete, kTruncated };

bool has_tensor_extension(const Path& path);
// Knows safetensors, ZIP files, pickles, and both formats of torch.save.
Completeness check_file_completeness(const Path& path);
bool is_open_for_writing(const Path& path);  // By a process on this machine.
// The product of the world sizes that a torch.save file records, or 0 if it has none.
std::uint64_t read_world_size(const Path& path, const std::vector<std::string>& keys);

std::string read_file_range(const Path& path, Range range);  // Short or empty if the file is.
Json read_json_file(const Path& path);  // A discarded value if the file is missing or incomplete.

}  // namespace obt
