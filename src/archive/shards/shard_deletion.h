// Deletes the names of shards. ShardCollection deletes their content once nothing uses it.
#pragma once

#include "archive/shards/shard_scan.h"
#include "archive/shards/shard_store.h"

namespace obt {

// Entries that have lost their names. The record stays until their content is deleted or has another name.
struct Retirement {
  std::vector<ShardEntry> entries;
  std::optional<WallTime> deletion_time;  // Absent if the entries were replaced.
  // Set if a rule has deleted them in favor of later shards below this prefix. Release 0.5.0 did not record
  // it.
  std::string successor_prefix;

  OBT_FIELDS(entries, deletion_time, successor_prefix)
};

struct ShardRetentionRule {
  std::uint64_t kept_count = 0;  // The shards that were put last.
  std::optional<WallTime> put_before;
};

void request_collection(ObjectStore& store, std::vector<ShardEntry> replaced_entries);

// Records the deletion first, so that finish_shard_deletion() can repeat it after a crash. In a full store,
// it also removes the names and the content that get_usage() does not need. `name` is that of the Retirement,
// or empty for a new one.
void delete_shards(ObjectStore& store, std::span<const ShardEntry> entries, WallTime time,
                   const ShardUsageReader& get_usage, std::string name = "",
                   std::string successor_prefix = "");
void record_shard_deletion(ObjectStore& store, const std::string& name, const Retirement& deletion);
// Deletes `entry` and the earlier versions of its name without a write. Does nothing, and returns false, if
// one of their records has a payload of `usage`.
bool remove_name_records(ObjectStore& store, const ShardEntry& entry, const ShardUsage& usage);
// `name` is a child of shards/retirements. An entry that has been put again is kept.
void finish_shard_deletion(ObjectStore& store, const std::string& name, const Retirement& deletion);
std::vector<Retirement> list_shard_deletions(ObjectStore& store);  // The oldest is first.

// Keeps the order of `shards`. A shard without put_time is not known to precede put_before, or another such
// shard.
std::vector<ShardEntry> select_expired_shards(std::vector<ShardEntry> shards, const ShardRetentionRule& rule);
// The names of the `count` shards that were put last.
std::vector<std::string> list_newest_shards(std::span<const ShardEntry> shards, std::uint64_t count);

}  // namespace obt
