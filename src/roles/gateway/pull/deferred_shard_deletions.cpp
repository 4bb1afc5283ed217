#include "roles/gateway/pull/deferred_shard_deletions.h"

#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kRecordPrefix = "shard_deletion/";

std::string format_record_name(const std::string& name) { return std::string(kRecordPrefix) + name; }

}  // namespace

DeferredShardDeletions::DeferredShardDeletions(EventLoop& loop, ProblemRegistry& problems,
                                               CustodyStore& local_store, ObjectStore& store)
    : local_store_(local_store),
      store_(store),
      recording_job_(loop, problems,
                     {.subject = kShardDeletionsKey,
                      .action = "record a deletion of shards",
                      .remedy = "Free more space in the store. Until then, backups keep those shards."},
                     [this] { return prepare_recording(); }) {
  local_store_.visit_records(RecordTable::kNode, [this](ByteView key, ByteView value) {
    if (as_text(key).starts_with(kRecordPrefix))
      deletions_.emplace(as_text(key).substr(kRecordPrefix.size()), decode_stored_value<Retirement>(value));
  });
  if (!deletions_.empty()) recording_job_.schedule_attempt();
}

void DeferredShardDeletions::add_deletion(const std::string& name, const Retirement& deletion) {
  deletions_.emplace(name, deletion);
  put_node_record(local_store_, format_record_name(name), deletion);
  recording_job_.schedule_attempt();
}

JobAttempt DeferredShardDeletions::prepare_recording() {
  if (deletions_.empty()) return {};
  const auto item = deletions_.begin();
  return {[&store = store_, name = item->first, deletion = item->second] {
            record_shard_deletion(store, name, deletion);
          },
          [this, item] {
            const std::string record_name = format_record_name(item->first);
            local_store_.erase_record(RecordTable::kNode, Bytes(record_name.begin(), record_name.end()));
            local_store_.request_commit([] {});
            deletions_.erase(item);
            recording_job_.schedule_attempt();
          }};
}

}  // namespace obt
