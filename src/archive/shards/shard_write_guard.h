// Keeps the collector from deleting what a writer has stored and no record refers to yet. The collector
// removes the WriterRecord of a decommissioned gateway, which may only be paused, so a put also follows
// shard_sweep.h.
#pragma once

#include "archive/object_store/object_store.h"

namespace obt {

struct WriterRecord {
  std::vector<std::string> keys;

  OBT_FIELDS(keys)
};

class ShardWriteGuard {
 public:
  explicit ShardWriteGuard(ObjectStore& store) : store_(store) {}
  ShardWriteGuard(const ShardWriteGuard&) = delete;
  ShardWriteGuard& operator=(const ShardWriteGuard&) = delete;
  ~ShardWriteGuard();

  // Call it once, before writing `keys`.
  void protect_keys(const std::vector<std::string>& keys);
  // These follow protect_keys().
  bool has_record() const;  // Blocks. False once a collector has taken this gateway for decommissioned.
  void request_later_collection() { should_request_collection_ = true; }

 private:
  ObjectStore& store_;
  std::string record_key_;
  bool should_request_collection_ = false;
};

inline std::string get_staging_owner(const std::string& staging_name) {
  return staging_name.substr(0, staging_name.rfind('+'));
}

}  // namespace obt
