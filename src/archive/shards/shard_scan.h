// Reads every name, and finds and removes the keys below shards/ that nothing refers to.
#pragma once

#include "archive/shards/shard_sweep.h"

namespace obt {

// What the fleet's pulls need, whether or not it still has a name.
struct ShardUsage {
  std::set<Sha256Digest> file_digests;
  std::set<Sha256Digest> payload_digests;
  std::set<std::string> unresolved_objects;  // Their pulls may yet receive any retired content of the name.
  // The checkpoints that nodes may offer as bases, by the name under which they were pulled. Each is kept
  // while that name exists.
  std::multimap<std::string, Sha256Digest> possible_bases;

  void add_content(const Content& content);
};

using ShardUsageReader = std::function<ShardUsage()>;  // May block and throw Error.

struct ShardScan {
  std::set<std::string> unused_keys;             // The key of a location stands for its objects too.
  std::map<std::string, ShardEntry> entries;     // By object name.
  std::set<Sha256Digest> retained_digests;       // Of the files that only ShardUsage retains.
  std::set<std::string> base_objects;            // The keys of ShardUsage::possible_bases that exist.
  std::vector<std::string> finished_sweep_keys;  // None of the content that these records name exists.
};

// Blocks and throws Error. own_sweep_name is the caller's child of kShardSweepsKey, if it has one.
ShardScan scan_shards(ObjectStore& store, const std::string& own_sweep_name,
                      const ShardUsageReader& get_usage);
void remove_unused_keys(ObjectStore& store, const std::vector<std::string>& keys);  // Likewise.
// Whether whoever refers to the key checks the SweepRecords for it.
bool is_content_key(const std::string& key);

}  // namespace obt
