// Reads a journal of format version 1, whose frames are `header header blobs entries entries`, without
// padding.
#pragma once

#include <map>

#include "custody/store/journal/journal_files.h"

namespace obt {

struct Version1Journal {
  std::map<std::pair<std::uint32_t, std::string>, JournalEntry>
      entries;                                   // The current ones, by table and key.
  std::vector<std::uint64_t> newer_log_numbers;  // Logs of a later version.
  bool has_lost_commits = false;
};

// Blocks. Returns nullopt unless the journal's first frame has version 1.
std::optional<Version1Journal> read_version_1_journal(FileSystem& file_system, const JournalFiles& files);

}  // namespace obt
