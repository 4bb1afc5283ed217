// Copies an archive to another store of either back end, for a backup, a restore or a move.
#pragma once

#include "object_store/object_store.h"

namespace obt {

struct ArchiveCopyResult {
  std::uint64_t copied_count = 0;  // Files and shard data.
  std::uint64_t copied_bytes = 0;
  std::uint64_t removed_count = 0;  // Files whose deletion the source has recorded.
  std::vector<std::string>
      errors;  // Damaged or vanished data. The destination keeps its copy, if it has one.
};

// Gateways may use `source` meanwhile. A repeated call copies only what is new, and an interrupted one leaves
// no record without its files. Throws kAlreadyExists if `destination` has anything that `source` did not
// have.
ArchiveCopyResult copy_archive(ObjectStore& source, ObjectStore& destination);

}  // namespace obt
