// Shards by name, and the deltas between those that are checkpoints.
#pragma once

#include "manifest/manifest.h"
#include "object_store/object_store.h"

namespace obt {

struct ShardUpload {
  std::string object;
  bool is_directory = false;
  ByteSource source;
  int thread_count = 0;  // For encoding. 0: only the caller's thread.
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

  OBT_FIELDS(object, content)
};

// Sorted by name, with numbers compared by value. It reads the name record of every shard in the store.
std::vector<ShardEntry> list_shards(ObjectStore& store, std::string_view prefix);

}  // namespace obt
