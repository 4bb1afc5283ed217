#include "archive/shards/shard_write_guard.h"

#include <spdlog/spdlog.h>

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
}

bool ShardWriteGuard::has_record() const { return store_.read_record(record_key_).has_value(); }

}  // namespace obt
