// Judges an `api_tokens` file of a release up to 0.4.0, which names no inode.
#pragma once

#include "base/core/file_system.h"

namespace obt {

// Applies the rule of 0.4.0, so that an upgrade keeps the tokens that were valid: the file is a backup if a
// copy has replaced it in the directory that wrote it.
bool is_legacy_token_file_valid(const Path& path, std::string_view content);

}  // namespace obt
