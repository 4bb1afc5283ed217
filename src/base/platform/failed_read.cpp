#include "base/platform/failed_read.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <thread>

#include "base/core/block_io.h"
#include "base/core/units.h"
#include "base/platform/resolved_path.h"

namespace obt {
namespace {

// Independent errors of any probability produce this many alternations in at most 1 of 4,096 reads.
constexpr int kConfirmationCount = 6;
constexpr Duration kFileRecoveryTimeout = 2s;
constexpr Duration kUnreadableFileLifetime = 60s;
constexpr std::size_t kMaximumSearchedEntryCount = 128;  // In one tree.
// This many unreadable files in a tree without a readable one are an outage.
constexpr std::size_t kOutageFileCount = 3;

using ControlRead = std::function<bool()>;  // Returns whether the control block is readable.

struct ControlSearch {
  ControlRead read_control;  // Empty if no block was found.
  bool has_readable_block = false;
};

// Several blocks around a bad one often fail too. A block of zeros is no control, because it may be a hole,
// which is read without the disk.
ControlSearch find_control_block(const FailedFile& file, std::uint64_t failed_offset) {
  ControlSearch search;
  const Buffer block = Buffer::allocate_aligned(kDiskBlockBytes);
  for (const std::uint64_t candidate :
       {std::uint64_t{0}, failed_offset - kDiskBlockBytes, failed_offset + kDiskBlockBytes,
        file.size_bytes / 2, file.size_bytes - 1}) {
    if (candidate >= file.size_bytes || candidate / kDiskBlockBytes == failed_offset / kDiskBlockBytes)
      continue;
    const std::uint64_t offset = candidate - candidate % kDiskBlockBytes;
    const ssize_t count = file.read_block(offset, block.get_view());
    if (count <= 0) continue;
    search.has_readable_block = true;
    if (std::ranges::count(block.get_view().first(count), 0) == count) continue;
    search.read_control = [file, offset, block] { return file.read_block(offset, block.get_view()) > 0; };
    break;
  }
  return search;
}

std::optional<FailedFile> open_control_file(const Path& path, std::uint64_t size_bytes) {
  const int result = open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
  if (result < 0) return std::nullopt;
  return FailedFile{path, size_bytes,
                    [descriptor = std::make_shared<FileDescriptor>(result, "open a file")](
                        std::uint64_t offset, MutableByteView bytes) {
                      return read_uncached_block(descriptor->get(), offset, bytes);
                    }};
}

// Searches the tree of the directory of `path`, and then those of its ancestors on the same device.
ControlRead find_control_file(const Path& path) {
  namespace fs = std::filesystem;
  std::optional<dev_t> device;
  std::size_t failure_count = 0;
  for (Path child = fs::absolute(path); child.has_relative_path() && failure_count < kOutageFileCount;
       child = child.parent_path()) {
    struct stat status {};
    if (stat(child.parent_path().c_str(), &status) != 0 || status.st_dev != device.value_or(status.st_dev))
      return nullptr;
    device = status.st_dev;
    std::error_code error;
    fs::recursive_directory_iterator entry(child.parent_path(), fs::directory_options::skip_permission_denied,
                                           error);
    for (std::size_t count = 0; entry != fs::end(entry) && count < kMaximumSearchedEntryCount;
         ++count, entry.increment(error)) {
      if (entry->path() == child || lstat(entry->path().c_str(), &status) != 0 || status.st_dev != device) {
        entry.disable_recursion_pending();
        continue;
      }
      if (!S_ISREG(status.st_mode)) continue;
      const std::optional<FailedFile> file = open_control_file(entry->path(), status.st_size);
      if (!file) continue;
      const ControlSearch search = find_control_block(*file, /*failed_offset=*/INT64_MAX);
      if (search.read_control) return search.read_control;
      if (!search.has_readable_block && file->size_bytes > 0) ++failure_count;
    }
    if (error && error != std::errc::no_such_file_or_directory) return nullptr;
  }
  return nullptr;
}

// Only the first of many reads of an unreadable file waits for its recovery.
class UnreadableFileCache {
 public:
  bool contains_path(const Path& path) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(expiry_times_,
                  [](const auto& item) { return item.second < std::chrono::steady_clock::now(); });
    return expiry_times_.contains(path);
  }
  void add_path(const Path& path) {
    const std::scoped_lock lock(mutex_);
    expiry_times_[path] = std::chrono::steady_clock::now() + kUnreadableFileLifetime;
  }

 private:
  std::mutex mutex_;
  std::map<Path, MonotonicTime> expiry_times_;
};

std::size_t read_confirmed_block(const FailedFile& file, std::uint64_t offset, MutableByteView bytes) {
  static auto& unreadable_files = *new UnreadableFileCache;  // Detached threads may outlive static objects.
  ssize_t count = 0;
  int error_number = 0;
  const auto try_read = [&] {
    count = file.read_block(offset, bytes);
    error_number = errno;
    if (count < 0 && !is_device_errno(error_number)) throw_errno("read", file.path, error_number);
    return count >= 0;
  };
  if (try_read()) return count;

  ControlSearch search = find_control_block(file, offset);
  const bool has_own_control = search.read_control != nullptr;
  if (!has_own_control) search.read_control = find_control_file(file.path);
  const bool should_wait = !has_own_control && !unreadable_files.contains_path(file.path);
  for (int attempt = 0; attempt < kConfirmationCount; ++attempt) {
    if (!search.read_control || !search.read_control()) throw_errno("read", file.path, error_number);
    if (should_wait) std::this_thread::sleep_for(kFileRecoveryTimeout / kConfirmationCount);
    if (try_read()) return count;
  }
  if (!search.read_control()) throw_errno("read", file.path, error_number);
  if (!has_own_control) unreadable_files.add_path(file.path);
  throw UnreadableDataError(file.path, std::generic_category().message(error_number),
                            /*is_whole_file=*/!search.has_readable_block);
}

}  // namespace

// File systems with checksums return the other three.
bool is_device_errno(int error_number) {
  return error_number == EIO || error_number == EBADMSG || error_number == EUCLEAN || error_number == ENODATA;
}

std::size_t repeat_failed_read(const FailedFile& file, std::uint64_t offset, MutableByteView bytes) {
  std::size_t total = 0;
  while (total < bytes.size() && offset + total < file.size_bytes) {
    const std::size_t size =
        std::min(bytes.size() - total, kDiskBlockBytes - (offset + total) % kDiskBlockBytes);
    const std::size_t count = read_confirmed_block(file, offset + total, bytes.subspan(total, size));
    if (count == 0) break;
    total += count;
  }
  return total;
}

// POSIX_FADV_DONTNEED evicts no mapped or dirty page, and no part of a large folio, so it serves only file
// systems without direct I/O.
ssize_t read_uncached_block(int descriptor, std::uint64_t offset, MutableByteView bytes) {
  const std::string path = "/proc/self/fd/" + std::to_string(descriptor);
  if (const int result = open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC); result >= 0) {
    const std::size_t skipped_bytes = offset % kDiskBlockBytes;
    const Buffer block = Buffer::allocate_aligned(kDiskBlockBytes);
    const ssize_t count =
        TEMP_FAILURE_RETRY(pread(result, block.get_view().data(), kDiskBlockBytes, offset - skipped_bytes));
    const int error_number = errno;
    close(result);
    errno = error_number;
    if (count >= 0) {
      const std::size_t size =
          std::min(bytes.size(), std::max<std::size_t>(count, skipped_bytes) - skipped_bytes);
      std::copy_n(block.get_view().data() + skipped_bytes, size, bytes.data());
      return size;
    }
    if (error_number != EINVAL) return count;
  }
  posix_fadvise(descriptor, offset - offset % kDiskBlockBytes, kDiskBlockBytes, POSIX_FADV_DONTNEED);
  return TEMP_FAILURE_RETRY(pread(descriptor, bytes.data(), bytes.size(), offset));
}

}  // namespace obt
