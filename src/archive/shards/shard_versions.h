// The versions of a shard's name. No record is replaced and no key is used twice, so a request that is
// repeated, is late or comes from a paused gateway cannot undo a later change. See journal/shard-versions.md.
//
// A put creates VERSION.intent and then VERSION.put, where VERSION exceeds every version that it has listed.
// Whoever creates an empty VERSION.put first has aborted that put. A deletion creates VERSION.deleted for the
// version that it has read. The highest version that is committed or deleted decides. The collector removes
// only lower versions.
#pragma once

#include "archive/shards/shard_records.h"

namespace obt {

inline constexpr std::string_view kIntentRecordSuffix = ".intent";
inline constexpr std::string_view kPutRecordSuffix = ".put";
inline constexpr std::string_view kTombstoneSuffix = ".deleted";

struct VersionRecords {
  bool has_intent = false;
  bool has_put = false;
  bool has_tombstone = false;

  bool is_pending() const { return !has_put && !has_tombstone; }
  bool operator==(const VersionRecords&) const = default;
};

using NameVersions = std::map<std::string, VersionRecords>;

struct NameState {
  std::string version;              // The one that decides. Empty if there is none.
  std::optional<ShardEntry> entry;  // Absent if the shard is deleted, or was never put.

  bool operator==(const NameState&) const = default;
};

std::string format_version_key(const std::string& name_hash, const std::string& version,
                               std::string_view suffix);
std::string format_entry_key(const ShardEntry& entry);  // Of its put.
std::string format_tombstone_key(const ShardEntry& entry);
std::string get_version_owner(const std::string& version);  // The staging name of its put.
// A put has a higher number than each put, of any name, that had ended before its commit, whatever the clocks
// say. The puts of releases before 0.4.0 have the number 0.
std::uint64_t get_put_number(const ShardEntry& entry);

// The remaining functions block and throw Error.
std::string create_shard_version(ObjectStore& store, const NameVersions& versions,
                                 std::optional<WallTime> put_time);
NameVersions list_name_versions(ObjectStore& store, const std::string& name_hash);
std::map<std::string, NameVersions> list_all_versions(ObjectStore& store);  // By name hash.

// Returns nullopt if the intent is absent or damaged.
std::optional<ShardEntry> find_intent(ObjectStore& store, const std::string& name_hash,
                                      const std::string& version);
// `versions` is a listing of the name. Throws kMalformedData if the record that decides is damaged.
NameState read_name_state(ObjectStore& store, const std::string& name_hash, NameVersions versions);
// Also syncs the records that decide, in case their writers were interrupted.
std::map<std::string, NameState> read_durable_states(ObjectStore& store,
                                                     const std::map<std::string, NameVersions>& names);

// Does nothing if the put has committed.
void abort_shard_version(ObjectStore& store, const std::string& name_hash, const std::string& version);

}  // namespace obt
