// The record that says which archive a store holds.
#pragma once

#include "archive/object_store/record_format.h"

namespace obt {

inline constexpr const char* kIdentityKey = "identity/archive";
// The name of its child is a second copy of the id, in case the identity record is lost or unreadable.
inline constexpr const char* kIdCopiesKey = "identity/ids";

// Random. An archive has one; earlier releases added those of the archives that it replaced.
using ArchiveIds = std::vector<std::uint64_t>;

struct IdentityRecord {
  ArchiveIds ids;
  std::uint64_t generation = 0;  // Gateways of earlier releases require it to be nonzero.
  ArchiveIds upgraded_ids;       // Unless it is empty, it overrides `ids`. Release 0.3.0 does not read it.

  const ArchiveIds& get_ids() const { return upgraded_ids.empty() ? ids : upgraded_ids; }

  OBT_FIELDS(ids, generation, upgraded_ids)
};

// Both block.
void create_id_copy(ObjectStore& store, std::uint64_t id);
// Makes release 0.3.0 take the store for another fleet's, which it neither reads nor writes.
void upgrade_identity_record(ObjectStore& store);

}  // namespace obt
