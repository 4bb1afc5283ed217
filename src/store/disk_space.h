// Accounting of disk space.
#pragma once

#include "core/error.h"
#include "core/file_system.h"
#include "core/units.h"

namespace obt {

inline constexpr std::uint64_t kJournalHeadroomBytes = 16 * kMebibyte;

// The free space, less a headroom in which the journal can always record the removal of payloads.
std::uint64_t measure_payload_space(FileSystem& file_system, const Path& directory);
// Throws kStorageExhausted.
void require_payload_space(FileSystem& file_system, const Path& directory, std::uint64_t size_bytes);

}  // namespace obt
