#include "archive/archive_copy.h"

#include <mutex>
#include <ranges>

#include "archive/archive_identity.h"
#include "archive/published_files.h"
#include "core/parallel_jobs.h"
#include "manifest/hash_chain.h"
#include "publication/publication_log.h"
#include "shards/shard_records.h"
#include "shards/shard_store.h"

namespace obt {
namespace {

constexpr int kRecordThreadCount = 32;  // A record's time is the latency of the store.
constexpr int kObjectThreadCount = 8;
// Parts grow, so that an object of unknown size reaches 4 TB within kMaximumPartCount.
constexpr std::size_t kPartsPerSizeStep = 100;
constexpr const char* kFirstCopyKey = "probes/first-copy";  // Exists until the destination has an identity.

using KeyList = std::vector<std::string>;

// The keys that are `depth` levels below `key`.
KeyList list_keys(ObjectStore& store, const std::string& key, int depth) {
  if (depth == 0) return {key};
  KeyList keys;
  for (const std::string& name : store.list_children(key))
    std::ranges::move(list_keys(store, fmt::format("{}/{}", key, name), depth - 1), std::back_inserter(keys));
  return keys;
}

// The records that can be replaced or removed. Bases and the shard index are omitted, because gateways
// rebuild them.
KeyList list_mutable_records(ObjectStore& store) {
  std::map<std::string, int> depths = {{"plans", 1}, {"decommissioned", 1}, {"restores", 1}, {"spill", 2}};
  for (const std::string& key : list_keys(store, "shards", 1)) depths[key] = 1;
  for (const Path& key : {Path(kShardDataKey), Path(kShardWritersKey), Path(kShardIndexKey),
                          Path(kShardIndexersKey), Path(kShardLockKey).parent_path()})
    depths.erase(key);
  KeyList keys;
  for (const auto& [key, depth] : depths)
    std::ranges::move(list_keys(store, key, depth), std::back_inserter(keys));
  std::ranges::sort(keys);
  return keys;
}

KeyList list_sorted_children(ObjectStore& store, const std::string& key) {
  KeyList keys = list_keys(store, key, 1);
  std::ranges::sort(keys);
  return keys;
}

// The objects that the record at `key` names, if it is a shard's location.
KeyList list_located_keys(ObjectStore& store, const std::string& key) {
  if (!key.starts_with(kShardLocationsKey)) return {};
  const auto location = load_intact_record<LocationRecord>(store, key);
  if (!location || location->payload_key.empty()) return {};
  return {location->payload_key, location->chain_key};
}

void visit_in_parallel(const KeyList& keys, int thread_count,
                       const std::function<void(const std::string&)>& visitor) {
  run_parallel_jobs(
      keys.size(), [&](std::size_t index) { visitor(keys[index]); }, thread_count);
}

class ArchiveCopier {
 public:
  ArchiveCopier(ObjectStore& source, ObjectStore& destination) : source_(source), destination_(destination) {}

  ArchiveCopyResult copy_all() && {
    check_destination();
    claim_destination();
    KeyList log_records = list_keys(source_, kEpochsKey, 1);
    for (const std::string& log_key : list_log_keys(source_)) {
      const KeyList keys = list_keys(source_, log_key, 1);
      // An intent without a commit names staged objects, which only the source has.
      std::ranges::copy_if(keys, std::back_inserter(log_records), [&](const std::string& key) {
        return !key.ends_with(".intent") ||
               std::ranges::binary_search(keys, Path(key).replace_extension("commit").native());
      });
    }
    copy_files(log_records);
    mirror_shards_and_records();
    const std::set<std::string> absent_records =
        destination_.find_absent_objects({log_records.begin(), log_records.end()});
    visit_in_parallel({absent_records.begin(), absent_records.end()}, kRecordThreadCount,
                      std::bind_front(&ArchiveCopier::copy_record, this));
    remove_deleted_files();
    // The identity is last, so that no gateway uses a first copy that is incomplete.
    for (const std::string& key : list_keys(source_, kIdCopiesKey, 1)) copy_record(key);
    copy_record(kIdentityKey);
    destination_.remove_record(kFirstCopyKey);
    return std::move(result_);
  }

 private:
  void check_destination() const {
    if (!source_.read_record(kIdentityKey))
      throw Error(ErrorCode::kNotFound, "{} does not exist, so the source is no archive",
                  source_.format_location(kIdentityKey));
    KeyList keys = list_keys(destination_, kEpochsKey, 1);
    keys.emplace_back(kIdentityKey);
    for (const std::string& log_key : list_log_keys(destination_)) {
      KeyList records = list_keys(destination_, log_key, 1);
      std::erase_if(records, [](const std::string& key) {
        return key.ends_with(".intent") || key.ends_with(kSnapshotSuffix);
      });
      if (!records.empty()) keys.push_back(records.back());
    }
    for (const std::string& key : keys) {
      const std::optional<Bytes> copy = destination_.read_record(key);
      const std::optional<Bytes> original = source_.read_record(key);
      // A deletion's record changes when the deletion is finished.
      if (!copy || copy == original || (original && key.starts_with(kDeletionLogKey))) continue;
      throw Error(
          ErrorCode::kAlreadyExists,
          "{} is not from the source, so the destination is newer or another archive: copy to an empty store",
          destination_.format_location(key));
    }
  }

  // A copy removes the records that the source lacks, so these must not be somebody's own files.
  void claim_destination() const {
    if (destination_.read_record(kIdentityKey) || destination_.read_record(kFirstCopyKey)) return;
    for (const KeyList& keys :
         {list_mutable_records(destination_), list_keys(destination_, kShardDataKey, 1)}) {
      if (keys.empty()) continue;
      throw Error(ErrorCode::kAlreadyExists,
                  "{} exists, but the destination is no archive: copy to an empty store",
                  destination_.format_location(keys.front()));
    }
    destination_.create_record(kFirstCopyKey, as_bytes("incomplete"));
  }

  void copy_files(const KeyList& log_records) {
    std::map<std::string, ObjectDescriptor> files;
    visit_in_parallel(log_records, kRecordThreadCount, [&](const std::string& key) {
      const std::optional<Bytes> bytes = key.ends_with(".commit") ? source_.read_record(key) : std::nullopt;
      if (!bytes) return;
      const auto commit = decode_record<CommitRecord>(key, *bytes);
      const std::scoped_lock lock(mutex_);
      for (const Decision& decision : commit.decisions) {
        const Manifest& manifest = decision.manifest;
        const bool has_file =
            decision.kind == DecisionKind::kPublish || decision.kind == DecisionKind::kRecover;
        if (!has_file || !manifest.content || is_supply_stream(manifest.stream)) continue;
        const std::string file_key =
            format_decided_key(Path(key).parent_path().filename(), manifest, decision.sequence);
        files[file_key] = {file_key, manifest.content->sha256, manifest.content->is_directory};
      }
    });
    const auto all_keys = std::views::keys(files);
    const std::set<std::string> new_keys =
        destination_.find_absent_objects({all_keys.begin(), all_keys.end()});
    std::map<std::string, std::string> errors;
    KeyList keys;
    std::ranges::set_difference(new_keys, list_deleted_keys(source_), std::back_inserter(keys));
    visit_in_parallel(keys, kObjectThreadCount, [&](const std::string& key) {
      const std::optional<Error> error = try_copy_object(files.at(key), format_hex(files.at(key).sha256));
      const std::scoped_lock lock(mutex_);
      if (error) errors[key] = error->what();
    });
    if (errors.empty()) return;
    for (const std::string& key : list_deleted_keys(source_)) errors.erase(key);  // Deleted meanwhile.
    std::ranges::copy(std::views::values(errors), std::back_inserter(result_.errors));
  }

  // A shard's records are read before its data is listed, and written after that is copied.
  void mirror_shards_and_records() {
    for (const std::string& key : list_keys(destination_, kShardIndexersKey, 1))
      destination_.remove_record(key);
    const KeyList record_keys = list_mutable_records(source_);
    std::map<std::string, Bytes> changed_records;
    std::map<std::string, std::string> location_keys;  // By the key of a payload or chain.
    visit_in_parallel(record_keys, kRecordThreadCount, [&](const std::string& key) {
      std::optional<Bytes> bytes = source_.read_record(key);
      if (!bytes) return;
      const KeyList data_keys = list_located_keys(source_, key);
      const bool is_changed = bytes != destination_.read_record(key);
      if (is_changed && !key.starts_with("shards/")) return destination_.replace_record(key, *bytes);
      const std::scoped_lock lock(mutex_);
      for (const std::string& data_key : data_keys) location_keys[data_key] = key;
      if (is_changed) changed_records[key] = *std::move(bytes);
    });
    for (const auto& [key, error] : copy_shard_data(location_keys)) {
      changed_records.erase(location_keys.at(key));
      // Otherwise it was just collected or replaced.
      if (std::ranges::count(list_located_keys(source_, location_keys.at(key)), key) > 0)
        result_.errors.push_back(error);
    }
    const auto changed_keys = std::views::keys(changed_records);
    visit_in_parallel(
        {changed_keys.begin(), changed_keys.end()}, kRecordThreadCount,
        [&](const std::string& key) { destination_.replace_record(key, changed_records.at(key)); });
    if (source_.list_children(kShardNamesKey).empty() && !location_keys.empty() &&
        !destination_.list_children(kShardNamesKey).empty())
      return result_.errors.push_back(source_.format_location(kShardNamesKey) +
                                      " is empty, although shard data remains");
    remove_unused_records(subtract_keys(list_mutable_records(destination_), record_keys));
    remove_unused_data(subtract_keys(list_sorted_children(destination_, kShardDataKey),
                                     list_sorted_children(source_, kShardDataKey)));
  }

  // Returns an error for each key of location_keys that is absent or damaged in the source.
  std::map<std::string, std::string> copy_shard_data(
      const std::map<std::string, std::string>& location_keys) {
    const KeyList source_data = list_sorted_children(source_, kShardDataKey);
    std::map<std::string, std::string> errors;
    for (const auto& [key, location_key] : location_keys) {
      if (!std::ranges::binary_search(source_data, Path(key).parent_path().native()))
        errors[key] = source_.format_location(key) + " does not exist";
    }
    const auto copy_children = [&](const std::string& parent_key) {
      for (const std::string& key : list_keys(source_, parent_key, 1)) {
        const bool is_located = location_keys.contains(key);
        // A location is named after its payload's SHA-256.
        const Path location_key = is_located && key.ends_with("/payload") ? location_keys.at(key) : "";
        const std::optional<Error> error = try_copy_object({key}, location_key.filename());
        const std::scoped_lock lock(mutex_);
        if (error && is_located) errors[key] = error->what();
      }
    };
    visit_in_parallel(subtract_keys(source_data, list_sorted_children(destination_, kShardDataKey)),
                      kObjectThreadCount, copy_children);
    return errors;
  }

  // A location that a name still needs has vanished from the source, so it stays in the destination.
  void remove_unused_records(const KeyList& keys) {
    std::set<std::string> unused_keys(keys.begin(), keys.end());
    if (std::ranges::any_of(keys,
                            [](const std::string& key) { return key.starts_with(kShardLocationsKey); })) {
      visit_in_parallel(subtract_keys(list_sorted_children(destination_, kShardNamesKey), keys),
                        kRecordThreadCount, [&](const std::string& key) {
                          const auto entry = load_intact_record<ShardEntry>(destination_, key);
                          const std::scoped_lock lock(mutex_);
                          if (entry) unused_keys.erase(format_location_key(entry->content.payload_sha256));
                        });
    }
    for (const std::string& key : unused_keys) destination_.remove_record(key);
  }

  // So does data that a location still names.
  void remove_unused_data(const KeyList& parent_keys) {
    if (parent_keys.empty()) return;
    std::set<std::string> unused_keys(parent_keys.begin(), parent_keys.end());
    visit_in_parallel(list_keys(destination_, kShardLocationsKey, 1), kRecordThreadCount,
                      [&](const std::string& key) {
                        const KeyList data_keys = list_located_keys(destination_, key);
                        const std::scoped_lock lock(mutex_);
                        for (const std::string& data_key : data_keys)
                          unused_keys.erase(Path(data_key).parent_path());
                      });
    for (const std::string& parent_key : unused_keys) {
      for (const std::string& key : list_keys(destination_, parent_key, 1)) destination_.remove_object(key);
    }
  }

  static KeyList subtract_keys(const KeyList& minuend, const KeyList& subtrahend) {
    KeyList difference;
    std::ranges::set_difference(minuend, subtrahend, std::back_inserter(difference));
    return difference;
  }

  void remove_deleted_files() {
    const std::set<std::string> keys = list_deleted_keys(destination_);
    const std::set<std::string> absent_keys = destination_.find_absent_objects(keys);
    for (const std::string& key : keys) {
      if (absent_keys.contains(key)) continue;
      destination_.remove_object(key);
      ++result_.removed_count;
    }
  }

  void copy_record(const std::string& key) const {
    if (const std::optional<Bytes> bytes = source_.read_record(key)) destination_.replace_record(key, *bytes);
  }

  // Returns the error if the source's object is absent or damaged. expected_sha256 is empty if it is unknown.
  std::optional<Error> try_copy_object(const ObjectDescriptor& descriptor,
                                       const std::string& expected_sha256) {
    const std::string staging_name = destination_.create_staging_name();
    try {
      const std::unique_ptr<ObjectWriter> writer = destination_.begin_object(staging_name, descriptor);
      const std::uint64_t size_bytes = write_parts(descriptor, expected_sha256, *writer);
      destination_.run_jobs(writer->begin_unpacking());
      if (!destination_.expose_object(writer->finish_object(), StagingOrigin::kThisProcess))
        throw Error(ErrorCode::kAlreadyExists, "cannot create {}",
                    destination_.format_location(descriptor.key));
      destination_.discard_staging(staging_name);
      const std::scoped_lock lock(mutex_);
      ++result_.copied_count;
      result_.copied_bytes += size_bytes;
      return std::nullopt;
    } catch (const Error& error) {
      destination_.discard_staging(staging_name);
      if (error.get_code() == ErrorCode::kNotFound || error.get_code() == ErrorCode::kMalformedData)
        return error;
      throw;
    }
  }

  std::uint64_t write_parts(const ObjectDescriptor& descriptor, const std::string& expected_sha256,
                            ObjectWriter& writer) const {
    Sha256Hasher hasher;
    Bytes part;
    std::size_t part_index = 0;
    std::uint64_t offset = 0;
    const auto flush_part = [&] {
      writer.write_part(part_index++, offset, part);
      offset += part.size();
      part.clear();
    };
    source_.read_object(descriptor, [&](ByteView bytes) {
      hasher.append_bytes(bytes);
      while (!bytes.empty()) {
        const std::size_t part_bytes = kMinimumPartBytes * (1 + part_index / kPartsPerSizeStep);
        const ByteView head = bytes.first(std::min(bytes.size(), part_bytes - part.size()));
        part.insert(part.end(), head.begin(), head.end());
        bytes = bytes.subspan(head.size());
        if (part.size() == part_bytes) flush_part();
      }
    });
    if (!part.empty() || part_index == 0) flush_part();
    if (expected_sha256.empty() || expected_sha256 == format_hex(hasher.get_digest())) return offset;
    throw Error(ErrorCode::kMalformedData, "{} is corrupt: sha256={}, expected {}",
                source_.format_location(descriptor.key), format_hex(hasher.get_digest()), expected_sha256);
  }

  ObjectStore& source_;
  ObjectStore& destination_;
  std::mutex mutex_;
  ArchiveCopyResult result_;
};

}  // namespace

ArchiveCopyResult copy_archive(ObjectStore& source, ObjectStore& destination) {
  return ArchiveCopier(source, destination).copy_all();
}

}  // namespace obt
