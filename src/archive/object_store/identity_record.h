// The record that says which archive a store holds.
#pragma once

#include "archive/object_store/record_format.h"

namespace obt {

inline constexpr const char* kIdentityKey = "identity/archive";
// The name of its child is a second copy of the id, in case the identity record is lost or unreadable.
inline constexpr const char* kIdCopiesKey = "identity/ids";

// Random. An archive has one; earlier releases added those of the archives that it replaced.
using ArchiveIds = std::vector<std::uint64_t>;

// Increase it with each change that the previous release could not use. See migration/archive_migration.h.
inline constexpr std::uint64_t kStoreFormat = 1;

// Releases up to 0.4.0 read only the first three fields. Where both of their lists are empty, they find no
// archive, and neither read nor write the store.
struct IdentityRecord {
  ArchiveIds ids_of_0_3_0;
  std::uint64_t generation = 1;  // Release 23e9e9e requires it to be nonzero.
  ArchiveIds ids_of_0_4_0;
  ArchiveIds ids;
  std::uint64_t format = 0;

  const ArchiveIds& get_ids() const {
    if (!ids.empty()) return ids;
    return ids_of_0_4_0.empty() ? ids_of_0_3_0 : ids_of_0_4_0;
  }

  OBT_FIELDS(ids_of_0_3_0, generation, ids_of_0_4_0, ids, format)
};

// Converts a store to kStoreFormat. Blocks, and throws Error.
using StoreMigration = std::function<void(ObjectStore&)>;

inline Bytes encode_identity(const ArchiveIds& ids) {
  return encode_record(IdentityRecord{.ids = ids, .format = kStoreFormat});
}

void create_id_copy(ObjectStore& store, std::uint64_t id);  // Blocks.

}  // namespace obt
