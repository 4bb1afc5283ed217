// Decides when a journal file without a readable block counts as lost.
#pragma once

#include "base/core/event_loop.h"
#include "custody/store/journal/journal_files.h"

namespace obt {

// A file is given up once reads have failed in this many distinct minutes. A clock step adds at most one.
inline constexpr std::size_t kUnreadableMinuteCount = 10;

// Blocks. Runs `replay`, which may throw UnreadableFileError. The fault may be temporary, so this throws kIo
// until kUnreadableMinuteCount is reached, by any number of processes. Then it moves the file's content to
// the quarantine, and repeats `replay`. Returns whether it did.
bool replay_or_quarantine(FileSystem& file_system, const JournalFiles& files, DiskReserve& reserve,
                          WallTime time, const std::function<void()>& replay);

}  // namespace obt
