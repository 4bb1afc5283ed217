// Tells from a file's own structure whether its writer has finished.
#pragma once

#include "api/json.h"
#include "base/core/file_system.h"
#include "programs/cli/source_version.h"

namespace obt {

enum class Completeness { kUnknown, kComplete, kTruncated };

// Knows safetensors, ZIP files, pickles, and both formats of torch.save.
Completeness check_file_completeness(const Path& path);
// Where no marker vouches for the file. It also knows array_formats.h.
Completeness check_state_file_completeness(const Path& path);
// For a file that is not kTruncated: a pickle that ends with STOP, or a NumPy array. Neither is proof.
bool has_plausible_end(const Path& path);
// Empty, or its first value has an open bracket; further values make it a log. Python writes NaN, which is
// not JSON, so nothing else is checked.
bool is_truncated_json(const Path& path);
WriterState query_writer_state(const Path& path);
bool has_unwritten_range(const Path& path);  // Its writer set its size first.
// The values of kWorldSizeKeys that a torch.save file records.
std::map<std::string, std::uint64_t> read_job_parameters(const Path& path);

std::string read_file_range(const Path& path, Range range);  // Short or empty if the file is.
nlohmann::json read_json_file(const Path& path);  // A discarded value if the file is missing or incomplete.

}  // namespace obt
