#include "archive/shard_copy.h"

#include <ranges>

#include "object_store/record_format.h"
#include "shards/shard_records.h"
#include "shards/shard_store.h"

namespace obt {
namespace {

// The records that can be replaced or removed. The shard index is omitted, because gateways rebuild it.
KeyList list_mutable_records(ObjectStore& store) {
  std::map<std::string, int> depths;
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

class ShardCopier {
 public:
  explicit ShardCopier(StoreCopier& copier) : copier_(copier) {}

  // A shard's records are read before its data is listed, and written after that is copied.
  void mirror_shards() {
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
      const std::scoped_lock lock(mutex_);
      for (const std::string& data_key : data_keys) location_keys[data_key] = key;
      if (is_changed) changed_records[key] = *std::move(bytes);
    });
    for (const auto& [key, error] : copy_shard_data(location_keys)) {
      changed_records.erase(location_keys.at(key));
      // Otherwise it was just collected or replaced.
      if (std::ranges::count(list_located_keys(source_, location_keys.at(key)), key) > 0)
        copier_.report_error(key, Error(ErrorCode::kMalformedData, "{}", error));
    }
    const auto changed_keys = std::views::keys(changed_records);
    visit_in_parallel(
        {changed_keys.begin(), changed_keys.end()}, kRecordThreadCount,
        [&](const std::string& key) { destination_.replace_record(key, changed_records.at(key)); });
    if (source_.list_children(kShardNamesKey).empty() && !location_keys.empty() &&
        !destination_.list_children(kShardNamesKey).empty())
      return copier_.report_error(kShardNamesKey,
                                  Error(ErrorCode::kNotFound, "it is empty, although shard data remains"));
    remove_unused_records(subtract_keys(list_mutable_records(destination_), record_keys));
    remove_unused_data(subtract_keys(list_sorted_children(destination_, kShardDataKey),
                                     list_sorted_children(source_, kShardDataKey)));
  }

 private:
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
        ObjectDescriptor descriptor{key};
        if (is_located && key.ends_with("/payload"))
          std::ranges::copy(parse_hex(Path(location_keys.at(key)).filename().native()),
                            descriptor.sha256.begin());
        const std::optional<Error> error = copier_.try_job([&] { copier_.copy_object(descriptor); });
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

  StoreCopier& copier_;
  ObjectStore& source_ = copier_.get_source();
  ObjectStore& destination_ = copier_.get_destination();
  std::mutex mutex_;
};

}  // namespace

void copy_shards(StoreCopier& copier) { ShardCopier(copier).mirror_shards(); }

}  // namespace obt
