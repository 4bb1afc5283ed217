// Keeps the collector from deleting what a writer has stored and no record refers to yet. The collector
// removes the WriterRecord of a decommissioned gateway, which may only be paused, so a put also follows
// shard_sweep.h.
//
// The collector of release 0.3.0 creates the CollectorLock and then reads the WriterRecords. While one may
// run, a writer creates its record and then reads that lock.
#pragma once

#include "archive/object_store/object_store.h"

namespace obt {

struct WriterRecord {
  std::vector<std::string> keys;  // A legacy key also stands for every revision of its digest.

  OBT_FIELDS(keys)
};

struct CollectorLock {
  std::string owner;                      // A staging name.
  std::vector<std::uint32_t> key_hashes;  // The CRC-32C of each key that the collector may delete.

  OBT_FIELDS(owner, key_hashes)
};

// Blocks briefly, and returns whether to read the lock again.
using LockWaiter = std::function<bool()>;

class ShardWriteGuard {
 public:
  explicit ShardWriteGuard(ObjectStore& store, LockWaiter wait_for_lock = nullptr)
      : store_(store), wait_for_lock_(std::move(wait_for_lock)) {}
  ShardWriteGuard(const ShardWriteGuard&) = delete;
  ShardWriteGuard& operator=(const ShardWriteGuard&) = delete;
  ~ShardWriteGuard();

  // Call it once, before writing `keys`. Throws kUnavailable if the collector keeps one of them locked.
  void protect_keys(const std::vector<std::string>& keys);
  // These follow protect_keys().
  bool has_record() const;  // Blocks. False once a collector has taken this gateway for decommissioned.
  bool needs_legacy_keys() const { return needs_legacy_keys_; }  // An outdated gateway shares the store.
  void request_later_collection() { should_request_collection_ = true; }

 private:
  ObjectStore& store_;
  const LockWaiter wait_for_lock_;
  std::string record_key_;
  bool needs_legacy_keys_ = false;
  bool should_request_collection_ = false;
};

inline std::string get_staging_owner(const std::string& staging_name) {
  return staging_name.substr(0, staging_name.rfind('+'));
}

}  // namespace obt
