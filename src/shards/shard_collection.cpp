#include "shards/shard_collection.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "shards/shard_records.h"

namespace obt {
namespace {

// Bounds the size of the lock, which each put reads, and the time for which a put may wait for it.
constexpr std::size_t kMaximumLockedKeyCount = 20'000;

// The children of the keys that hold content.
struct Inventory {
  std::vector<std::string> data_names;
  std::vector<std::string> location_names;
  std::vector<std::string> checkpoint_names;
  std::vector<std::string> delta_names;
  std::vector<std::string> recompressed_names;
};

// A checkpoint is needed as a file or as a base. A delta is kept while both of its checkpoints are.
void mark_used_records(ObjectStore& store, const Inventory& inventory, const ShardUsage& usage,
                       std::set<std::string>& used_keys) {
  for (const Sha256Digest& digest : usage.payload_digests) used_keys.insert(format_location_key(digest));
  std::set<std::string> file_names;
  for (const Sha256Digest& digest : usage.file_digests) file_names.insert(format_hex(digest));

  std::vector<std::string> names;
  std::ranges::set_intersection(inventory.checkpoint_names, file_names, std::back_inserter(names));
  for (const auto& [name, record] : load_records<CheckpointRecord>(store, kShardCheckpointsKey, names))
    used_keys.insert(
        {join_key(kShardCheckpointsKey, name), format_location_key(record.content.payload_sha256)});

  names = inventory.delta_names;
  std::erase_if(names, [&](const std::string& name) {
    const std::size_t index = name.find('-');
    return !file_names.contains(name.substr(0, index)) || !file_names.contains(name.substr(index + 1));
  });
  for (const auto& [name, delta] : load_records<Content>(store, kShardDeltasKey, names))
    used_keys.insert({join_key(kShardDeltasKey, name), format_location_key(delta.payload_sha256)});
}

void mark_recompressed_payloads(ObjectStore& store, const Inventory& inventory, const ShardUsage& usage,
                                std::set<std::string>& used_keys) {
  std::vector<std::string> names;
  for (const Sha256Digest& digest : usage.file_digests) {
    if (std::ranges::binary_search(inventory.recompressed_names, format_hex(digest)))
      names.push_back(format_hex(digest));
  }
  for (const auto& [name, content] : load_records<Content>(store, kShardRecompressedKey, names))
    used_keys.insert({join_key(kShardRecompressedKey, name), format_location_key(content.payload_sha256)});
}

// An interrupted put, or two concurrent puts of equal content, leave objects that no location names.
void add_orphaned_objects(ObjectStore& store, const Inventory& inventory,
                          const std::set<std::string>& used_keys, const std::set<std::string>& inline_keys,
                          std::set<std::string>& unused_keys) {
  if (inventory.data_names.size() <= 2 * inventory.location_names.size()) return;
  // If a location record is lost, its objects are the only copy of a shard.
  for (const std::string& key : used_keys) {
    if (key.starts_with(kShardLocationsKey) && !inline_keys.contains(key) &&
        !std::ranges::binary_search(inventory.location_names, Path(key).filename().native()) &&
        !store.read_record(key))
      return;
  }
  std::set<std::string> names(inventory.data_names.begin(), inventory.data_names.end());
  for (const auto& [name, location] : load_children<LocationRecord>(store, kShardLocationsKey)) {
    for (const std::string& key : {location.payload_key, location.chain_key})
      names.erase(Path(key).parent_path().filename());
  }
  for (const std::string& name : names) {
    const std::string parent_key = join_key(kShardDataKey, name);
    for (const std::string& child : store.list_children(parent_key)) {
      const std::string key = join_key(parent_key, child);
      if ((child == "payload" || child == "chain") && !used_keys.contains(key)) unused_keys.insert(key);
    }
  }
}

void remove_key(ObjectStore& store, const std::string& key) {
  if (key.starts_with(kShardDataKey)) return store.remove_object(key);
  if (key.starts_with(kShardLocationsKey)) {
    if (const auto location = load_intact_record<LocationRecord>(store, key);
        location && !location->is_inline()) {
      store.remove_object(location->payload_key);
      store.remove_object(location->chain_key);
    }
  }
  store.remove_record(key);
}

}  // namespace

void ShardUsage::add_content(const Content& content) {
  file_digests.insert(content.sha256);
  payload_digests.insert(content.payload_sha256);
  if (content.base) file_digests.insert(content.base->sha256);
  for (const PayloadVariant& variant : content.alternatives) {
    payload_digests.insert(variant.payload_sha256);
    if (variant.base) file_digests.insert(variant.base->sha256);
  }
}

void ShardCollection::recover_interrupted_work(const std::set<std::string>& active_gateways) {
  const auto has_owner_ended = [&](const std::string& name) {
    return store_.is_staged_by_owner(name) ? !store_.is_staged_by_process(name)
                                           : !active_gateways.contains(get_staging_owner(name));
  };
  if (const auto lock = load_intact_record<CollectorLock>(store_, kShardLockKey, CollectorLock());
      lock && has_owner_ended(lock->owner))
    store_.remove_record(kShardLockKey);
  for (const std::string& name : store_.list_children(kShardWritersKey)) {
    if (!has_owner_ended(name)) continue;
    request_collection(store_, {});
    store_.remove_record(join_key(kShardWritersKey, name));
  }
  load_retirements();
  for (const auto& [name, retirement] : retirements_) {
    if (retirement.deletion_time && has_owner_ended(name)) finish_shard_deletion(store_, name, retirement);
  }
}

void ShardCollection::load_retirements() {
  std::vector<std::string> names = store_.list_children(kShardRetirementsKey);
  std::erase_if(retirements_,
                [&](const auto& item) { return !std::ranges::binary_search(names, item.first); });
  std::erase_if(names, [&](const std::string& name) { return retirements_.contains(name); });
  is_scan_outdated_ = is_scan_outdated_ || !names.empty();
  retirements_.merge(load_records<Retirement>(store_, kShardRetirementsKey, names));
}

void ShardCollection::discard_candidates() {
  is_scan_outdated_ = is_scan_outdated_ || has_candidates();
  candidate_keys_.clear();
  release_lock();
}

void ShardCollection::run_pass(const std::function<ShardUsage()>& get_usage) {
  release_lock();
  load_retirements();
  if (!is_scan_due(get_usage)) return;
  is_scan_outdated_ = true;  // Until this pass has succeeded.
  std::vector<std::string> keys;
  CollectorLock lock{store_.create_staging_name()};
  for (const std::string& key : candidate_keys_ | std::views::take(kMaximumLockedKeyCount)) {
    keys.push_back(key);
    lock.key_hashes.push_back(compute_crc32c(as_bytes(key)));
  }
  candidate_keys_.clear();
  may_hold_lock_ = !keys.empty();
  if (may_hold_lock_ && !store_.create_record(kShardLockKey, encode_record(lock))) return release_lock();

  Scan scan = scan_store(get_usage);
  std::erase_if(keys, [&](const std::string& key) { return scan.unused_keys.erase(key) == 0; });
  // After an interruption, a later put of the same file must not find a record without its payload.
  const auto later_keys = std::ranges::stable_partition(
      keys, [](const std::string& key) { return key.starts_with(kShardRecompressedKey); });
  remove_keys({keys.begin(), later_keys.begin()});
  remove_keys({later_keys.begin(), later_keys.end()});
  release_lock();
  if (!keys.empty()) spdlog::info("event=shard_content_collected key_count={}", keys.size());
  candidate_keys_ = std::move(scan.unused_keys);
  retained_digests_ = std::move(scan.retained_digests);
  base_objects_ = std::move(scan.base_objects);
  if (!has_candidates()) {
    keys.clear();
    for (const std::string& name : scan.finished_retirements)
      keys.push_back(join_key(kShardRetirementsKey, name));
    remove_keys(keys);
  }
  is_scan_outdated_ = scan.has_unfinished_deletion;
}

// A scan reads every name record, so it is repeated only if its result may differ.
bool ShardCollection::is_scan_due(const std::function<ShardUsage()>& get_usage) const {
  if (is_scan_outdated_ || has_candidates()) return true;
  if (retained_digests_.empty()) return false;
  ShardUsage usage = get_usage();
  add_unresolved_contents(usage);
  for (const auto& [object, digest] : usage.possible_bases) {
    if (base_objects_.contains(object)) usage.file_digests.insert(digest);
  }
  return !std::ranges::includes(usage.file_digests, retained_digests_);
}

void ShardCollection::add_unresolved_contents(ShardUsage& usage) const {
  for (const auto& [name, retirement] : retirements_) {
    for (const ShardEntry& entry : retirement.entries) {
      if (usage.unresolved_objects.contains(entry.object)) usage.add_content(entry.content);
    }
  }
}

// Each source of references is read after the one that hands over to it: writers, then names, then pulls.
ShardCollection::Scan ShardCollection::scan_store(const std::function<ShardUsage()>& get_usage) {
  const Inventory inventory{store_.list_children(kShardDataKey), store_.list_children(kShardLocationsKey),
                            store_.list_children(kShardCheckpointsKey), store_.list_children(kShardDeltasKey),
                            store_.list_children(kShardRecompressedKey)};
  std::set<std::string> used_keys;
  for (const auto& [name, writer] : load_children<WriterRecord>(store_, kShardWritersKey))
    used_keys.insert(writer.keys.begin(), writer.keys.end());
  std::map<std::string, ShardEntry> entries;
  for (auto& [name, entry] : load_children<ShardEntry>(store_, kShardNamesKey))
    entries.emplace(entry.object, entry);
  // A name whose removal is not durable could return after a power loss, without its content.
  if (std::ranges::count(store_.list_children("shards"), "names") > 0) store_.sync_records(kShardNamesKey);

  ShardUsage usage = get_usage();
  add_unresolved_contents(usage);
  std::erase_if(usage.possible_bases, [&](const auto& base) { return !entries.contains(base.first); });
  Scan scan;
  for (const auto& [object, digest] : usage.possible_bases) {
    usage.file_digests.insert(digest);
    scan.base_objects.insert(object);
  }
  scan.retained_digests = usage.file_digests;
  std::set<std::string> inline_keys;  // Locations that need not exist.
  for (const auto& [object, entry] : entries) {
    if (entry.is_inline) inline_keys.insert(format_location_key(entry.content.payload_sha256));
    usage.add_content(entry.content);
    scan.retained_digests.erase(entry.content.sha256);
  }
  mark_used_records(store_, inventory, usage, used_keys);
  mark_recompressed_payloads(store_, inventory, usage, used_keys);
  const auto add_unused_keys = [&](const char* parent_key, const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      if (!used_keys.contains(join_key(parent_key, name)))
        scan.unused_keys.insert(join_key(parent_key, name));
    }
  };
  add_unused_keys(kShardCheckpointsKey, inventory.checkpoint_names);
  add_unused_keys(kShardDeltasKey, inventory.delta_names);
  add_unused_keys(kShardRecompressedKey, inventory.recompressed_names);
  add_unused_keys(kShardLocationsKey, inventory.location_names);
  add_orphaned_objects(store_, inventory, used_keys, inline_keys, scan.unused_keys);
  classify_retirements(entries, scan);
  return scan;
}

void ShardCollection::classify_retirements(const std::map<std::string, ShardEntry>& entries,
                                           Scan& scan) const {
  const auto is_named = [&](const ShardEntry& entry) {
    return entries.contains(entry.object) && entries.at(entry.object) == entry;
  };
  const auto is_retained = [&](const ShardEntry& entry) {
    return scan.retained_digests.contains(entry.content.sha256);
  };
  for (const auto& [name, retirement] : retirements_) {
    if (retirement.deletion_time && std::ranges::any_of(retirement.entries, is_named)) {
      scan.has_unfinished_deletion = true;
    } else if (std::ranges::none_of(retirement.entries, is_retained)) {
      scan.finished_retirements.insert(name);
    }
  }
}

void ShardCollection::remove_keys(const std::vector<std::string>& keys) {
  std::vector<BlockingJob> jobs;
  jobs.reserve(keys.size());
  for (const std::string& key : keys) jobs.emplace_back([&] { remove_key(store_, key); });
  store_.run_jobs(jobs);
}

void ShardCollection::release_lock() {
  if (!may_hold_lock_) return;
  if (const auto lock = load_record<CollectorLock>(store_, kShardLockKey);
      lock && store_.is_staged_by_process(lock->owner))
    store_.remove_record(kShardLockKey);
  may_hold_lock_ = false;
}

}  // namespace obt
