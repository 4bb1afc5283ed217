// The collector's side of shard_sweep.h.
#pragma once

#include "archive/shards/shard_scan.h"

namespace obt {

// Methods block and throw Error. Not thread-safe.
class ShardSweeper {
 public:
  explicit ShardSweeper(ObjectStore& store) : store_(store) {}

  // Takes a bounded number of keys from candidate_keys, and removes those that a new scan finds unused.
  // Returns that scan, without the removed keys.
  ShardScan sweep_keys(std::set<std::string>& candidate_keys, const ShardUsageReader& get_usage);
  void remove_own_sweep();  // That of a failed sweep_keys(), unless one of its removals may yet take effect.

 private:
  void create_sweep_record(const SweepRecord& sweep);

  ObjectStore& store_;
  std::string removable_sweep_name_;
};

// Removes the unused keys now, except those for which is_exempt() is true. Blocks and throws Error.
void sweep_unused_keys(ObjectStore& store, const ShardUsageReader& get_usage,
                       const std::function<bool(const std::string& key)>& is_exempt = nullptr);

}  // namespace obt
