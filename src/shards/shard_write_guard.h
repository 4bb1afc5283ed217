// Mutual exclusion between the writers of shards on all gateways and the collector. A writer creates its
// WriterRecord and then reads the CollectorLock. The collector creates the lock and then reads the
// WriterRecords. So at least one of the two sees the other, however long either is paused.
#pragma once

#include "object_store/object_store.h"

namespace obt {

struct WriterRecord {
  std::vector<std::string> keys;  // The collector must not delete these.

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

 private:
  ObjectStore& store_;
  const LockWaiter wait_for_lock_;
  std::string record_key_;
};

inline std::string get_staging_owner(const std::string& staging_name) {
  return staging_name.substr(0, staging_name.rfind('+'));
}

}  // namespace obt
