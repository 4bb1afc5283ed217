#include "archive/shards/shard_write_guard.h"

#include <spdlog/spdlog.h>

#include "archive/shards/legacy_shards.h"
#include "archive/shards/shard_deletion.h"
#include "archive/shards/shard_records.h"

namespace obt {

ShardWriteGuard::~ShardWriteGuard() {
  if (record_key_.empty()) return;
  try {
    // After an exception, no name may refer to the payload.
    if (std::uncaught_exceptions() > 0) request_collection(store_, {});
    store_.remove_record(record_key_);
    if (should_request_collection_) request_collection(store_, {});
  } catch (const Error& error) {
    spdlog::warn("{} remains until this node restarts: {}", record_key_, error.what());
  }
}

void ShardWriteGuard::protect_keys(const std::vector<std::string>& keys) {
  OBT_CHECK(record_key_.empty());
  record_key_ = join_key(kShardWritersKey, store_.create_staging_name());
  store_.create_record(record_key_, encode_record(WriterRecord{keys}));
  needs_legacy_keys_ = !list_outdated_gateways(store_).empty();
  if (!needs_legacy_keys_) return;
  while (const auto lock = load_record<CollectorLock>(store_, kShardLockKey)) {
    const auto is_locked = [&](const std::string& key) {
      return std::ranges::count(lock->key_hashes, compute_crc32c(as_bytes(key))) > 0;
    };
    if (std::ranges::none_of(keys, is_locked)) return;
    if (wait_for_lock_ && wait_for_lock_()) continue;
    throw Error(
        ErrorCode::kUnavailable,
        "archive node {} is deleting an earlier copy of this content: try again once it has finished, "
        "has restarted or is decommissioned",
        get_staging_owner(lock->owner));
  }
}

bool ShardWriteGuard::has_record() const { return store_.read_record(record_key_).has_value(); }

}  // namespace obt
