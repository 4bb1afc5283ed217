#include "base/platform/posix_file_system.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "base/platform/blocking_call.h"
#include "base/platform/directory_entries.h"
#include "base/platform/failed_read.h"
#include "base/platform/resolved_path.h"

namespace obt {
namespace {

// Throws unless every ancestor of `path` could be opened.
ResolvedPath resolve_path(const PosixFileSystemOptions& options, const char* operation, const Path& path) {
  ResolvedPath resolved(path, options.untrusted_directories);
  if (resolved.get_error_number() != 0) throw_errno(operation, path, resolved.get_error_number());
  return resolved;
}

Error make_file_type_error(const Path& path) {
  return {ErrorCode::kNotFound, "{} is a symbolic link or a special file, which the node does not read there",
          path.string()};
}

bool is_private_path(const PosixFileSystemOptions& options, const Path& path) {
  return !options.private_directory.empty() && path != options.shared_directory &&
         options.private_directory / path.filename() == path;
}

FileDescriptor open_path(const PosixFileSystemOptions& options, const Path& path, int flags,
                         mode_t permissions) {
  const BlockingCall call(path);
  const ResolvedPath resolved = resolve_path(options, "open", path);
  if (resolved.is_untrusted()) flags |= O_NOFOLLOW | O_NONBLOCK;  // A FIFO would block the call.
  const int result = TEMP_FAILURE_RETRY(
      openat(resolved.get_directory(), resolved.get_name(), flags | O_CLOEXEC, permissions));
  if (result < 0 && resolved.is_untrusted() && (errno == ELOOP || errno == ENOTDIR || errno == ENXIO))
    throw make_file_type_error(path);
  if (result < 0) throw_errno("open", path);
  FileDescriptor descriptor(result, "open a file");
  if (!resolved.is_untrusted()) return descriptor;
  struct stat status {};
  if (fstat(result, &status) != 0) throw_errno("stat", path);
  if (!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) throw make_file_type_error(path);
  return descriptor;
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
  PosixFile(const PosixFileSystemOptions& options, Path path, int flags, mode_t permissions = 0)
      : path_(std::move(path)),
        sync_delay_(options.sync_delay),
        owned_descriptor_(open_path(options, path_, flags, permissions)) {}

  // A file system without direct I/O (tmpfs before Linux 6.6) returns EINVAL and stays buffered.
  void enable_direct_io() {
    if (fcntl(descriptor_, F_SETFL, O_DIRECT) != 0 && errno != EINVAL) throw_errno("set O_DIRECT on", path_);
  }

  void sync_file_system() {
    const BlockingCall call(path_);
    std::this_thread::sleep_for(sync_delay_);
    if (syncfs(descriptor_) != 0) throw_errno("sync the file system of", path_);
  }

  void sync_metadata() {
    const BlockingCall call(path_);
    std::this_thread::sleep_for(sync_delay_);
    if (fsync(descriptor_) != 0) throw_errno("sync", path_);
  }

  // syncfs() reports a failed writeback only to its first caller, which may be another process.
  void check_writeback() {
    const BlockingCall call(path_);
    if (sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WAIT_AFTER) != 0) throw_errno("sync", path_);
  }

  std::size_t read_at(std::uint64_t offset, MutableByteView bytes) override {
    const BlockingCall call(path_);
    std::size_t total = 0;
    while (total < bytes.size()) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(pread(descriptor_, bytes.data() + total, bytes.size() - total, offset + total));
      if (count < 0 && !is_device_errno(errno)) throw_errno("read", path_);
      if (count < 0) {
        const FailedFile file{path_, get_size(), std::bind_front(read_uncached_block, descriptor_)};
        return total + repeat_failed_read(file, offset + total, bytes.subspan(total));
      }
      total += count;
      // A direct read that stopped at the end of the file cannot be continued at its unaligned offset.
      if (count == 0 || (total < bytes.size() && offset + total == get_size())) break;
    }
    return total;
  }

  void write_at(std::uint64_t offset, ByteView bytes) override {
    const BlockingCall call(path_);
    while (!bytes.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(pwrite(descriptor_, bytes.data(), bytes.size(), offset));
      if (count < 0) throw_errno("write", path_);
      offset += count;
      bytes = bytes.subspan(count);
    }
  }

  void write_parts_at(std::uint64_t offset, std::span<const ByteView> parts) override {
    const BlockingCall call(path_);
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
    const BlockingCall call(path_);
    std::this_thread::sleep_for(sync_delay_);
    if (fdatasync(descriptor_) != 0) throw_errno("sync", path_);
  }

  std::uint64_t get_size() override {
    const BlockingCall call(path_);
    struct stat status {};
    if (fstat(descriptor_, &status) != 0) throw_errno("stat", path_);
    return status.st_size;
  }

  void set_size(std::uint64_t size_bytes) override {
    const BlockingCall call(path_);
    if (TEMP_FAILURE_RETRY(ftruncate(descriptor_, size_bytes)) != 0) throw_errno("resize", path_);
  }

  // ext4 runs a file's direct writes concurrently only if they allocate no blocks. The writes report any
  // error.
  void preallocate_range(Range range) override {
    const BlockingCall call(path_);
    fallocate(descriptor_, 0, range.begin, range.size());
  }

  void punch_hole(Range range) override {
    const BlockingCall call(path_);
    constexpr int kMode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    if (range.empty()) return;
    if (TEMP_FAILURE_RETRY(fallocate(descriptor_, kMode, range.begin, range.size())) != 0) {
      throw_errno("punch a hole in", path_);
    }
  }

 private:
  Path path_;
  Duration sync_delay_;
  FileDescriptor owned_descriptor_;
  int descriptor_ = owned_descriptor_.get();
};

}  // namespace

std::unique_ptr<File> PosixFileSystem::open_file(const Path& path, OpenMode mode, CacheMode cache_mode) {
  const mode_t permissions = mode == OpenMode::kCreateExecutable ? 0755 : 0644;
  const bool is_private = mode != OpenMode::kRead && is_private_path(options_, path);
  auto file = std::make_unique<PosixFile>(options_, path, get_open_flags(mode),
                                          is_private ? permissions & S_IRWXU : permissions);
  if (cache_mode == CacheMode::kDirect) file->enable_direct_io();
  return file;
}

std::optional<FileStatus> PosixFileSystem::get_status(const Path& path) {
  const BlockingCall call(path);
  const ResolvedPath resolved(path, options_.untrusted_directories);
  struct stat status {};
  int error_number = resolved.get_error_number();
  if (error_number == 0 && fstatat(resolved.get_directory(), resolved.get_name(), &status,
                                   resolved.is_untrusted() ? AT_SYMLINK_NOFOLLOW : 0) != 0)
    error_number = errno;
  if (error_number == ENOENT || error_number == ENOTDIR) return std::nullopt;
  if (error_number != 0) throw_errno("stat", path, error_number);
  return FileStatus{.is_directory = S_ISDIR(status.st_mode),
                    .size_bytes = static_cast<std::uint64_t>(status.st_size),
                    .link_count = status.st_nlink,
                    .modification_stamp = static_cast<std::uint64_t>(status.st_mtim.tv_sec) * 1'000'000'000 +
                                          status.st_mtim.tv_nsec,
                    .is_special = !S_ISDIR(status.st_mode) && !S_ISREG(status.st_mode),
                    .is_executable = (status.st_mode & S_IXUSR) != 0};
}

std::vector<std::string> PosixFileSystem::list_directory(const Path& path) {
  const BlockingCall call(path);
  const ResolvedPath resolved = resolve_path(options_, "list", path);
  std::vector<std::string> names;
  const int error_number = read_entry_names(resolved.get_directory(), resolved.get_name(),
                                            resolved.is_untrusted() ? O_NOFOLLOW : 0, names);
  if (error_number == ENOTDIR && resolved.is_untrusted()) throw_errno("list", path, ENOENT);
  if (error_number != 0) throw_errno("list", path, error_number);
  std::ranges::sort(names);
  return names;
}

// Other users may write to the new directory only if they may write to its parent.
bool PosixFileSystem::create_directory(const Path& path) {
  const BlockingCall call(path);
  const ResolvedPath resolved = resolve_path(options_, "create directory", path);
  const Path parent_name = resolved.is_untrusted() ? "." : std::filesystem::absolute(path).parent_path();
  struct stat parent {};
  fstatat(resolved.get_directory(), parent_name.c_str(), &parent, 0);  // mkdirat() reports any error.
  const mode_t permissions =
      is_private_path(options_, path) ? S_IRWXU : 0755 | (parent.st_mode & (S_IWGRP | S_IWOTH));
  if (mkdirat(resolved.get_directory(), resolved.get_name(), permissions) == 0) return true;
  if (errno == EEXIST) return false;
  throw_errno("create directory", path);
}

std::string PosixFileSystem::get_volatile_id(const Path& path) {
  std::array<std::uint8_t, 36> boot_id{};
  open_file("/proc/sys/kernel/random/boot_id", OpenMode::kRead, CacheMode::kBuffered)->read_at(0, boot_id);
  const ResolvedPath resolved = resolve_path(options_, "stat", path);
  struct statx status {};
  if (statx(resolved.get_directory(), resolved.get_name(), AT_SYMLINK_NOFOLLOW, STATX_INO | STATX_BTIME,
            &status) != 0)
    throw_errno("stat", path);
  return fmt::format("{}-{:x}-{:x}-{:x}", as_text(boot_id), status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

void PosixFileSystem::sync_directory(const Path& path) {
  PosixFile(options_, path, O_RDONLY | O_DIRECTORY).sync_metadata();
}

// One syncfs() also waits for unrelated writes, but saves a disk flush for each file.
void PosixFileSystem::sync_paths(std::span<const Path> files, std::span<const Path> directories) {
  constexpr std::size_t kMaximumSingleSyncCount = 64;
  if (files.size() + directories.size() <= kMaximumSingleSyncCount)
    return FileSystem::sync_paths(files, directories);
  PosixFile(options_, (files.empty() ? directories : files).front(), O_RDONLY).sync_file_system();
  for (const Path& path : files) PosixFile(options_, path, O_RDONLY).check_writeback();
}

void PosixFileSystem::rename_path(const Path& from, const Path& to, RenameMode mode) {
  const BlockingCall call(to);
  const std::string operation = fmt::format("rename {} to", from.string());
  const ResolvedPath source = resolve_path(options_, "rename", from);
  const ResolvedPath destination = resolve_path(options_, operation.c_str(), to);
  if (renameat2(source.get_directory(), source.get_name(), destination.get_directory(),
                destination.get_name(), mode == RenameMode::kNoReplace ? RENAME_NOREPLACE : 0) != 0)
    throw_errno(operation.c_str(), to);
}

bool PosixFileSystem::create_hard_link(const Path& existing_path, const Path& new_path) {
  const BlockingCall call(new_path);
  const std::string operation = fmt::format("link {} as", existing_path.string());
  const ResolvedPath source = resolve_path(options_, "link", existing_path);
  const ResolvedPath destination = resolve_path(options_, operation.c_str(), new_path);
  // linkat() duplicates a symbolic link, which would be followed at a trusted path.
  if (source.is_untrusted() && !destination.is_untrusted())
    throw Error(ErrorCode::kInvalidArgument, "cannot {} the trusted path {}", operation, new_path.string());
  if (linkat(source.get_directory(), source.get_name(), destination.get_directory(), destination.get_name(),
             /*flags=*/0) != 0) {
    if (errno == EXDEV) return false;
    throw_errno(operation.c_str(), new_path);
  }
  if (!source.is_untrusted() || !get_status(new_path).value_or(FileStatus()).is_special) return true;
  remove_path(new_path);
  throw make_file_type_error(existing_path);
}

void PosixFileSystem::remove_path(const Path& path) {
  const ResolvedPath resolved(path, options_.untrusted_directories);
  int error_number = resolved.get_error_number();
  if (error_number == 0) error_number = remove_entry_tree(resolved.get_directory(), resolved.get_name());
  if (error_number != 0 && error_number != ENOENT) throw_errno("remove", path, error_number);
}

std::uint64_t PosixFileSystem::get_available_bytes(const Path& path) {
  const BlockingCall call(path);
  struct statvfs status {};
  if (statvfs(path.c_str(), &status) != 0) throw_errno("measure the free space of", path);
  return status.f_bavail * status.f_frsize;
}

}  // namespace obt
