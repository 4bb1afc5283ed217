#include "migration/unversioned_shards.h"

#include "archive/shards/shard_deletion.h"
#include "archive/shards/shard_versions.h"

namespace obt {
namespace {

constexpr const char* kNamesKey = "shards/names";
constexpr const char* kLocationsKey = "shards/locations";
// The gateways that shared the store, the collector's lock, and the record that stopped release 0.3.0's
// collector.
constexpr const char* kIndexersKey = "shards/indexers";
constexpr std::array kObsoleteKeys{"shards/collector/lock", "shards/names/format"};

// The time orders the record against the one that a backup has. Every result is below
// "0000000000000000-legacy", the version in the tombstone that release 0.4.0 wrote for such a record.
std::string format_converted_version(std::optional<WallTime> put_time = std::nullopt) {
  const WallTime time = std::max(put_time.value_or(WallTime()), WallTime());
  return fmt::format("{:016x}-{:016x}", 0, time.time_since_epoch().count());
}

ShardEntry add_version(ShardEntry entry) {
  entry.version = format_converted_version(entry.put_time);
  return entry;
}

// On return, `record` is durable at `key`, even if another gateway has just created it.
void write_converted_record(ObjectStore& store, const std::string& key, const Bytes& record) {
  if (store.create_record(key, record)) return;
  if (store.read_record(key) != record) return store.replace_record(key, record);
  store.sync_records(Path(key).parent_path());
}

using RecordConverter = std::function<void(const std::string& digest, const Bytes& record)>;

// Removes each child of parent_key that is named by a digest alone, once convert_record() has returned.
void convert_children(ObjectStore& store, const std::string& parent_key,
                      const RecordConverter& convert_record) {
  std::vector<BlockingJob> jobs;
  for (const std::string& digest : store.list_children(parent_key)) {
    if (!is_digest(digest)) continue;
    jobs.emplace_back([&, digest] {
      const std::optional<Bytes> record = store.read_record(join_key(parent_key, digest));
      if (!record) return;  // Another gateway has converted it.
      convert_record(digest, *record);
      store.remove_record(join_key(parent_key, digest));
    });
  }
  store.run_jobs(jobs);
}

// The index key of an unversioned record ends with a checksum of its content and time.
std::string format_unversioned_index_key(const ShardEntry& entry) {
  const std::string key = format_index_key(entry);
  return fmt::format("{}-{:08x}", key.substr(0, key.rfind('-')),
                     compute_crc32c(encode_value(entry.put_time), compute_crc32c(entry.content.sha256)));
}

// There is no intent, which a collector would take for that of an interrupted put.
void convert_name(ObjectStore& store, const std::string& name_hash, const Bytes& bytes) {
  NameRecord record;
  try {
    record = decode_record<NameRecord>(join_key(kNamesKey, name_hash), bytes);
  } catch (const Error&) {  // The name stays damaged, so that nothing is collected until an operator acts.
    return write_converted_record(
        store, format_version_key(name_hash, format_converted_version(), kPutRecordSuffix), bytes);
  }
  const ShardEntry entry = add_version({record.object, record.content, record.put_time, record.is_inline});
  record.version = entry.version;
  write_converted_record(store, format_index_key(entry), wrap_record({}));
  write_converted_record(store, format_entry_key(entry), encode_record(record));
  store.remove_record(format_unversioned_index_key(entry));
}

// Another gateway may be converting the name, so the unversioned record is read before the versions.
std::optional<ShardEntry> find_current_entry(ObjectStore& store, const std::string& object) {
  const auto entry =
      load_intact_record<ShardEntry>(store, join_key(kNamesKey, compute_name_hash(object)), ShardEntry());
  return entry ? add_version(*entry) : find_entry_for_deletion(store, object, WallTime());
}

// Release 0.3.0 removed a name without a tombstone, which a backup needs. A crash may also have left the name
// of a recorded deletion. Any other name has been put again since.
void convert_deletions(ObjectStore& store) {
  const std::vector<std::string> finished_names = store.list_children(kShardDeletionsKey);
  std::vector<BlockingJob> jobs;
  jobs.reserve(finished_names.size());
  const auto convert_deletion = [&](const std::string& key, bool is_finished) {
    const Retirement deletion = load_intact_record<Retirement>(store, key).value_or(Retirement());
    for (const ShardEntry& unversioned_entry : deletion.entries) {
      if (!deletion.deletion_time || !unversioned_entry.version.empty()) continue;
      const ShardEntry entry = add_version(unversioned_entry);
      const std::optional<ShardEntry> current_entry = find_current_entry(store, entry.object);
      if (!current_entry || (!is_finished && current_entry == entry))
        write_converted_record(store, format_tombstone_key(entry), encode_record(entry));
    }
  };
  for (const std::string& name : finished_names)
    jobs.emplace_back(std::bind_front(convert_deletion, join_key(kShardDeletionsKey, name), true));
  for (const std::string& name : store.list_children(kShardRetirementsKey)) {
    if (std::ranges::binary_search(finished_names, name)) continue;
    jobs.emplace_back(std::bind_front(convert_deletion, join_key(kShardRetirementsKey, name), false));
  }
  store.run_jobs(jobs);
}

}  // namespace

// A payload and its checkpoint are converted before the names that refer to them.
void convert_unversioned_shards(ObjectStore& store) {
  const auto add_revision = [&](const std::string& parent_key, const std::string& digest,
                                const Bytes& record) {
    write_converted_record(store, fmt::format("{}/{}-{}", parent_key, digest, format_converted_version()),
                           record);
  };
  convert_children(store, kLocationsKey, [&](const std::string& digest, const Bytes& record) {
    add_revision(format_partition_key(kShardCopiesKey, digest), digest, record);
  });
  convert_children(store, kShardCheckpointsKey, std::bind_front(add_revision, kShardCheckpointsKey));
  const std::vector<std::string> gateways = store.list_children(kIndexersKey);
  if (gateways.empty() && store.list_children(kNamesKey).empty()) return;
  convert_deletions(store);
  convert_children(store, kNamesKey, std::bind_front(convert_name, std::ref(store)));
  for (const char* key : kObsoleteKeys) store.remove_record(key);
  for (const std::string& gateway : gateways) store.remove_record(join_key(kIndexersKey, gateway));
}

}  // namespace obt
