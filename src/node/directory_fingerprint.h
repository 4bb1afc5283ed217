// Distinguishes a data directory from a copy of its files. An image of the whole device has the same value.
#pragma once

#include "core/file_system.h"

namespace obt {

// The directory must have been claimed. Blocks and throws Error.
std::uint64_t read_directory_fingerprint(const Path& data_directory);

}  // namespace obt
