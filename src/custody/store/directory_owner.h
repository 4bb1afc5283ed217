// The file that says which node a data directory belongs to.
#pragma once

#include "base/core/file_system.h"
#include "base/core/units.h"

namespace obt {

// Blocks. Throws if another node has used the directory, whose custody would be served under the wrong id.
void reserve_data_directory(FileSystem& file_system, const Path& directory, NodeId id, std::string_view name);

// Blocks. The default data_directory is data/NAME, so it changes with a rename. Throws if `directory` has
// that form and does not exist, while another directory beside it belongs to `id`.
void check_data_directory_renamed(FileSystem& file_system, const Path& directory, NodeId id,
                                  std::string_view name);

}  // namespace obt
