// Shards by name, and the deltas between those that are checkpoints.
#pragma once

#include "archive/shards/shard_names.h"
#include "archive/shards/shard_write_guard.h"

namespace obt {

struct ShardUpload {
  std::string object;
  bool is_directory = false;
  ByteSource source;
  int thread_count = 0;  // For encoding. 0: only the caller's thread.
  std::optional<WallTime> time;
  std::optional<std::uint64_t> size_bytes;
  bool may_inline = false;  // Whether a small payload goes into its name record.
  bool may_replace = true;  // Otherwise the put throws kAlreadyExists if the name has other content.
};

// These implement the methods of Archive with the same names.
Content put_shard(ObjectStore& store, const ShardUpload& upload);
std::optional<Content> find_shard(ObjectStore& store, const std::string& object,
                                  PayloadVersion node_version = kLatestPayloadVersion);
Content select_delta(ObjectStore& store, const Content& content, const BaseFile& base, int thread_count);
Fragment read_shard_fragment(ObjectStore& store, const Content& content, const PayloadDescriptor& descriptor,
                             Range range, const std::string& object = "");

// Reads and checks every payload that a put of the shard would store again.
bool is_shard_intact(ObjectStore& store, const ShardEntry& entry);

// Decodes `range` of the file. A compressed payload is read from its start. The caller checks the hash.
void read_shard_file(ObjectStore& store, const Content& content, Range range, const ByteSink& sink,
                     const std::string& object = "");

}  // namespace obt
