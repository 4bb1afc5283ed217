// Mark and sweep of the payloads, chains, checkpoint records and deltas that no name and no pull refers to.
// See journal/shard-collection.md.
#pragma once

#include "shards/shard_deletion.h"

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

// Methods block and throw Error. Not thread-safe.
class ShardCollection {
 public:
  explicit ShardCollection(ObjectStore& store) : store_(store) {}

  // Finishes what was left by this gateway's earlier processes, and by gateways not in active_gateways.
  void recover_interrupted_work(const std::set<std::string>& active_gateways);
  // Deletes what was unused both in the previous pass and in this one. The interval between two passes lets
  // a pull that has just resolved a name appear in get_usage().
  void run_pass(const std::function<ShardUsage()>& get_usage);

  bool has_candidates() const { return !candidate_keys_.empty(); }
  bool has_retirements() const { return !retirements_.empty(); }
  void load_retirements();
  void discard_candidates();

 private:
  struct Scan {
    std::set<std::string> unused_keys;
    std::set<Sha256Digest> retained_digests;  // Of the files that only ShardUsage retains.
    std::set<std::string> base_objects;       // The keys of ShardUsage::possible_bases that exist.
    std::set<std::string> finished_retirements;
    bool has_unfinished_deletion = false;
  };

  bool is_scan_due(const std::function<ShardUsage()>& get_usage) const;
  void add_unresolved_contents(ShardUsage& usage) const;
  Scan scan_store(const std::function<ShardUsage()>& get_usage);
  void classify_retirements(const std::map<std::string, ShardEntry>& entries, Scan& scan) const;
  void remove_keys(const std::vector<std::string>& keys);
  void release_lock();

  ObjectStore& store_;
  std::map<std::string, Retirement> retirements_;
  std::set<std::string> candidate_keys_;
  std::set<Sha256Digest> retained_digests_;
  std::set<std::string> base_objects_;
  bool is_scan_outdated_ = false;
  bool may_hold_lock_ = false;
};

}  // namespace obt
