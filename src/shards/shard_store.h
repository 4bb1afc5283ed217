// Shards in an object store. A name record gives an object's content, and a location record gives the
// payload and hash chain objects of that content.
#pragma once

#include "manifest/manifest.h"
#include "object_store/object_store.h"

namespace obt {

// Destroying it before commit_shard() discards what it wrote.
class ShardWriter {
 public:
  virtual ~ShardWriter() = default;
  virtual void append_bytes(ByteView bytes) = 0;
  virtual Content commit_shard() = 0;  // Durable on return.
};

// These implement the methods of Archive with the same names.
std::unique_ptr<ShardWriter> begin_shard(ObjectStore& store, const std::string& object, bool is_directory);
std::optional<Content> find_shard(ObjectStore& store, const std::string& object);
Fragment read_shard_fragment(ObjectStore& store, const Content& content, const PayloadDescriptor& descriptor,
                             Range range);

}  // namespace obt
