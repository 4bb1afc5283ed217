// A record of the deletion log.
#pragma once

#include "format/manifest/transfer_id.h"

namespace obt {

// It is created before any of its files is removed.
struct DeletionRecord {
  std::vector<TransferId> ids;
  std::vector<std::string> keys;  // A file that was missing, or whose path another push has, has none.
  bool is_finished = false;
  bool is_restated = false;  // It replaces lost records. It has no keys, although no file was missing.
  // Files that are back at their paths. It revokes those of their deletions that are only restated.
  std::vector<TransferId> returned_ids;

  OBT_FIELDS(ids, keys, is_finished, is_restated, returned_ids)
  OBT_VERSION_1_FIELDS(ids, keys, is_finished)
};

}  // namespace obt
