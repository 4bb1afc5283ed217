// Copies an archive to another store of either back end, for a backup, a restore or a move.
#pragma once

#include "archive/backup/store_copier.h"
#include "archive/object_store/guarded_store.h"
#include "archive/object_store/identity_record.h"

namespace obt {

enum class CopyMode {
  kIncremental,  // It continues from the destination's cursor, or else is a scrub.
  kScrub,        // It also reads everything that earlier copies have written, and repairs it.
};

// Gateways may use `source` meanwhile. Without errors in the result, `destination` has an intact copy of each
// file that existed throughout the call. An interrupted call has deleted nothing before its successors were
// copied. Throws kAlreadyExists if `destination` has anything that `source` did not have. It replaces the
// write checks of both stores.
ArchiveCopyResult copy_archive(GuardedStore& source, GuardedStore& destination,
                               const StoreMigration& migrate_destination, CopyMode mode,
                               const StoreCopyOptions& options = {});
// Throws unless `destination` is empty, or is a copy of the archive in `source`.
void check_copy_destination(ObjectStore& source, ObjectStore& destination);
// Throws kAlreadyExists if `destination` has a record that `source` never had. It writes nothing.
void check_copy_history(ObjectStore& source, ObjectStore& destination, const StoreCopyOptions& options);
// Call it after check_copy_destination(), which `destination` then passes whatever is written to it.
void reserve_copy_destination(ObjectStore& source, ObjectStore& destination);

// Two paths or endpoints can name one store. It writes a probe to `destination`, and only reads `source`.
bool is_same_store(ObjectStore& source, ObjectStore& destination);

}  // namespace obt
