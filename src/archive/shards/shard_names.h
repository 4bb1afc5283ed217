// Looks up, lists and commits the names of shards. Functions block and throw Error. What they return is
// durable.
#pragma once

#include "archive/shards/shard_index.h"
#include "archive/shards/shard_write_guard.h"

namespace obt {

std::optional<ShardEntry> find_shard_entry(ObjectStore& store, const std::string& object);
// For a damaged record it returns the put's intent, or else an entry with `time` and without content.
std::optional<ShardEntry> find_entry_for_deletion(ObjectStore& store, const std::string& object,
                                                  WallTime time);
bool has_shard_name(ObjectStore& store, const std::string& object);  // Also if its record is damaged.
// Returns nullopt unless a current or replaced record of `object` contains the payload of `content`.
std::optional<Bytes> find_inline_payload(ObjectStore& store, const std::string& object,
                                         const Content& content);
// Sorted by name, with numbers compared by value.
std::vector<ShardEntry> list_shards(ObjectStore& store, std::string_view prefix);

// Makes `entry` the name's newest version, and returns the entries that it has replaced. Throws kUnavailable
// if the collector may delete the payload, or has aborted the put. `guard` is that of the payload's upload.
// Without may_replace, it throws kAlreadyExists rather than hide a confirmed put of other content.
std::vector<ShardEntry> commit_shard_version(ObjectStore& store, const ShardEntry& entry,
                                             const Bytes& inline_payload, bool may_replace,
                                             const ShardWriteGuard* guard = nullptr);
// Writes an entry that has its version, as in a copy from another store. A failed call may be repeated.
void write_shard_version(ObjectStore& store, const ShardEntry& entry, Bytes inline_payload);

}  // namespace obt
