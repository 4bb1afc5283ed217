// The destination gets the source's versions in addition to its own, each after its payload. So a shard
// leaves it only through a later version or a record of its deletion, whatever the source has lost.
#include "archive/backup/shard_copy.h"

#include <ranges>

#include "archive/shards/shard_deletion.h"
#include "archive/shards/shard_locations.h"
#include "archive/shards/shard_payload.h"
#include "archive/shards/shard_sweeper.h"
#include "archive/shards/shard_versions.h"

namespace obt {
namespace {

constexpr int kMaximumAttemptCount = 20;  // For a name that is replaced faster than it is copied.

// Gateways remove the children of these keys without a record. None holds a name or content.
constexpr std::array kTransientParentKeys{kShardJobsKey, kPulledBasesKey, kShardRetirementsKey,
                                          kShardSequenceKey};
constexpr std::array kOtherParentKeys{kShardCheckpointsKey, kShardDeltasKey, kShardRecompressedKey,
                                      kShardDeletionsKey};

// Empty for a name with one component.
std::string get_first_prefix(const ShardEntry& entry) {
  return entry.object.substr(0, entry.object.find('/') + 1);
}

// Whether the last of `versions` is committed or deleted, and is the last of `copies` too.
bool is_last_version_copied(const NameVersions& versions, const NameVersions& copies) {
  if (versions.empty() || copies.empty()) return false;
  const auto& [version, records] = *versions.rbegin();
  const auto& [copied_version, copied_records] = *copies.rbegin();
  return version == copied_version && !records.is_pending() && !copied_records.is_pending() &&
         records.has_tombstone == copied_records.has_tombstone;
}

bool has_all_records(const NameVersions& versions, const NameVersions& copies) {
  return std::ranges::all_of(copies, [&](const auto& entry) {
    const auto& [version, copied_records] = entry;
    const VersionRecords records = versions.contains(version) ? versions.at(version) : VersionRecords();
    return records.has_intent >= copied_records.has_intent && records.has_put >= copied_records.has_put &&
           records.has_tombstone >= copied_records.has_tombstone;
  });
}

class ShardCopier {
 public:
  explicit ShardCopier(StoreCopier& copier) : copier_(copier) {}

  void copy_shards() {
    if (copier_.trusts_destination()) copied_names_ = list_all_versions(destination_);
    std::map<std::string, NameVersions> names = copy_live_names();
    if (!deletions_.empty() && !copier_.get_options().is_mirror) find_unreplaced_shards();
    const auto tombstone_keys = std::views::keys(deletions_);
    copier_.visit_in_parallel({tombstone_keys.begin(), tombstone_keys.end()}, kRecordThreadCount,
                              [this](const std::string& key) {
                                if (!lacks_successor(deletions_.at(key)))
                                  copier_.run_job(key, [&] { write_tombstone(key, deletions_.at(key)); });
                              });
    copy_unnamed_payloads();
    for (const char* parent_key : kOtherParentKeys) copy_children(parent_key);
    for (const char* parent_key : kTransientParentKeys) copy_children(parent_key);
    if (names.empty() && source_.list_children(kShardDeletionsKey).empty())
      return;  // It may have lost shards/.
    for (const auto& [name_hash, copies] : copied_names_)
      should_sweep_ |= !has_all_records(names[name_hash], copies);
    copier_.run_job("shards", [this] { remove_obsolete_keys(); });
  }

  void copy_names(const std::vector<std::string>& objects, LostShardPolicy policy,
                  const std::vector<Sha256Digest>& payload_digests) {
    lost_shard_policy_ = policy;
    // The caller confirms these shards to a client, or deletes their predecessors.
    should_verify_copies_ |= policy == LostShardPolicy::kReport;
    std::set<std::string> name_hashes;
    for (const std::string& object : objects) name_hashes.insert(compute_name_hash(object));
    copier_.visit_in_parallel({name_hashes.begin(), name_hashes.end()}, kRecordThreadCount,
                              std::bind_front(&ShardCopier::copy_name, this));
    const auto tombstone_keys = std::views::keys(deletions_);
    copier_.visit_in_parallel({tombstone_keys.begin(), tombstone_keys.end()}, kRecordThreadCount,
                              [this](const std::string& key) { write_tombstone(key, deletions_.at(key)); });
    const auto file_digests = std::views::transform(
        copied_file_digests_, [](const Sha256Digest& digest) { return format_hex(digest); });
    copier_.visit_in_parallel({file_digests.begin(), file_digests.end()}, kRecordThreadCount,
                              std::bind_front(&ShardCopier::copy_encoding_state, this));
    for (const Sha256Digest& digest : payload_digests) copy_optional_payload(digest);
    if (policy == LostShardPolicy::kReport) copy_children(kShardSequenceKey);
  }

 private:
  // A job's result is stored before the job is removed, so the destination gets at least one of them.
  void copy_encoding_state(const std::string& file_digest) {
    for (const std::string& key : list_revision_keys(source_, kShardCheckpointsKey, file_digest))
      copier_.copy_expendable_record(key, std::nullopt);
    for (const std::string& name : source_.list_prefixed_children(kShardJobsKey, file_digest))
      copier_.copy_expendable_record(join_key(kShardJobsKey, name), std::nullopt);
    const std::string key = format_recompressed_key(parse_digest(file_digest));
    const std::optional<Bytes> record = copier_.read_intact_record(source_, key);
    if (!record || copier_.read_intact_record(destination_, key) == record) return;
    copy_optional_payload(decode_record<Content>(key, *record).payload_sha256);
    copier_.write_record(key, *record);
  }

  // No shard is lost with it, and the collector may be removing it.
  void copy_optional_payload(const Sha256Digest& sha256) {
    const std::optional<Error> error = copier_.try_job([&] { copy_payload(sha256); });
    if (error && !is_data_lost(*error)) copier_.report_error(format_location_key(sha256), *error);
  }

  // A shard may be deleted in favor of one that was put after the listing, so each pass that finds a deletion
  // is followed by another. Returns the last listing.
  std::map<std::string, NameVersions> copy_live_names() {
    std::map<std::string, NameVersions> names;
    for (int pass_count = 1;; ++pass_count) {
      for (const char* parent_key : {kShardRetirementsKey, kShardDeletionsKey})
        retirement_keys_[parent_key] = source_.list_descendants(parent_key, 1);
      auto previous_names = std::exchange(names, list_all_versions(source_));
      KeyList name_hashes;
      for (const auto& [name_hash, versions] : names) {
        const bool is_changed =
            !previous_names.contains(name_hash) || previous_names.at(name_hash) != versions;
        const bool is_copied = copied_names_.contains(name_hash) &&
                               is_last_version_copied(versions, copied_names_.at(name_hash));
        if (is_changed && !is_copied && !finished_hashes_.contains(name_hash))
          name_hashes.push_back(name_hash);
      }
      auto previous_deletions = std::exchange(deletions_, {});
      copier_.visit_in_parallel(name_hashes, kRecordThreadCount,
                                std::bind_front(&ShardCopier::copy_name, this));
      const bool is_last_pass = deletions_.empty() || pass_count == kMaximumAttemptCount;
      if (is_last_pass) {
        for (const ShardEntry& entry : std::views::values(deletions_)) add_uncopied_shard(entry);
      }
      deletions_.merge(previous_deletions);
      if (is_last_pass) return names;
    }
  }

  // The entry of a damaged record is empty, and may be any shard.
  void add_uncopied_shard(const ShardEntry& entry) {
    has_unknown_uncopied_shard_ |= entry.object.empty();
    std::uint64_t& number = uncopied_put_numbers_[get_first_prefix(entry)];
    number = std::max(number, get_put_number(entry));
  }

  // A successor may have been deleted before it was copied, or be damaged in the destination.
  void find_unreplaced_shards() {
    std::map<std::string, std::uint64_t> successor_numbers;  // By prefix.
    std::set<std::string> unconditional_keys;  // Of the tombstones whose deletion needs no successor.
    for (const auto& [parent_key, keys] : retirement_keys_) {
      for (const std::string& key : copier_.omit_copied_keys(keys, parent_key)) {
        const Retirement deletion = load_intact_record<Retirement>(source_, key).value_or(Retirement());
        const std::string& prefix = deletion.successor_prefix;
        for (const ShardEntry& entry : deletion.entries) {
          if (prefix.empty()) {
            unconditional_keys.insert(format_tombstone_key(entry));
            continue;
          }
          if (destination_.find_absent_objects({format_entry_key(entry)}).size() == 1 ||
              destination_.find_absent_objects({format_tombstone_key(entry)}).empty())
            continue;
          if (!successor_numbers.contains(prefix)) successor_numbers[prefix] = find_intact_put_number(prefix);
          if (successor_numbers.at(prefix) <= get_put_number(entry))
            unreplaced_keys_.insert(format_tombstone_key(entry));
        }
      }
    }
    for (const std::string& key : unconditional_keys) unreplaced_keys_.erase(key);
  }

  // Of the newest of the source's shards below `prefix` that is intact in the destination, or 0.
  std::uint64_t find_intact_put_number(const std::string& prefix) {
    const std::vector<ShardEntry> shards = list_shards(source_, prefix);
    const std::vector<std::string> names = list_newest_shards(shards, shards.size());
    for (const std::string& name : std::views::reverse(names)) {
      std::optional<ShardEntry> copy;
      const std::optional<Error> error = copier_.try_job([&] {
        copy = find_shard_entry(destination_, name);
        if (copy) verify_shard_payload(destination_, copy->content, name);
      });
      if (copy && !error) return get_put_number(*copy);
    }
    return 0;
  }

  // Whether the destination lacks a shard in whose favor deleted_entry may have been deleted.
  bool lacks_successor(const ShardEntry& deleted_entry) const {
    if (!unreplaced_keys_.empty() && unreplaced_keys_.contains(format_tombstone_key(deleted_entry)))
      return true;
    if (has_unknown_uncopied_shard_ || deleted_entry.object.empty()) return !uncopied_put_numbers_.empty();
    const auto number = uncopied_put_numbers_.find(get_first_prefix(deleted_entry));
    return number != uncopied_put_numbers_.end() && number->second >= get_put_number(deleted_entry);
  }

  // The collector may remove a version while it is copied, so an error counts only if it repeats for one
  // version.
  void copy_name(const std::string& name_hash) {
    NameState state;
    for (int attempt_count = 1;; ++attempt_count) {
      const NameState previous_state = state;
      const std::optional<Error> error = copier_.try_job([&] {
        const NameVersions versions = list_name_versions(source_, name_hash);
        state = read_durable_states(source_, {{name_hash, versions}}).at(name_hash);
        if (state == NameState()) return;
        require_no_later_version(name_hash, state);
        state.entry ? copy_entry(*state.entry) : read_tombstone(name_hash, state.version);
        copy_replaced_inline_payloads(name_hash, versions, state.version);
      });
      if (error && (attempt_count == 1 || (state != previous_state && attempt_count < kMaximumAttemptCount)))
        continue;
      const std::scoped_lock lock(mutex_);
      if (error || state.entry) finished_hashes_.insert(name_hash);
      if (!error && state.entry) copied_file_digests_.insert(state.entry->content.sha256);
      if (!error || (lost_shard_policy_ == LostShardPolicy::kIgnore && is_data_lost(*error))) return;
      if (state.entry || state.version.empty()) add_uncopied_shard(state.entry.value_or(ShardEntry()));
      const std::string subject =
          state.entry ? fmt::format("shard '{}'", state.entry->object) : "a shard's name";
      return copier_.report_error(subject, Error(error->get_code(), "{}: {}", subject, error->what()));
    }
  }

  // Otherwise a restore would not give the source's version.
  void require_no_later_version(const std::string& name_hash, const NameState& state) const {
    const NameVersions versions = list_name_versions(destination_, name_hash);
    if (versions.upper_bound(state.version) != versions.end() &&
        read_name_state(destination_, name_hash, versions).version > state.version)
      throw Error(ErrorCode::kAlreadyExists,
                  "the destination has a later put or deletion of it: repeat that at the source, or copy to "
                  "an empty store");
  }

  Bytes read_source_record(const std::string& key) const {
    std::optional<Bytes> record = source_.read_record(key);
    if (!record) throw Error(ErrorCode::kNotFound, "{} does not exist", source_.format_location(key));
    unwrap_record(source_.format_location(key), *record);
    return *std::move(record);
  }

  void write_changed_record(const std::string& key, const Bytes& record) const {
    if (copier_.read_intact_record(destination_, key) != record) copier_.write_record(key, record);
  }

  void copy_entry(const ShardEntry& entry) {
    const std::string key = format_entry_key(entry);
    const Bytes bytes = read_source_record(key);
    auto record = decode_record<NameRecord>(key, bytes);
    if (!record.is_inline) copy_payload(record.content.payload_sha256);
    if (copier_.read_intact_record(destination_, key) == bytes) return;
    if (destination_.find_absent_objects({key}).empty()) return destination_.replace_record(key, bytes);
    write_shard_version(destination_, entry, std::move(record.inline_payload));
  }

  void read_tombstone(const std::string& name_hash, const std::string& version) {
    const std::string key = format_version_key(name_hash, version, kTombstoneSuffix);
    // If the record is damaged, its key still deletes the version.
    const std::optional<ShardEntry> entry = load_intact_record<ShardEntry>(source_, key, ShardEntry());
    if (!entry) throw Error(ErrorCode::kNotFound, "{} does not exist", source_.format_location(key));
    const std::scoped_lock lock(mutex_);
    deletions_.emplace(key, *entry);
  }

  void write_tombstone(const std::string& key, const ShardEntry& entry) const {
    const auto write_record = [&] {
      if (!copier_.read_intact_record(destination_, key)) copier_.write_record(key, encode_record(entry));
    };
    if (try_write(write_record)) return;
    remove_name_records(destination_, entry, {});
    write_record();
  }

  // Pending pulls may need them after a move.
  void copy_replaced_inline_payloads(const std::string& name_hash, const NameVersions& versions,
                                     const std::string& current_version) const {
    KeyList keys;
    for (const auto& [version, records] : versions) {
      if (records.has_put && (version < current_version || records.has_tombstone))
        keys.push_back(format_version_key(name_hash, version, kPutRecordSuffix));
    }
    for (const std::string& key : keys) {
      const std::optional<Bytes> record = copier_.read_intact_record(source_, key);
      if (record && decode_record<ShardEntry>(key, *record).is_inline) write_changed_record(key, *record);
    }
  }

  // On return, the copy that the destination's readers prefer is intact.
  void copy_payload(const Sha256Digest& sha256) {
    PayloadPartition& partition = payload_partitions_.at(sha256.front() % payload_partitions_.size());
    const std::scoped_lock lock(partition.mutex);
    const CondemnedKeys condemned = load_condemned_keys(destination_);  // By another copy.
    if (partition.verified_digests.contains(sha256) && is_payload_retained(destination_, sha256, condemned))
      return;
    KeyList keys = list_location_keys(destination_, sha256);
    const auto intact_key = std::ranges::find_if(
        keys, [&](const std::string& key) { return is_destination_copy_intact(key, sha256, condemned); });
    std::string copied_key;
    if (intact_key == keys.end()) {
      read_any_copy(source_, sha256, [&](const std::string& key, const LocationRecord& location) {
        copy_location(key, location, sha256);
        copied_key = key;
      });
    } else if (copier_.get_options().verifies_source) {
      read_any_copy(source_, sha256, [&](const std::string&, const LocationRecord& location) {
        verify_copy(source_, location, sha256);
      });
    }
    for (const std::string& key : std::ranges::subrange(keys.begin(), intact_key)) {
      if (key != copied_key) remove_location(destination_, key);
    }
    partition.verified_digests.insert(sha256);
  }

  // A failed request says nothing about a remote object's bytes.
  bool is_destination_copy_intact(const std::string& key, const Sha256Digest& sha256,
                                  const CondemnedKeys& condemned) const {
    bool is_intact = false;
    const std::optional<Error> error = copier_.try_job([&] {
      const auto location = load_record<LocationRecord>(destination_, key);
      if (!location || !is_location_retained(destination_, key, condemned)) return;
      if (should_verify_copies_) verify_copy(destination_, *location, sha256);
      is_intact = true;
    });
    if (error && !is_data_lost(*error) && destination_.is_remote()) throw Error(*error);
    return is_intact;
  }

  void copy_location(const std::string& key, const LocationRecord& location, const Sha256Digest& sha256) {
    if (!location.is_inline()) {
      copier_.copy_object({location.payload_key, sha256});
      // A mirror may be in another region, from which reads are slow and billed.
      copier_.copy_object({location.hash_chain_key,
                           compute_hash_chain_sha256(copier_.get_options().is_mirror ? source_ : destination_,
                                                     location.payload_key, sha256)});
    }
    write_changed_record(key, encode_record(location));
  }

  // Those of pending pulls, deltas and recompression.
  void copy_unnamed_payloads() {
    KeyList keys;
    const LocationKeys locations = list_all_locations(source_);
    const LocationKeys copies =
        copier_.trusts_destination() ? list_all_locations(destination_) : LocationKeys();
    for (const auto& [sha256, location_keys] : locations) {
      if (!copies.contains(sha256)) keys.push_back(location_keys.front());
    }
    for (const auto& [sha256, copied_keys] : copies)
      should_sweep_ |= !locations.contains(sha256) || copied_keys.size() > 1;
    copier_.visit_in_parallel(keys, kRecordThreadCount, [&](const std::string& key) {
      copy_optional_payload(parse_digest(parse_revision_name(Path(key).filename())->digest));
    });
  }

  void copy_children(const std::string& parent_key) {
    // Gateways read only the keys of these. The others describe encodings and bases, or request a collection.
    const bool is_key_sufficient = parent_key == kShardSequenceKey;
    const bool has_retirements = retirement_keys_.contains(parent_key);
    const KeyList keys =
        has_retirements ? retirement_keys_.at(parent_key) : source_.list_descendants(parent_key, 1);
    copier_.visit_in_parallel(
        copier_.omit_copied_keys(keys, parent_key), kRecordThreadCount, [&](const std::string& key) {
          copier_.run_job(key, [&] {
            const std::optional<Bytes> record = copier_.read_intact_record(source_, key);
            if (record && has_retirements &&
                std::ranges::any_of(decode_record<Retirement>(key, *record).entries,
                                    std::bind_front(&ShardCopier::lacks_successor, this)))
              return;  // A gateway would finish this deletion after a restore.
            if (record) return write_changed_record(key, *record);
            if (parent_key == kShardDeletionsKey) return copier_.copy_record(key);
            copier_.copy_expendable_record(key,
                                           is_key_sufficient ? std::optional(wrap_record({})) : std::nullopt);
          });
        });
  }

  // The destination's children of parent_key that a listing of the source lacks.
  KeyList list_extra_keys(const std::string& parent_key) const {
    const KeyList copied_keys = destination_.list_descendants(parent_key, 1);
    KeyList keys;
    if (!copied_keys.empty())
      std::ranges::set_difference(copied_keys, source_.list_descendants(parent_key, 1),
                                  std::back_inserter(keys));
    return keys;
  }

  // Content goes if no name of the destination uses it, and the source no longer has it.
  void remove_obsolete_keys() {
    const auto is_in_source = [&](const std::string& key) {
      return source_.find_absent_objects({key}).empty();
    };
    for (const std::string parent_key : kTransientParentKeys) {
      KeyList keys = list_extra_keys(parent_key);
      if (parent_key == kShardSequenceKey && !keys.empty()) {
        const KeyList copied_keys = destination_.list_descendants(parent_key, 1);
        if (!copied_keys.empty()) std::erase(keys, copied_keys.back());
      }
      copier_.visit_in_parallel(keys, kRecordThreadCount, [&](const std::string& key) {
        if (!is_in_source(key)) destination_.remove_record(key);
      });
    }
    // A sweep reads every name, and removes only keys that the source lacks.
    for (const char* parent_key :
         {kShardDataKey, kShardCheckpointsKey, kShardDeltasKey, kShardRecompressedKey})
      should_sweep_ = should_sweep_ || !list_extra_keys(parent_key).empty();
    if (!should_sweep_) return;
    const auto get_usage = [&] {
      ShardUsage usage;
      for (const auto& [sha256, keys] : list_all_locations(source_)) usage.payload_digests.insert(sha256);
      return usage;
    };
    if (const std::optional<Error> error =
            copier_.try_job([&] { sweep_unused_keys(destination_, get_usage, is_in_source); }))
      throw Error(error->get_code(), "cannot remove unused content from {}: {}",
                  destination_.format_location("shards"), error->what());
  }

  struct PayloadPartition {
    std::mutex mutex;  // Names can share a payload, which one thread copies.
    std::set<Sha256Digest> verified_digests;
  };

  StoreCopier& copier_;
  ObjectStore& source_ = copier_.get_source();
  ObjectStore& destination_ = copier_.get_destination();
  std::map<std::string, NameVersions> copied_names_;  // Of a trusted destination, before this copy.
  LostShardPolicy lost_shard_policy_ = LostShardPolicy::kReport;
  bool should_verify_copies_ = !copier_.get_options().is_mirror || !copier_.trusts_destination();
  bool should_sweep_ = !copier_.trusts_destination();
  std::array<PayloadPartition, kObjectThreadCount> payload_partitions_;
  // The keys of Retirement records, by parent key. They are listed before the names, because a later record
  // may delete a shard in favor of one that the listing of the names lacks.
  std::map<std::string, KeyList> retirement_keys_;
  std::mutex mutex_;                             // Guards the remaining members while copy_name() runs.
  std::set<std::string> finished_hashes_;        // Of the names that are copied, or reported as errors.
  std::map<std::string, ShardEntry> deletions_;  // By the key of the tombstone.
  std::map<std::string, std::uint64_t> uncopied_put_numbers_;  // The highest, by get_first_prefix().
  bool has_unknown_uncopied_shard_ = false;
  std::set<std::string>
      unreplaced_keys_;  // The tombstones of pruned shards that the destination still needs.
  std::set<Sha256Digest> copied_file_digests_;
};

}  // namespace

void copy_shards(StoreCopier& copier) { ShardCopier(copier).copy_shards(); }

void copy_shard_names(StoreCopier& copier, const std::vector<std::string>& objects, LostShardPolicy policy,
                      const std::vector<Sha256Digest>& payload_digests) {
  ShardCopier(copier).copy_names(objects, policy, payload_digests);
}

}  // namespace obt
