#include "migration/deferred_deletions.h"

#include <spdlog/spdlog.h>

#include "archive/shards/shard_deletion.h"

namespace obt {

void record_deferred_deletions(CustodyStore& local_store, ObjectStore& store) {
  constexpr std::string_view kRecordPrefix = "shard_deletion/";
  std::map<Bytes, Retirement> deletions;
  local_store.visit_records(RecordTable::kNode, [&](ByteView key, ByteView value) {
    if (as_text(key).starts_with(kRecordPrefix))
      deletions.emplace(Bytes(key.begin(), key.end()), decode_stored_value<Retirement>(value));
  });
  try {
    for (const auto& [key, deletion] : deletions) {
      record_shard_deletion(store, std::string(as_text(key).substr(kRecordPrefix.size())), deletion);
      local_store.erase_record(RecordTable::kNode, key);
    }
  } catch (const Error& error) {
    spdlog::warn("event=shard_deletion_not_recorded error=\"{}\"", error.what());
  }
}

}  // namespace obt
