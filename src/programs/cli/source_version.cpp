#include "programs/cli/source_version.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/inotify.h>

#include <algorithm>
#include <csignal>

#include "base/core/error.h"
#include "base/core/units.h"

namespace obt {
namespace {

// While the second read lasts, one byte of the tail is delivered in each interval, so that neither end of
// the connection times out. The tail suffices for 18 hours.
constexpr std::uint64_t kTailBytes = 64 * kKibibyte;
constexpr Duration kTailByteInterval = 1s;

struct stat read_source_status(int descriptor) {
  struct stat status {};
  check_system_call(fstat(descriptor, &status), "examine a source file");
  return status;
}

bool are_times_equal(const timespec& left, const timespec& right) {
  return left.tv_sec == right.tv_sec && left.tv_nsec == right.tv_nsec;
}

// Closing an inotify instance takes 8 ms, so `put --each` must not do that for each file.
thread_local std::optional<FileDescriptor> idle_inotify;

class RereadingSource {
 public:
  RereadingSource(ByteSource source, ByteSource second_source, std::uint64_t size_bytes, std::string name)
      : source_(std::move(source)),
        second_source_(std::move(second_source)),
        name_(std::move(name)),
        tail_(std::min(size_bytes, kTailBytes)),
        head_bytes_(size_bytes - tail_.size()) {}

  std::size_t read_bytes(MutableByteView buffer) {
    if (buffer.empty()) return 0;
    if (head_bytes_ > 0) {
      const std::size_t size = read_first(buffer.first(std::min<std::uint64_t>(buffer.size(), head_bytes_)));
      head_bytes_ -= size;
      return size;
    }
    while (tail_end_ < tail_.size()) tail_end_ += read_first(MutableByteView(tail_).subspan(tail_end_));
    const MonotonicTime deadline = std::chrono::steady_clock::now() + kTailByteInterval;
    while (!is_verified_ && (std::chrono::steady_clock::now() < deadline || tail_begin_ + 1 == tail_end_))
      read_second(buffer);
    const std::size_t size = is_verified_ ? std::min(buffer.size(), tail_end_ - tail_begin_) : 1;
    std::copy_n(tail_.data() + tail_begin_, size, buffer.data());
    tail_begin_ += size;
    return size;
  }

 private:
  std::size_t read_first(MutableByteView buffer) {
    const std::size_t size = source_(buffer);
    if (size == 0) throw_source_changed(name_);
    crc_ = compute_crc64(buffer.first(size), crc_);
    return size;
  }

  void read_second(MutableByteView buffer) {
    const std::size_t size = second_source_(buffer);
    second_crc_ = compute_crc64(buffer.first(size), second_crc_);
    if (size > 0) return;
    if (second_crc_ != crc_) throw_source_changed(name_);
    is_verified_ = true;
  }

  ByteSource source_;
  ByteSource second_source_;
  std::string name_;
  Bytes tail_;
  std::uint64_t head_bytes_;  // Not yet delivered.
  std::size_t tail_begin_ = 0;
  std::size_t tail_end_ = 0;
  std::uint64_t crc_ = 0;
  std::uint64_t second_crc_ = 0;
  bool is_verified_ = false;
};

}  // namespace

// The kernel refuses a read lease on a file that is open for writing. NFS and SMB also refuse it whenever
// the server has delegated nothing.
WriterState query_writer_state(int descriptor) {
  fcntl(descriptor, F_SETSIG, SIGURG);  // A writer that breaks the lease must not end this process.
  if (fcntl(descriptor, F_SETLEASE, F_RDLCK) == 0) {
    fcntl(descriptor, F_SETLEASE, F_UNLCK);
    return WriterState::kNone;
  }
  if (errno == EACCES) return WriterState::kNotAllowed;
  if (errno != EAGAIN) return WriterState::kUnsupported;
  const std::uint32_t type = read_file_system_type(descriptor);
  return type == NFS_SUPER_MAGIC || type == CIFS_SUPER_MAGIC || type == SMB2_SUPER_MAGIC
             ? WriterState::kUnsupported
             : WriterState::kOpen;
}

// On tmpfs a new mapping can write without a change of time, overlayfs hides mappings from leases, and a
// network file system has writers on other machines.
bool are_writes_timestamped(int descriptor) {
  const std::uint32_t type = read_file_system_type(descriptor);
  return (type == EXT4_SUPER_MAGIC || type == XFS_SUPER_MAGIC || type == BTRFS_SUPER_MAGIC) &&
         query_writer_state(descriptor) == WriterState::kNone;
}

FileVersion WriteDetector::watch_file(int descriptor) {
  FileVersion version;
  if (is_on_local_file_system(descriptor)) {
    if (!inotify_ && idle_inotify) {
      inotify_.emplace(*std::move(idle_inotify));
      idle_inotify.reset();
    }
    if (const int result = inotify_ ? -1 : inotify_init1(IN_NONBLOCK | IN_CLOEXEC); result >= 0)
      inotify_.emplace(result, "start inotify");
    if (inotify_) {
      version.watch_descriptor = inotify_add_watch(
          inotify_->get(), fmt::format("/proc/self/fd/{}", descriptor).c_str(), IN_MODIFY | IN_CLOSE_WRITE);
    }
    if (version.is_watched()) event_masks_.try_emplace(version.watch_descriptor);
  }
  version.status = read_source_status(descriptor);
  return version;
}

bool WriteDetector::has_changed(const FileVersion& version, int descriptor) {
  const struct stat status = read_source_status(descriptor);
  if (status.st_ino != version.status.st_ino || status.st_size != version.status.st_size ||
      !are_times_equal(status.st_mtim, version.status.st_mtim) || (read_event_mask(version) & IN_MODIFY) != 0)
    return true;
  // A store to a mapping causes no IN_MODIFY.
  return !are_times_equal(status.st_ctim, version.status.st_ctim) &&
         (!version.is_watched() || status.st_nlink == 0 || has_had_writer(version, descriptor));
}

// The kernel queues IN_CLOSE_WRITE before it grants a lease again, so this order misses no writer.
bool WriteDetector::has_had_writer(const FileVersion& version, int descriptor) {
  return query_writer_state(descriptor) == WriterState::kOpen || read_event_mask(version) != 0;
}

void WriteDetector::remove_watches() {
  if (!inotify_) return;
  for (const auto& [watch_descriptor, mask] : event_masks_)
    inotify_rm_watch(inotify_->get(), watch_descriptor);
  for (inotify_event event{}; read(inotify_->get(), &event, sizeof event) > 0;) continue;
  idle_inotify.emplace(*std::move(inotify_));
  inotify_.reset();
}

std::uint32_t WriteDetector::read_event_mask(const FileVersion& version) {
  constexpr int kOverflowWatchDescriptor = -1;  // Of IN_Q_OVERFLOW, which stands for any event.
  if (!version.is_watched() || !inotify_) return 0;
  // An event of a watched file has no name.
  for (inotify_event event{}; read(inotify_->get(), &event, sizeof event) > 0;)
    event_masks_[event.wd] |= event.mask;
  return event_masks_.contains(kOverflowWatchDescriptor) ? IN_MODIFY : event_masks_[version.watch_descriptor];
}

FileDescriptor open_source_file(const Path& path) {
  return {open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC), "open " + path.string()};
}

std::uint64_t compute_source_crc64(const ByteSource& source) {
  Bytes chunk(256 * kKibibyte);
  std::uint64_t crc = 0;
  while (const std::size_t size = source(chunk)) crc = compute_crc64({chunk.data(), size}, crc);
  return crc;
}

ByteSource create_rereading_source(ByteSource source, ByteSource second_source, std::uint64_t size_bytes,
                                   std::string name) {
  return std::bind_front(&RereadingSource::read_bytes,
                         std::make_shared<RereadingSource>(std::move(source), std::move(second_source),
                                                           size_bytes, std::move(name)));
}

void throw_source_changed(const std::string& name) {
  throw Error(ErrorCode::kInvalidArgument,
              "{} changed while it was read, so it is refused; nothing was stored", name);
}

}  // namespace obt
