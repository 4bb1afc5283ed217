// The name records of shards, and the index that lists them by prefix. See journal/shard-index.md.
#pragma once

#include "manifest/manifest.h"
#include "object_store/object_store.h"

namespace obt {

struct ShardEntry {
  std::string object;
  Content content;
  std::optional<WallTime> put_time;  // Absent in records from before version 0.3.0.
  bool is_inline = false;            // The name record contains the payload.

  bool operator==(const ShardEntry&) const = default;
  OBT_FIELDS(object, content, put_time, is_inline)
  OBT_VERSION_1_FIELDS(object, content)
};

using GatewayNames = std::set<std::string>;

std::optional<ShardEntry> find_shard_entry(ObjectStore& store, const std::string& object);
// Returns nullopt unless the name record of `object` contains the payload of `content`.
std::optional<Bytes> find_inline_payload(ObjectStore& store, const std::string& object,
                                         const Content& content);

// Returns false if the name exists.
bool create_shard_name(ObjectStore& store, const ShardEntry& entry, Bytes inline_payload = {});
// Returns the entry that it has replaced.
std::optional<ShardEntry> replace_shard_name(ObjectStore& store, const ShardEntry& entry);
void remove_shard_name(ObjectStore& store, const ShardEntry& entry);  // Keeps an entry that was put later.

// Sorted by name, with numbers compared by value. It reads every name unless is_shard_index_complete().
std::vector<ShardEntry> list_shards(ObjectStore& store, std::string_view prefix,
                                    const GatewayNames& gateways = {});
// Indexes the shards that earlier versions have put, and records that `gateway` maintains the index.
void index_shards(ObjectStore& store, const std::string& gateway);
// Whether each of `gateways` has called index_shards(), and so runs a version that reads inline payloads.
bool is_shard_index_complete(ObjectStore& store, const GatewayNames& gateways);

}  // namespace obt
