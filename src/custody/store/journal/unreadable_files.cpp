#include "custody/store/journal/unreadable_files.h"

#include "base/core/file_operations.h"

namespace obt {
namespace {

// The records are empty files, so a full disk takes them. Returns their number.
std::size_t record_read_failure(FileSystem& file_system, const JournalFiles& files, WallTime time) {
  file_system.open_file(files.get_read_failure_path(time.time_since_epoch() / 1min),
                        OpenMode::kCreateIfMissing, CacheMode::kBuffered);
  file_system.sync_directory(files.get_directory());
  return files.list_files().read_failure_paths.size();
}

}  // namespace

bool replay_or_quarantine(FileSystem& file_system, const JournalFiles& files, DiskReserve& reserve,
                          WallTime time, const std::function<void()>& replay) {
  for (bool has_lost_file = false;; has_lost_file = true) {
    try {
      replay();
      for (const Path& path : files.list_files().read_failure_paths) file_system.remove_path(path);
      return has_lost_file;
    } catch (const UnreadableFileError& error) {
      const std::size_t minute_count = record_read_failure(file_system, files, time);
      if (minute_count < kUnreadableMinuteCount) {
        throw Error(
            ErrorCode::kIo,
            "{}; no block of that file is readable. It is quarantined, and its commits are lost, once "
            "attempts have failed in {} distinct minutes ({} so far)",
            error.what(), kUnreadableMinuteCount, minute_count);
      }
      // The records must never return, because later commits reuse their file numbers. The empty file keeps
      // its own number in use, and a snapshot's keeps older logs from being replayed.
      reserve.run_write([&] { files.quarantine_files(files.list_files()); });
      replace_file_durably(file_system, error.path, {});
    }
  }
}

}  // namespace obt
