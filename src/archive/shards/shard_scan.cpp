#include "archive/shards/shard_scan.h"

#include <ranges>

#include "archive/shards/shard_index.h"
#include "archive/shards/shard_locations.h"
#include "archive/shards/shard_versions.h"
#include "archive/shards/shard_write_guard.h"

namespace obt {
namespace {

// The records of a version that does not decide its name.
struct InactiveVersion {
  std::string intent_key;
  std::string put_key;  // Empty while the put is pending.
  bool is_superseded = false;
  std::optional<ShardEntry> entry;
};

class ShardScanner {
 public:
  explicit ShardScanner(ObjectStore& store) : store_(store) {}

  // Each source of references is read after the one that hands over to it: writers, then names, then pulls.
  ShardScan scan_store(const std::string& own_sweep_name, const ShardUsageReader& get_usage) && {
    read_inventory(own_sweep_name);
    for (const auto& [name, writer] : load_children<WriterRecord>(store_, kShardWritersKey))
      written_keys_.insert(writer.keys.begin(), writer.keys.end());
    read_names();
    usage_ = get_usage();
    mark_versions();
    mark_names();
    mark_checkpoints();
    mark_predecessors();
    mark_derived_payloads();
    mark_locations();
    mark_unlocated_objects();
    find_finished_sweeps();
    return std::move(scan_);
  }

 private:
  void read_inventory(const std::string& own_sweep_name) {
    sweeps_ = load_children<SweepRecord>(store_, kShardSweepsKey);
    sweeps_.erase(own_sweep_name);
    for (const auto& [name, sweep] : sweeps_)
      condemned_.key_hashes.insert(sweep.key_hashes.begin(), sweep.key_hashes.end());
    data_names_ = store_.list_children(kShardDataKey);
    locations_ = list_all_locations(store_);
    checkpoint_names_ = store_.list_children(kShardCheckpointsKey);
    delta_names_ = store_.list_children(kShardDeltasKey);
    recompressed_names_ = store_.list_children(kShardRecompressedKey);
  }

  void read_names() {
    const std::map<std::string, NameVersions> names = list_all_versions(store_);
    for (auto& [name_hash, state] : read_durable_states(store_, names)) {
      add_inactive_versions(name_hash, names.at(name_hash), state);
      if (state.entry) scan_.entries.emplace(state.entry->object, *state.entry);
    }
    std::vector<BlockingJob> jobs;
    jobs.reserve(versions_.size());
    for (InactiveVersion& version : versions_) jobs.emplace_back([&] { read_version_entry(version); });
    store_.run_jobs(jobs);
  }

  void add_inactive_versions(const std::string& name_hash, const NameVersions& versions,
                             const NameState& state) {
    for (const auto& [version, records] : versions) {
      if (records.has_tombstone && version < state.version)
        scan_.unused_keys.insert(format_version_key(name_hash, version, kTombstoneSuffix));
      const bool is_superseded = version < state.version || (version == state.version && !state.entry);
      // A committed version above the one that decides was aborted. Only its intent can go.
      if ((version == state.version && state.entry) ||
          !(records.has_intent || (records.has_put && is_superseded)))
        continue;
      versions_.push_back(
          {records.has_intent ? format_version_key(name_hash, version, kIntentRecordSuffix) : "",
           records.is_pending() ? "" : format_version_key(name_hash, version, kPutRecordSuffix),
           is_superseded});
    }
  }

  void read_version_entry(InactiveVersion& version) const {
    if (version.put_key.empty()) {
      version.entry = load_record<ShardEntry>(store_, version.intent_key);
      return;
    }
    if (!version.intent_key.empty())
      version.entry = load_intact_record<ShardEntry>(store_, version.intent_key);
    if (!version.entry) version.entry = load_intact_record<ShardEntry>(store_, version.put_key);
  }

  // A pull reads an inline payload from the version that it has looked up, and an unresolved one may have
  // any.
  void mark_versions() {
    for (const InactiveVersion& version : versions_) {
      const std::optional<ShardEntry>& entry = version.entry;
      if (entry && entry->is_inline) inline_digests_.insert(entry->content.payload_sha256);
      if (version.put_key.empty() && !version.is_superseded) {
        if (entry) pending_contents_.push_back(entry->content);
        continue;
      }
      if (entry && !entry->object.empty()) {
        const bool is_pulled =
            usage_.unresolved_objects.contains(entry->object) ||
            (entry->is_inline && usage_.payload_digests.contains(entry->content.payload_sha256));
        if (version.is_superseded && is_pulled) {
          usage_.add_content(entry->content);
          continue;
        }
        scan_.unused_keys.insert(format_index_key(*entry));
      }
      if (!version.intent_key.empty()) scan_.unused_keys.insert(version.intent_key);
      if (version.is_superseded && !version.put_key.empty()) scan_.unused_keys.insert(version.put_key);
    }
  }

  void mark_names() {
    for (const auto& [object, digest] : usage_.possible_bases) {
      if (!scan_.entries.contains(object)) continue;
      usage_.file_digests.insert(digest);
      scan_.base_objects.insert(object);
    }
    scan_.retained_digests = usage_.file_digests;
    for (const Content& content : pending_contents_) usage_.add_content(content);
    for (const auto& [object, entry] : scan_.entries) {
      if (entry.is_inline) inline_digests_.insert(entry.content.payload_sha256);
      usage_.add_content(entry.content);
      scan_.retained_digests.erase(entry.content.sha256);
    }
    for (const Sha256Digest& digest : usage_.file_digests) file_names_.insert(format_hex(digest));
  }

  // A checkpoint is needed as a file or as a base. Of its records with one payload, the highest revision
  // stays.
  void mark_checkpoints() {
    std::map<std::string, std::vector<std::string>> used_keys;  // By digest, the highest revision first.
    for (const std::string& child : checkpoint_names_ | std::views::reverse) {
      const std::optional<RevisionName> name = parse_revision_name(child);
      if (!name) continue;
      const std::string key = join_key(kShardCheckpointsKey, child);
      if (file_names_.contains(name->digest)) {
        used_keys[name->digest].push_back(key);
      } else if (!written_keys_.contains(join_key(kShardCheckpointsKey, name->digest))) {
        scan_.unused_keys.insert(key);
      }
    }
    std::vector<BlockingJob> jobs;
    for (const auto& keys : std::views::values(used_keys))
      jobs.emplace_back([&] { mark_checkpoint_revisions(keys); });
    store_.run_jobs(jobs);
  }

  void mark_checkpoint_revisions(const std::vector<std::string>& keys) {
    std::set<Sha256Digest> retained_payloads;
    for (const std::string& key : keys) {
      const auto record = retained_payloads.empty() ? load_record<CheckpointRecord>(store_, key)
                                                    : load_intact_record<CheckpointRecord>(store_, key);
      const std::scoped_lock lock(mutex_);
      if (!record || retained_payloads.contains(record->content.payload_sha256)) {
        if (!retained_payloads.empty()) scan_.unused_keys.insert(key);
        continue;
      }
      usage_.payload_digests.insert(record->content.payload_sha256);
      if (!condemned_.has_key(key)) retained_payloads.insert(record->content.payload_sha256);
    }
  }

  void mark_predecessors() {
    for (const std::string& name : store_.list_children(kShardJobsKey)) {
      if (!name.ends_with(kPredecessorSuffix)) continue;
      const std::string key = join_key(kShardJobsKey, name);
      const std::string digest = name.substr(0, kDigestDigitCount);
      if (!file_names_.contains(digest) && !written_keys_.contains(join_key(kShardRecompressedKey, digest))) {
        scan_.unused_keys.insert(key);
      } else if (const auto predecessor = load_intact_record<ShardEntry>(store_, key)) {
        usage_.payload_digests.insert(predecessor->content.payload_sha256);
      }
    }
  }

  // A delta is kept while both of its checkpoints are.
  void mark_derived_payloads() {
    mark_content_records(kShardDeltasKey, delta_names_, [&](const std::string& name) {
      const std::size_t index = name.find('-');
      return file_names_.contains(name.substr(0, index)) && file_names_.contains(name.substr(index + 1));
    });
    mark_content_records(kShardRecompressedKey, recompressed_names_,
                         [&](const std::string& name) { return file_names_.contains(name); });
  }

  void mark_content_records(const char* parent_key, const std::vector<std::string>& names,
                            const std::function<bool(const std::string&)>& is_used) {
    std::vector<std::string> used_names;
    for (const std::string& name : names) {
      if (is_used(name)) {
        used_names.push_back(name);
      } else if (!written_keys_.contains(join_key(parent_key, name))) {
        scan_.unused_keys.insert(join_key(parent_key, name));
      }
    }
    for (const auto& [name, content] : load_records<Content>(store_, parent_key, used_names)) {
      usage_.payload_digests.insert(content.payload_sha256);
      for (const PayloadVariant& variant : content.alternatives)
        usage_.payload_digests.insert(variant.payload_sha256);
    }
  }

  // A used payload keeps its highest complete copy that no other collector may delete, and those above it.
  void mark_locations() {
    std::vector<BlockingJob> jobs;
    for (const auto& [digest, keys] : locations_) {
      if (written_keys_.contains(format_location_key(digest))) continue;
      if (!usage_.payload_digests.contains(digest)) {
        scan_.unused_keys.insert(keys.begin(), keys.end());
      } else if (keys.size() > 1) {
        jobs.emplace_back([this, &keys = keys] {
          const auto survivor = std::ranges::find_if(
              keys, [&](const std::string& key) { return is_location_retained(store_, key, condemned_); });
          const std::scoped_lock lock(mutex_);
          if (survivor != keys.end()) scan_.unused_keys.insert(std::next(survivor), keys.end());
        });
      }
    }
    store_.run_jobs(jobs);
  }

  // An interrupted put leaves objects that no location names.
  void mark_unlocated_objects() {
    std::size_t location_count = 0;
    for (const std::string& key : locations_ | std::views::values | std::views::join)
      location_count += scan_.unused_keys.contains(key) ? 0 : 1;  // An unused one may have no objects left.
    if (data_names_.size() <= 2 * location_count) return;
    // If a location record is lost, its objects are the only copy of a shard.
    for (const Sha256Digest& digest : usage_.payload_digests) {
      if (!inline_digests_.contains(digest) && !locations_.contains(digest) &&
          !is_payload_retained(store_, digest, {}))
        return;
    }
    for (std::string& key : list_unlocated_objects(store_, data_names_)) {
      if (!written_keys_.contains(key)) scan_.unused_keys.insert(std::move(key));
    }
  }

  // The owner of another SweepRecord may be paused, so the record stays until it has nothing left to delete.
  void find_finished_sweeps() {
    if (sweeps_.empty()) return;
    CondemnedKeys existing;
    for (const std::string& key : locations_ | std::views::values | std::views::join) existing.add_key(key);
    for (const std::string& name : checkpoint_names_) existing.add_key(join_key(kShardCheckpointsKey, name));
    for (const std::string& name : data_names_) {
      for (const char* child : {"payload", "chain"})
        existing.add_key(fmt::format("{}/{}/{}", kShardDataKey, name, child));
    }
    for (const auto& [name, sweep] : sweeps_) {
      if (std::ranges::none_of(sweep.key_hashes,
                               [&](std::uint64_t hash) { return existing.key_hashes.contains(hash); }))
        scan_.finished_sweep_keys.push_back(join_key(kShardSweepsKey, name));
    }
  }

  ObjectStore& store_;
  std::mutex mutex_;  // For scan_ and usage_ in concurrent jobs.
  ShardScan scan_;
  ShardUsage usage_;
  std::map<std::string, SweepRecord> sweeps_;  // Of other collectors.
  CondemnedKeys condemned_;                    // Their union.
  std::vector<std::string> data_names_;
  LocationKeys locations_;
  std::vector<std::string> checkpoint_names_;
  std::vector<std::string> delta_names_;
  std::vector<std::string> recompressed_names_;
  std::set<std::string> written_keys_;
  std::vector<InactiveVersion> versions_;
  std::vector<Content> pending_contents_;
  std::set<Sha256Digest> inline_digests_;  // Payloads that need no location.
  std::set<std::string> file_names_;       // usage_.file_digests in hexadecimal.
};

// A record goes before what it refers to, except that a version's last record names its index key.
int get_removal_phase(const std::string& key) {
  if (key.starts_with(kShardVersionsKey)) return key.ends_with(kIntentRecordSuffix) ? 1 : 2;
  return is_content_key(key) && !key.starts_with(kShardCheckpointsKey) ? 3 : 0;
}

void remove_key(ObjectStore& store, const std::string& key) {
  if (key.starts_with(kShardDataKey)) return store.remove_object(key);
  if (key.starts_with(kShardCopiesKey)) return remove_location(store, key);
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

ShardScan scan_shards(ObjectStore& store, const std::string& own_sweep_name,
                      const ShardUsageReader& get_usage) {
  return ShardScanner(store).scan_store(own_sweep_name, get_usage);
}

void remove_unused_keys(ObjectStore& store, const std::vector<std::string>& keys) {
  std::map<int, std::vector<BlockingJob>> phases;
  for (const std::string& key : keys)
    phases[get_removal_phase(key)].emplace_back([&] { remove_key(store, key); });
  for (const auto& [phase, jobs] : phases) store.run_jobs(jobs);
}

bool is_content_key(const std::string& key) {
  return std::ranges::any_of(std::array{kShardCopiesKey, kShardDataKey, kShardCheckpointsKey},
                             [&](const char* parent_key) { return key.starts_with(parent_key); });
}

}  // namespace obt
