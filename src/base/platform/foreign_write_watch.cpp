#include "base/platform/foreign_write_watch.h"

#include <fcntl.h>
#include <sys/fanotify.h>

#include <cstring>
#include <mutex>

#include "base/platform/posix_file_system.h"
#include "base/platform/source_file.h"

namespace obt {
namespace {

// A write through a memory mapping shows only in the second event.
constexpr std::uint64_t kWatchedEvents = FAN_MODIFY | FAN_CLOSE_WRITE;

// A user has few groups, and closing one is slow, so the process shares one. It is negative after an error.
int get_fanotify_group() {
  static const int group =
      fanotify_init(FAN_CLASS_NOTIF | FAN_REPORT_FID | FAN_NONBLOCK | FAN_CLOEXEC, O_RDONLY);
  return group;
}

}  // namespace

bool ForeignWriteWatch::is_shared_with_other_processes(const FileSystem& file_system) {
  return dynamic_cast<const PosixFileSystem*>(&file_system) != nullptr;
}

std::unique_ptr<ForeignWriteWatch> ForeignWriteWatch::open_watch(const Path& path) {
  if (get_fanotify_group() < 0) return nullptr;
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), "open " + path.string());
  if (!is_on_local_file_system(file.get()) ||
      fanotify_mark(get_fanotify_group(), FAN_MARK_ADD, kWatchedEvents | FAN_EVENT_ON_CHILD, file.get(),
                    nullptr) != 0)
    return nullptr;
  return std::make_unique<ForeignWriteWatch>(std::move(file));
}

ForeignWriteWatch::~ForeignWriteWatch() {
  fanotify_mark(get_fanotify_group(), FAN_MARK_REMOVE, kWatchedEvents | FAN_EVENT_ON_CHILD, file_.get(),
                nullptr);
}

// The kernel merges the events of one process and file. An overflow of the queue has no pid, and so counts.
std::uint64_t ForeignWriteWatch::count_foreign_writes() {
  static std::mutex mutex;
  static std::uint64_t write_count = 0;
  const std::scoped_lock lock(mutex);
  std::array<char, 4096> buffer{};
  for (ssize_t size = 0; (size = read(get_fanotify_group(), buffer.data(), buffer.size())) > 0;) {
    fanotify_event_metadata event{};
    for (ssize_t offset = 0; offset < size; offset += event.event_len) {
      std::memcpy(&event, buffer.data() + offset, sizeof(event));
      if (event.pid != getpid()) ++write_count;
    }
  }
  return write_count;
}

}  // namespace obt
