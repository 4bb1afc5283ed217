// Accounting of disk space.
#pragma once

#include "base/core/error.h"
#include "base/core/file_system.h"
#include "base/core/units.h"

namespace obt {

inline constexpr std::uint64_t kJournalHeadroomBytes = 16 * kMebibyte;

// The free space, less a headroom in which the journal can always record the removal of payloads.
std::uint64_t measure_payload_space(FileSystem& file_system, const Path& directory);
// The part of capacity_bytes that a ground node promises to payloads. The rest is for their records, for the
// journal's growth, and for writes while evicted ranges are being freed.
std::uint64_t subtract_disk_margin(std::uint64_t capacity_bytes);
// Throws kStorageExhausted.
void require_payload_space(FileSystem& file_system, const Path& directory, std::uint64_t size_bytes);

}  // namespace obt
