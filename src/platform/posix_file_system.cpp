#include "platform/posix_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "core/error.h"

namespace obt {
namespace {

ErrorCode classify_errno(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case EEXIST:
    case ENOTEMPTY:
      return ErrorCode::kAlreadyExists;
    case ENOSPC:
    case EDQUOT:
      return ErrorCode::kStorageExhausted;
    default:
      return ErrorCode::kIo;
  }
}

[[noreturn]] void throw_errno(const char* operation, const Path& path, int error_number = errno) {
  throw Error(classify_errno(error_number), "cannot {} {}: {}", operation, path.string(),
              std::generic_category().message(error_number));
}

int get_open_flags(OpenMode mode) {
  switch (mode) {
    case OpenMode::kRead:
      return O_RDONLY;
    case OpenMode::kReadWrite:
      return O_RDWR;
    case OpenMode::kCreateIfMissing:
      return O_RDWR | O_CREAT;
    case OpenMode::kCreateExclusive:
    case OpenMode::kCreateExecutable:
      break;
  }
  return O_RDWR | O_CREAT | O_EXCL;
}

class PosixFile final : public File {
 public:
  PosixFile(Path path, Duration sync_delay, int flags, mode_t permissions = 0)
      : path_(std::move(path)),
        sync_delay_(sync_delay),
        descriptor_(TEMP_FAILURE_RETRY(open(path_.c_str(), flags | O_CLOEXEC, permissions))) {
    if (descriptor_ < 0) throw_errno("open", path_);
  }
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { close(descriptor_); }

  // A file system without direct I/O (tmpfs before Linux 6.6) returns EINVAL and stays buffered.
  void enable_direct_io() {
    if (fcntl(descriptor_, F_SETFL, O_DIRECT) != 0 && errno != EINVAL) throw_errno("set O_DIRECT on", path_);
  }

  void sync_file_system() {
    std::this_thread::sleep_for(sync_delay_);
    if (syncfs(descriptor_) != 0) throw_errno("sync the file system of", path_);
  }

  void sync_metadata() {
    std::this_thread::sleep_for(sync_delay_);
    if (fsync(descriptor_) != 0) throw_errno("sync", path_);
  }

  // syncfs() reports a failed writeback only to its first caller, which may be another process.
  void check_writeback() {
    if (sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WAIT_AFTER) != 0) throw_errno("sync", path_);
  }

  std::size_t read_at(std::uint64_t offset, MutableByteView bytes) override {
    std::size_t total = 0;
    while (total < bytes.size()) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(pread(descriptor_, bytes.data() + total, bytes.size() - total, offset + total));
      if (count < 0) throw_errno("read", path_);
      total += count;
      // A direct read that stopped at the end of the file cannot be continued at its unaligned offset.
      if (count == 0 || (total < bytes.size() && offset + total == get_size())) break;
    }
    return total;
  }

  void write_at(std::uint64_t offset, ByteView bytes) override {
    while (!bytes.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(pwrite(descriptor_, bytes.data(), bytes.size(), offset));
      if (count < 0) throw_errno("write", path_);
      offset += count;
      bytes = bytes.subspan(count);
    }
  }

  void write_parts_at(std::uint64_t offset, std::span<const ByteView> parts) override {
    std::vector<iovec> vectors;
    vectors.reserve(parts.size());
    ssize_t total = 0;
    for (const ByteView part : parts) {
      vectors.push_back({const_cast<std::uint8_t*>(part.data()), part.size()});
      total += part.size();
    }
    // Single writes finish a short write, or report its cause.
    if (pwritev(descriptor_, vectors.data(), vectors.size(), offset) != total)
      File::write_parts_at(offset, parts);
  }

  void sync_data() override {
    std::this_thread::sleep_for(sync_delay_);
    if (fdatasync(descriptor_) != 0) throw_errno("sync", path_);
  }

  std::uint64_t get_size() override {
    struct stat status {};
    if (fstat(descriptor_, &status) != 0) throw_errno("stat", path_);
    return status.st_size;
  }

  void set_size(std::uint64_t size_bytes) override {
    if (TEMP_FAILURE_RETRY(ftruncate(descriptor_, size_bytes)) != 0) throw_errno("resize", path_);
  }

  // ext4 runs a file's direct writes concurrently only if they allocate no blocks. The writes report any
  // error.
  void preallocate_range(Range range) override { fallocate(descriptor_, 0, range.begin, range.size()); }

  void punch_hole(Range range) override {
    constexpr int kMode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    if (range.empty()) return;
    if (TEMP_FAILURE_RETRY(fallocate(descriptor_, kMode, range.begin, range.size())) != 0) {
      throw_errno("punch a hole in", path_);
    }
  }

 private:
  Path path_;
  Duration sync_delay_;
  int descriptor_;
};

}  // namespace

std::unique_ptr<File> PosixFileSystem::open_file(const Path& path, OpenMode mode, CacheMode cache_mode) {
  auto file = std::make_unique<PosixFile>(path, sync_delay_, get_open_flags(mode),
                                          mode == OpenMode::kCreateExecutable ? 0755 : 0644);
  if (cache_mode == CacheMode::kDirect) file->enable_direct_io();
  return file;
}

std::optional<FileStatus> PosixFileSystem::get_status(const Path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) {
    if (errno == ENOENT || errno == ENOTDIR) return std::nullopt;
    throw_errno("stat", path);
  }
  return FileStatus{.is_directory = S_ISDIR(status.st_mode),
                    .size_bytes = static_cast<std::uint64_t>(status.st_size),
                    .link_count = status.st_nlink,
                    .modification_stamp = static_cast<std::uint64_t>(status.st_mtim.tv_sec) * 1'000'000'000 +
                                          status.st_mtim.tv_nsec,
                    .is_special = !S_ISDIR(status.st_mode) && !S_ISREG(status.st_mode),
                    .is_executable = (status.st_mode & S_IXUSR) != 0};
}

std::vector<std::string> PosixFileSystem::list_directory(const Path& path) {
  std::vector<std::string> names;
  try {
    for (const auto& entry : std::filesystem::directory_iterator(path)) {
      names.push_back(entry.path().filename());
    }
  } catch (const std::filesystem::filesystem_error& error) {
    throw_errno("list", path, error.code().value());
  }
  std::ranges::sort(names);
  return names;
}

// Other users may write to the new directory only if they may write to its parent.
bool PosixFileSystem::create_directory(const Path& path) {
  struct stat parent {};
  stat(std::filesystem::absolute(path).parent_path().c_str(), &parent);  // mkdir() reports any error.
  if (mkdir(path.c_str(), 0755 | (parent.st_mode & (S_IWGRP | S_IWOTH))) == 0) return true;
  if (errno == EEXIST) return false;
  throw_errno("create directory", path);
}

void PosixFileSystem::sync_directory(const Path& path) {
  PosixFile(path, sync_delay_, O_RDONLY | O_DIRECTORY).sync_metadata();
}

// One syncfs() also waits for unrelated writes, but saves a disk flush for each file.
void PosixFileSystem::sync_paths(std::span<const Path> files, std::span<const Path> directories) {
  constexpr std::size_t kMaximumSingleSyncCount = 64;
  if (files.size() <= kMaximumSingleSyncCount) return FileSystem::sync_paths(files, directories);
  PosixFile(files.front(), sync_delay_, O_RDONLY).sync_file_system();
  for (const Path& path : files) PosixFile(path, sync_delay_, O_RDONLY).check_writeback();
}

void PosixFileSystem::rename_path(const Path& from, const Path& to, RenameMode mode) {
  const unsigned flags = mode == RenameMode::kNoReplace ? RENAME_NOREPLACE : 0;
  if (renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), flags) == 0) return;
  const int error_number = errno;
  throw_errno(fmt::format("rename {} to", from.string()).c_str(), to, error_number);
}

bool PosixFileSystem::create_hard_link(const Path& existing_path, const Path& new_path) {
  if (link(existing_path.c_str(), new_path.c_str()) == 0) return true;
  const int error_number = errno;
  if (error_number == EXDEV) return false;
  throw_errno(fmt::format("link {} as", existing_path.string()).c_str(), new_path, error_number);
}

void PosixFileSystem::remove_path(const Path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) throw_errno("remove", path, error.value());
}

std::uint64_t PosixFileSystem::get_available_bytes(const Path& path) {
  struct statvfs status {};
  if (statvfs(path.c_str(), &status) != 0) throw_errno("measure the free space of", path);
  return status.f_bavail * status.f_frsize;
}

}  // namespace obt
