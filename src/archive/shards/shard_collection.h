// Mark and sweep of the replaced versions, and of the payloads, checkpoint records and deltas that no name
// and no pull refers to. Any number of collectors may run at once. See journal/shard-versions.md.
#pragma once

#include "archive/shards/shard_deletion.h"
#include "archive/shards/shard_sweeper.h"

namespace obt {

// Methods block and throw Error. Not thread-safe.
class ShardCollection {
 public:
  explicit ShardCollection(ObjectStore& store) : store_(store) {}

  // Finishes what was left by this gateway's earlier processes, and by gateways not in active_gateways.
  void recover_interrupted_work(const std::set<std::string>& active_gateways);
  // Deletes what was unused both in the previous pass and in this one. The interval between two passes lets
  // downloads of a replaced shard end.
  void run_pass(const ShardUsageReader& get_usage);
  // Passes keep the replaced and deleted content that was put before `time`, unless it is nullopt.
  void retain_content_before(std::optional<WallTime> time) { retention_time_ = time; }
  bool has_retained_old_content() const;

  bool has_candidates() const { return !candidate_keys_.empty(); }
  // Whether run_pass() would ask for the usage, unless it loads further retirements.
  bool needs_usage() const { return is_scan_outdated_ || has_candidates() || !retained_digests_.empty(); }
  bool has_retirements() const { return !retirements_.empty(); }
  void load_retirements();
  void discard_candidates();

 private:
  bool is_scan_due(const ShardUsageReader& get_usage) const;
  bool is_old_content(const ShardEntry& entry) const;
  void add_unresolved_contents(ShardUsage& usage) const;
  bool remove_finished_retirements(const std::map<std::string, ShardEntry>& entries,
                                   const std::set<std::string>& swept_names);

  ObjectStore& store_;
  std::map<std::string, Retirement> retirements_;
  std::set<std::string> candidate_keys_;
  std::set<std::string> unused_retirement_names_;  // The last scan has made their content candidates.
  std::set<Sha256Digest> retained_digests_;
  std::set<std::string> base_objects_;
  std::optional<WallTime> retention_time_;
  bool is_scan_outdated_ = false;
  ShardSweeper sweeper_{store_};
};

}  // namespace obt
