#include "custody/store/disk_space.h"

namespace obt {

std::uint64_t measure_payload_space(FileSystem& file_system, const Path& directory) {
  return std::max(file_system.get_available_bytes(directory), kJournalHeadroomBytes) - kJournalHeadroomBytes;
}

std::uint64_t subtract_disk_margin(std::uint64_t capacity_bytes) {
  return capacity_bytes - std::min(capacity_bytes / 2, 64 * kMebibyte + capacity_bytes / 100);
}

void require_payload_space(FileSystem& file_system, const Path& directory, std::uint64_t size_bytes) {
  const std::uint64_t available_bytes = measure_payload_space(file_system, directory);
  if (size_bytes > available_bytes) {
    throw Error(ErrorCode::kStorageExhausted,
                "the disk of {} is full: size_bytes={} exceeds available_bytes={}", directory.string(),
                size_bytes, available_bytes);
  }
}

}  // namespace obt
