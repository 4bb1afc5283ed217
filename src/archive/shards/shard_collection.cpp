#include "archive/shards/shard_collection.h"

#include "archive/shards/shard_versions.h"
#include "format/manifest/restore_path.h"

namespace obt {

void ShardCollection::recover_interrupted_work(const std::set<std::string>& active_gateways) {
  const auto has_owner_ended = [&](const std::string& name) {
    return store_.is_staged_by_owner(name) ? !store_.is_staged_by_process(name)
                                           : !active_gateways.contains(get_staging_owner(name));
  };
  bool has_aborted_work = false;
  for (const auto& [name_hash, versions] : list_all_versions(store_)) {
    for (const auto& [version, records] : versions) {
      if (!records.is_pending() || !has_owner_ended(get_version_owner(version))) continue;
      abort_shard_version(store_, name_hash, version);
      has_aborted_work = true;
    }
  }
  if (has_aborted_work) request_collection(store_, {});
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
  unused_retirement_names_.clear();
  sweeper_.remove_own_sweep();
}

void ShardCollection::run_pass(const ShardUsageReader& get_usage) {
  sweeper_.remove_own_sweep();
  load_retirements();
  if (!is_scan_due(get_usage)) return;
  is_scan_outdated_ = true;  // Until this pass has succeeded.
  std::set<std::string> candidate_keys = std::exchange(candidate_keys_, {});
  std::set<std::string> swept_names = std::exchange(unused_retirement_names_, {});
  ShardScan scan = sweeper_.sweep_keys(candidate_keys, [&] {
    ShardUsage usage = get_usage();
    add_unresolved_contents(usage);
    return usage;
  });
  candidate_keys_ = std::move(scan.unused_keys);
  retained_digests_ = std::move(scan.retained_digests);
  base_objects_ = std::move(scan.base_objects);
  if (!candidate_keys.empty()) swept_names.clear();
  is_scan_outdated_ = !remove_finished_retirements(scan.entries, swept_names);
}

// An entry may also have no content, or that of a restore, which can be encoded again.
bool ShardCollection::is_old_content(const ShardEntry& entry) const {
  return entry.put_time < retention_time_ && entry.content.sha256 != Sha256Digest() &&
         !parse_restore_path(entry.object);
}

bool ShardCollection::has_retained_old_content() const {
  return std::ranges::any_of(retirements_, [this](const auto& item) {
    return std::ranges::any_of(item.second.entries, std::bind_front(&ShardCollection::is_old_content, this));
  });
}

// A scan reads every name record, so it is repeated only if its result may differ.
bool ShardCollection::is_scan_due(const ShardUsageReader& get_usage) const {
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
      if (usage.unresolved_objects.contains(entry.object) || is_old_content(entry))
        usage.add_content(entry.content);
    }
  }
}

// Returns false if a deletion is unfinished. This pass has swept the content of the retirements swept_names.
bool ShardCollection::remove_finished_retirements(const std::map<std::string, ShardEntry>& entries,
                                                  const std::set<std::string>& swept_names) {
  const auto is_named = [&](const ShardEntry& entry) {
    return entries.contains(entry.object) && entries.at(entry.object) == entry;
  };
  const auto is_retained = [&](const ShardEntry& entry) {
    return retained_digests_.contains(entry.content.sha256);
  };
  bool are_deletions_finished = true;
  std::vector<std::string> keys;
  for (const auto& [name, retirement] : retirements_) {
    if (retirement.deletion_time && std::ranges::any_of(retirement.entries, is_named)) {
      are_deletions_finished = false;
    } else if (std::ranges::none_of(retirement.entries, is_retained)) {
      unused_retirement_names_.insert(name);
      if (!has_candidates() || swept_names.contains(name))
        keys.push_back(join_key(kShardRetirementsKey, name));
    }
  }
  // A restart forgets the candidates, and only a retirement makes the next process scan.
  if (has_candidates() && !keys.empty() && keys.size() == retirements_.size()) keys.pop_back();
  remove_unused_keys(store_, keys);
  return are_deletions_finished;
}

}  // namespace obt
