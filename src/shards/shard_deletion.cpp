#include "shards/shard_deletion.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "shards/shard_records.h"

namespace obt {

void request_collection(ObjectStore& store, std::vector<ShardEntry> replaced_entries) {
  store.create_record(join_key(kShardRetirementsKey, store.create_staging_name()),
                      encode_record(Retirement{std::move(replaced_entries)}));
}

void delete_shards(ObjectStore& store, std::span<const ShardEntry> entries, WallTime time) {
  OBT_CHECK(!entries.empty());
  const std::string name = store.create_staging_name();
  const Retirement deletion{{entries.begin(), entries.end()}, time};
  store.create_record(join_key(kShardRetirementsKey, name), encode_record(deletion));
  finish_shard_deletion(store, name, deletion);
  spdlog::info("event=shards_deleted count={} first={}", entries.size(), entries.front().object);
}

void finish_shard_deletion(ObjectStore& store, const std::string& name, const Retirement& deletion) {
  const std::string history_key = join_key(kShardDeletionsKey, name);
  if (store.read_record(history_key)) return;
  std::vector<BlockingJob> jobs;
  jobs.reserve(deletion.entries.size());
  for (const ShardEntry& entry : deletion.entries) {
    jobs.emplace_back([&] { remove_shard_name(store, entry); });
  }
  store.run_jobs(jobs);
  store.sync_records(kShardNamesKey);
  store.create_record(history_key, encode_record(deletion));
}

std::vector<Retirement> list_shard_deletions(ObjectStore& store) {
  std::vector<Retirement> deletions;
  for (auto& [name, deletion] : load_children<Retirement>(store, kShardDeletionsKey))
    deletions.push_back(std::move(deletion));
  std::ranges::stable_sort(deletions, {}, &Retirement::deletion_time);
  return deletions;
}

std::vector<ShardEntry> select_expired_shards(std::vector<ShardEntry> shards,
                                              const ShardRetentionRule& rule) {
  std::vector<std::size_t> indexes(shards.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](std::size_t index) { return shards[index].put_time; });
  indexes.resize(indexes.size() - std::min<std::size_t>(indexes.size(), rule.kept_count));
  std::ranges::sort(indexes);
  std::vector<ShardEntry> expired_shards;
  for (const std::size_t index : indexes) {
    ShardEntry& shard = shards[index];
    if (!rule.put_before || (shard.put_time && shard.put_time < rule.put_before))
      expired_shards.push_back(std::move(shard));
  }
  return expired_shards;
}

}  // namespace obt
