// A record of the deletion log.
#pragma once

#include "format/manifest/succession.h"

namespace obt {

// It is created before any of its files is removed.
struct DeletionRecord {
  std::vector<TransferId> ids;
  std::vector<std::string> keys;  // A file that was missing, or whose path another push has, has none.
  bool is_finished = false;
  // Only release 0.4.0 wrote the next two fields. is_restated marks a record without keys that replaced a
  // lost one. returned_ids ends those deletions of its files that have only such a record.
  bool is_restated = false;
  std::vector<TransferId> returned_ids;
  bool is_vanished =
      false;  // Written by `prune --vanished`. `keys` is empty, so no backup removes its copies.
  // Set instead of `ids` by a deletion of shards. It is unfinished while shard_deletions/ has that name.
  std::string retirement_name;
  // A policy has deleted replaced_files in favor of `successors`. A mirror or a backup removes each only once
  // it has a proven successor itself. Release 0.5.0 wrote none of these three fields.
  std::vector<CheckpointFile> replaced_files;
  std::vector<CheckpointFile> successors;
  std::vector<CheckpointFile> removed_members;  // The members of groups that a user has named.

  OBT_FIELDS(ids, keys, is_finished, is_restated, returned_ids, is_vanished, retirement_name, replaced_files,
             successors, removed_members)
  OBT_VERSION_1_FIELDS(ids, keys, is_finished)
};

}  // namespace obt
