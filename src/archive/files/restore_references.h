// The records by which a pull of a visible push, a restore, keeps every gateway from deleting that file.
//
// A restore creates its reference, appends an empty record to the deletion log, and then checks that the file
// exists. A deletion reads the end of that log, lists the references, and then appends at that end. So
// whichever appends second sees the other. A deletion that loses its index to other deletions need not list
// them again.
#pragma once

#include "archive/object_store/object_store.h"
#include "archive/status/catalog.h"

namespace obt {

struct RestoreReference {
  TransferId pull_id;
  Sha256Digest sha256{};  // Of the file.
  // The index of the record that is to hold the pull's ticket, in the log log_key. nullopt if the log has it.
  std::optional<std::uint64_t> ticket_index;
  std::string log_key;
  std::optional<Sha256Digest>
      base_sha256;       // Keeps the restore's delta, but not the visible file of its base.
  std::string file_key;  // Empty up to release 0.5.0.

  OBT_FIELDS(pull_id, sha256, ticket_index, log_key, base_sha256, file_key)
};

// No gateway serves a pull whose abandonment is recorded, although it is pending until its node's next
// contact.
inline bool reads_its_source(const TransferStatus& pull) {
  return !is_final(pull.state) && pull.reason.code != ReasonCode::kAbandonmentRequested;
}

// All block and throw Error.
void create_restore_reference(ObjectStore& store, const RestoreReference& reference);
std::vector<RestoreReference> list_restore_references(ObjectStore& store);
// Removes the references of pulls that are final or can no longer be logged, and returns the others.
std::vector<RestoreReference> collect_restore_references(ObjectStore& store, const Catalog& catalog);

}  // namespace obt
