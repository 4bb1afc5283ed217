#include "archive/shards/shard_deletion.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "archive/object_store/store_reserve.h"
#include "archive/shards/shard_sweeper.h"
#include "archive/shards/shard_versions.h"

namespace obt {
namespace {

// A tombstone names a version, so it never hides a later put. The migration has applied the deletions of
// entries without a version.
void apply_deletion(ObjectStore& store, const std::string& name, const Retirement& deletion) {
  std::vector<BlockingJob> jobs;
  jobs.reserve(deletion.entries.size());
  for (const ShardEntry& entry : deletion.entries) {
    if (entry.version.empty()) continue;
    jobs.emplace_back([&] { store.create_record(format_tombstone_key(entry), encode_record(entry)); });
  }
  store.run_jobs(jobs);
  store.create_record(join_key(kShardDeletionsKey, name), encode_record(deletion));
}

// Frees the space of `entries` at once, and needs no write.
void delete_without_records(ObjectStore& store, std::span<const ShardEntry> entries,
                            const ShardUsageReader& get_usage) {
  const ShardUsage usage = get_usage();
  std::vector<BlockingJob> jobs;
  jobs.reserve(entries.size());
  for (const ShardEntry& entry : entries)
    jobs.emplace_back([&] { remove_name_records(store, entry, usage); });
  store.run_jobs(jobs);
  sweep_unused_keys(store, get_usage);
}

// Returns the indexes of `shards`, the oldest first.
std::vector<std::size_t> sort_by_put_order(std::span<const ShardEntry> shards) {
  std::vector<std::size_t> indexes(shards.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](std::size_t index) {
    return std::pair(get_put_number(shards[index]), shards[index].put_time);
  });
  return indexes;
}

}  // namespace

void request_collection(ObjectStore& store, std::vector<ShardEntry> replaced_entries) {
  store.create_record(join_key(kShardRetirementsKey, store.create_staging_name()),
                      encode_record(Retirement{std::move(replaced_entries)}));
}

void record_shard_deletion(ObjectStore& store, const std::string& name, const Retirement& deletion) {
  store.create_record(join_key(kShardRetirementsKey, name), encode_record(deletion));
  finish_shard_deletion(store, name, deletion);
}

void delete_shards(ObjectStore& store, std::span<const ShardEntry> entries, WallTime time,
                   const ShardUsageReader& get_usage, std::string name, std::string successor_prefix) {
  OBT_CHECK(!entries.empty());
  if (name.empty()) name = store.create_staging_name();
  const Retirement deletion{{entries.begin(), entries.end()}, time, std::move(successor_prefix)};
  const auto create_retirement = [&] {
    store.create_record(join_key(kShardRetirementsKey, name), encode_record(deletion));
  };
  const auto record_new_deletion = [&] {
    create_retirement();
    apply_deletion(store, name, deletion);
  };
  if (!try_write(record_new_deletion)) {
    // A store that an earlier release has filled has no reserve.
    try_write([&] { write_using_reserve(store, create_retirement); });
    delete_without_records(store, entries, get_usage);
    if (!try_write(
            [&] { write_using_reserve(store, [&] { record_shard_deletion(store, name, deletion); }); })) {
      throw Error(
          ErrorCode::kStorageExhausted,
          "the store is still too full to record the deletion of {} shards, so backups may keep them; "
          "free more space",
          entries.size());
    }
  }
  spdlog::info("event=shards_deleted count={} first={}", entries.size(), entries.front().object);
}

// The lowest version goes first, so that none of them decides the name meanwhile.
bool remove_name_records(ObjectStore& store, const ShardEntry& entry, const ShardUsage& usage) {
  const std::string name_hash = compute_name_hash(entry.object);
  std::vector<std::string> keys;
  for (const auto& [version, records] : list_name_versions(store, name_hash)) {
    if (version > entry.version || !records.has_put) continue;
    for (const std::string_view suffix : {kIntentRecordSuffix, kPutRecordSuffix})
      keys.push_back(format_version_key(name_hash, version, suffix));
  }
  std::set<std::string> index_keys;
  for (const std::string& key : keys) {
    const std::optional<ShardEntry> stored_entry = load_intact_record<ShardEntry>(store, key);
    if (!stored_entry || stored_entry->object.empty()) continue;
    if (stored_entry->is_inline && usage.payload_digests.contains(stored_entry->content.payload_sha256))
      return false;
    index_keys.insert(format_index_key(*stored_entry));
  }
  keys.insert(keys.end(), index_keys.begin(), index_keys.end());
  for (const std::string& key : keys) store.remove_record(key);
  return true;
}

void finish_shard_deletion(ObjectStore& store, const std::string& name, const Retirement& deletion) {
  if (!load_intact_record<Retirement>(store, join_key(kShardDeletionsKey, name)))
    apply_deletion(store, name, deletion);
}

std::vector<Retirement> list_shard_deletions(ObjectStore& store) {
  std::map<std::string, Retirement> records = load_children<Retirement>(store, kShardDeletionsKey);
  std::vector<Retirement> deletions;
  deletions.reserve(records.size());
  for (auto& [name, deletion] : records) deletions.push_back(std::move(deletion));
  std::ranges::stable_sort(deletions, {}, &Retirement::deletion_time);
  return deletions;
}

std::vector<ShardEntry> select_expired_shards(std::vector<ShardEntry> shards,
                                              const ShardRetentionRule& rule) {
  std::vector<std::size_t> indexes = sort_by_put_order(shards);
  std::size_t expired_count = indexes.size() - std::min<std::size_t>(indexes.size(), rule.kept_count);
  // The shards without put_time are first, in no known order. If the rule keeps one, it may be any.
  if (expired_count < indexes.size() && !shards[indexes[expired_count]].put_time) expired_count = 0;
  indexes.resize(expired_count);
  std::ranges::sort(indexes);
  std::vector<ShardEntry> expired_shards;
  for (const std::size_t index : indexes) {
    ShardEntry& shard = shards[index];
    if (!rule.put_before || (shard.put_time && shard.put_time < rule.put_before))
      expired_shards.push_back(std::move(shard));
  }
  return expired_shards;
}

std::vector<std::string> list_newest_shards(std::span<const ShardEntry> shards, std::uint64_t count) {
  const std::vector<std::size_t> indexes = sort_by_put_order(shards);
  std::vector<std::string> names;
  for (const std::size_t index : std::span(indexes).last(std::min<std::size_t>(count, indexes.size())))
    names.push_back(shards[index].object);
  return names;
}

}  // namespace obt
