// The records that say which archive a store holds and how far it has advanced.
#pragma once

#include "object_store/object_store.h"

namespace obt {

// Random. An archive has one, and gains those of the archives that it replaces.
using ArchiveIds = std::vector<std::uint64_t>;
// Each gateway raises its position in the store after it has written other records.
using ArchivePositions = std::map<NodeId, std::uint64_t>;

struct ArchiveIdentity {
  ArchiveIds ids;                // Empty if the store holds no archive.
  std::uint64_t generation = 0;  // Random. It changes when a gateway finds that the store has lost records.

  OBT_FIELDS(ids, generation)
};

// What a node remembers of the archive.
struct ArchiveMemory {
  ArchiveIds ids;
  ArchivePositions positions;

  bool contradicts_ids(const ArchiveIds& other_ids) const;
  void merge_memory(const ArchiveMemory& other);
  bool operator==(const ArchiveMemory&) const = default;
  OBT_FIELDS(ids, positions)
};

inline constexpr std::string_view kArchiveMemoryRecord = "archive";

bool have_common_id(const ArchiveIds& first, const ArchiveIds& second);

enum class IdentityCreation { kNever, kUnlessStoreIsEmpty, kAlways };

struct StoreProbe {
  NodeId gateway = kNoNode;
  ArchiveMemory expected;  // Positions are compared and written only if the store has one of these ids.
  IdentityCreation creation = IdentityCreation::kNever;
  std::uint64_t random_value = 0;  // For a new id or generation.
  bool should_advance = false;     // Raises the gateway's position.
  bool is_rollback_known = false;  // From other evidence than the positions.
  bool is_accepting = false;       // Adds the expected ids to the store's.
};

struct StoreProbeResult {
  ArchiveIdentity identity;
  bool is_verified = false;  // The store has an expected id, and now has at least the expected positions.
  bool is_empty = false;     // It is not verified, and has no publications.
  bool was_behind = false;
  ArchivePositions positions;
};

// Both block and throw Error.
ArchiveIdentity read_archive_identity(ObjectStore& store);
StoreProbeResult probe_store(ObjectStore& store, const StoreProbe& probe);

}  // namespace obt
