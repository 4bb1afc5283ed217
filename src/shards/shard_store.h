// Shards by name, and the deltas between those that are checkpoints.
#pragma once

#include "manifest/manifest.h"
#include "shards/shard_write_guard.h"

namespace obt {

struct ShardUpload {
  std::string object;
  bool is_directory = false;
  ByteSource source;
  int thread_count = 0;  // For encoding. 0: only the caller's thread.
  std::optional<WallTime> time;
  LockWaiter wait_for_lock;
};

// These implement the methods of Archive with the same names.
Content put_shard(ObjectStore& store, const ShardUpload& upload);
std::optional<Content> find_shard(ObjectStore& store, const std::string& object);
Content select_delta(ObjectStore& store, const Content& content, const BaseFile& base, int thread_count);
Fragment read_shard_fragment(ObjectStore& store, const Content& content, const PayloadDescriptor& descriptor,
                             Range range);

struct ShardEntry {
  std::string object;
  Content content;
  std::optional<WallTime> put_time;  // Absent in records from before version 0.3.0.

  bool operator==(const ShardEntry&) const = default;
  OBT_FIELDS(object, content, put_time)
  OBT_VERSION_1_FIELDS(object, content)
};

std::optional<ShardEntry> find_shard_entry(ObjectStore& store, const std::string& object);
// Decodes `range` of the file. A compressed payload is read from its start. The caller checks the hash.
void read_shard_file(ObjectStore& store, const Content& content, Range range, const ByteSink& sink);

// Sorted by name, with numbers compared by value. It reads the name record of every shard in the store.
std::vector<ShardEntry> list_shards(ObjectStore& store, std::string_view prefix);

}  // namespace obt
