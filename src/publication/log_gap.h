// Finds where a publication log continues after the store has lost some of its records.
#pragma once

#include "publication/publication_log.h"

namespace obt {

struct LogGap {
  std::uint64_t next_index = 0;
  std::optional<SnapshotRecord> snapshot;  // One after the gap, with which the gap hides nothing.
  std::map<std::string, std::uint64_t> highest_sequences;  // Otherwise: of each stream's files in the store.
};

// Batch end_index has no commit. may_be_lost_whole: an empty log is a gap if the node has files. Blocks and
// throws Error.
std::optional<LogGap> find_log_gap(ObjectStore& store, const PublicationLog& log,
                                   const std::string& node_name, std::uint64_t end_index,
                                   bool may_be_lost_whole);

}  // namespace obt
