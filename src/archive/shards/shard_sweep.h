// The collector creates a SweepRecord, then reads the references to content, and deletes only unreferenced
// keys that the record names. Whoever needs content creates a reference, then reads the SweepRecords, and
// relies only on keys that none names. So one of the two sees the other, however long either is paused, and
// neither waits.
#pragma once

#include "archive/shards/shard_records.h"

namespace obt {

struct SweepRecord {
  std::vector<std::uint64_t> key_hashes;

  OBT_FIELDS(key_hashes)
};

// Keys that may be deleted at any time.
struct CondemnedKeys {
  std::set<std::uint64_t> key_hashes;

  void add_key(const std::string& key);
  bool has_key(const std::string& key) const;
};

// These block and throw Error.
CondemnedKeys load_condemned_keys(ObjectStore& store);  // The union of all SweepRecords.
// Whether the location record `key` and its objects exist, and `condemned` names none of them.
bool is_location_retained(ObjectStore& store, const std::string& key, const CondemnedKeys& condemned);
bool is_payload_retained(ObjectStore& store, const Sha256Digest& payload_sha256,
                         const CondemnedKeys& condemned);

}  // namespace obt
