#include "custody/store/disk_reserve.h"

#include <spdlog/spdlog.h>

#include "base/core/error.h"
#include "base/core/rounding.h"
#include "base/core/units.h"

namespace obt {
namespace {

constexpr std::uint64_t kFirstReleaseBytes = 16 * kKibibyte;
constexpr std::uint64_t kGrowthBytes = 256 * kKibibyte;
constexpr std::uint64_t kShrinkFactor = 4;  // The file shrinks only above this multiple of its target.

}  // namespace

void DiskReserve::resize_file(std::uint64_t target_bytes, std::uint64_t margin_bytes) {
  target_bytes = round_up_to_multiple(target_bytes, kGrowthBytes);
  // A running write may be about to use the free space.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || (size_bytes_ >= target_bytes && size_bytes_ <= kShrinkFactor * target_bytes)) return;
  try {
    const auto file = file_system_.open_file(path_, OpenMode::kCreateIfMissing, CacheMode::kBuffered);
    size_bytes_ = file->get_size();
    if (size_bytes_ > kShrinkFactor * target_bytes) file->set_size(size_bytes_ = target_bytes);
    const std::uint64_t free_bytes =
        subtract_saturating(file_system_.get_available_bytes(path_.parent_path()), margin_bytes);
    grow_file(*file, std::min(target_bytes, size_bytes_ + free_bytes));
  } catch (const Error& error) {
    spdlog::debug("{} has {} of target_bytes={}: {}", path_.string(), size_bytes_, target_bytes,
                  error.what());
  }
}

void DiskReserve::create_from_reserve(DiskReserve& source) {
  try {
    const std::optional<FileStatus> status = file_system_.get_status(source.path_);
    if (!status || file_system_.get_status(path_)) return;
    const auto file = file_system_.open_file(path_, OpenMode::kCreateExclusive, CacheMode::kBuffered);
    source.release_space(status->size_bytes / 2);
    grow_file(*file, status->size_bytes / 2);
  } catch (const Error& error) {
    spdlog::debug("{} has {} bytes of {}: {}", path_.string(), size_bytes_, source.path_.string(),
                  error.what());
  }
}

void DiskReserve::grow_file(File& file, std::uint64_t target_bytes) {
  while (size_bytes_ < target_bytes) {
    const Bytes filler(std::min(kGrowthBytes, target_bytes - size_bytes_), 0xff);
    file.write_at(size_bytes_, filler);
    size_bytes_ += filler.size();
  }
}

void DiskReserve::run_write(const std::function<void()>& write) {
  std::unique_lock lock(mutex_, std::defer_lock);
  for (std::uint64_t release_bytes = kFirstReleaseBytes;; release_bytes *= 2) {
    try {
      return write();
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kStorageExhausted) throw;
      if (!lock) lock.lock();
      if (!release_space(release_bytes)) throw;
    }
  }
}

// Returns false if the file is empty.
bool DiskReserve::release_space(std::uint64_t size_bytes) {
  size_bytes_ = file_system_.get_status(path_).value_or(FileStatus{}).size_bytes;
  if (size_bytes_ == 0) return false;
  size_bytes_ = subtract_saturating(size_bytes_, size_bytes);
  file_system_.open_file(path_, OpenMode::kReadWrite, CacheMode::kBuffered)->set_size(size_bytes_);
  return true;
}

}  // namespace obt
