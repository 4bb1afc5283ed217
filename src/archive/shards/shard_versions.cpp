#include "archive/shards/shard_versions.h"

#include <ranges>

namespace obt {
namespace {

// More than one, so that a listing that is not atomic finds a recent child of kShardSequenceKey.
constexpr std::size_t kRetainedSequenceKeyCount = 8;

// Concurrent puts share a number within one second, and thus a child of kShardSequenceKey.
std::uint64_t convert_to_put_number(std::optional<WallTime> time) {
  return time > WallTime()
             ? Duration(std::chrono::floor<std::chrono::seconds>(time->time_since_epoch())).count()
             : 0;
}

// Ignores a child that is no version record.
void add_version_record(std::map<std::string, NameVersions>& names, const std::string& child) {
  const std::size_t suffix_index = child.rfind('.');
  if (suffix_index == std::string::npos) return;
  const std::optional<RevisionName> name = parse_revision_name(child.substr(0, suffix_index));
  if (!name) return;
  const std::string_view suffix = std::string_view(child).substr(suffix_index);
  if (suffix == kIntentRecordSuffix) names[name->digest][name->revision].has_intent = true;
  if (suffix == kPutRecordSuffix) names[name->digest][name->revision].has_put = true;
  if (suffix == kTombstoneSuffix) names[name->digest][name->revision].has_tombstone = true;
}

// The key has only the hash of the name, so the error takes the name from the intent.
std::optional<ShardEntry> load_put_record(ObjectStore& store, const std::string& name_hash,
                                          const std::string& version) {
  try {
    return load_record<ShardEntry>(store, format_version_key(name_hash, version, kPutRecordSuffix));
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
    const std::optional<ShardEntry> intent = find_intent(store, name_hash, version);
    throw Error(error.get_code(),
                "{}: copy that record from a backup, put the shard again, or run `obt rm shards/{}`{}",
                error.what(), intent ? intent->object : "NAME",
                intent ? "" : ", where NAME has the SHA-256 " + name_hash);
  }
}

// Returns nullopt if a record is absent, in which case the collector may have removed it since the listing.
std::optional<NameState> read_listed_state(ObjectStore& store, const std::string& name_hash,
                                           const NameVersions& versions, std::string& absent_key) {
  for (const auto& [version, records] : versions | std::views::reverse) {
    if (records.has_tombstone) return NameState{version};
    if (!records.has_put) continue;
    std::optional<ShardEntry> entry = load_put_record(store, name_hash, version);
    if (!entry) {
      absent_key = format_version_key(name_hash, version, kPutRecordSuffix);
      return std::nullopt;
    }
    if (!entry->object.empty()) return NameState{version, std::move(entry)};
  }
  return std::nullopt;
}

}  // namespace

std::string format_version_key(const std::string& name_hash, const std::string& version,
                               std::string_view suffix) {
  return fmt::format("{}/{}-{}{}", format_partition_key(kShardVersionsKey, name_hash), name_hash, version,
                     suffix);
}

std::string format_entry_key(const ShardEntry& entry) {
  return format_version_key(compute_name_hash(entry.object), entry.version, kPutRecordSuffix);
}

std::string format_tombstone_key(const ShardEntry& entry) {
  return format_version_key(compute_name_hash(entry.object), entry.version, kTombstoneSuffix);
}

std::string get_version_owner(const std::string& version) { return version.substr(version.find('-') + 1); }

std::uint64_t get_put_number(const ShardEntry& entry) { return parse_revision_number(entry.version); }

// The time orders a version after those that a restored store has lost, and that a backup still has.
std::string create_shard_version(ObjectStore& store, const NameVersions& versions,
                                 std::optional<WallTime> put_time) {
  const std::vector<std::string> names = store.list_children(kShardSequenceKey);
  std::uint64_t last_number = convert_to_put_number(put_time);
  for (const std::string& name : names) last_number = std::max(last_number, parse_revision_number(name));
  if (!versions.empty()) last_number = std::max(last_number, parse_revision_number(versions.rbegin()->first));
  std::vector<BlockingJob> jobs{[&] {
    store.create_record(fmt::format("{}/{:016x}", kShardSequenceKey, last_number + 1), wrap_record({}));
  }};
  for (std::size_t index = 0; index + kRetainedSequenceKeyCount <= names.size(); ++index)
    jobs.emplace_back([&, index] { store.remove_record(join_key(kShardSequenceKey, names[index])); });
  store.run_jobs(jobs);
  return create_revision(store, last_number + 1);
}

NameVersions list_name_versions(ObjectStore& store, const std::string& name_hash) {
  std::map<std::string, NameVersions> names;
  for (const std::string& child :
       store.list_prefixed_children(format_partition_key(kShardVersionsKey, name_hash), name_hash))
    add_version_record(names, child);
  return names[name_hash];
}

std::map<std::string, NameVersions> list_all_versions(ObjectStore& store) {
  std::map<std::string, NameVersions> names;
  for (const std::string& child : list_partitioned_children(store, kShardVersionsKey))
    add_version_record(names, child);
  return names;
}

std::optional<ShardEntry> find_intent(ObjectStore& store, const std::string& name_hash,
                                      const std::string& version) {
  return load_intact_record<ShardEntry>(store, format_version_key(name_hash, version, kIntentRecordSuffix));
}

NameState read_name_state(ObjectStore& store, const std::string& name_hash, NameVersions versions) {
  while (true) {
    std::string absent_key;
    if (std::optional<NameState> state = read_listed_state(store, name_hash, versions, absent_key))
      return *std::move(state);
    const NameVersions earlier_versions = std::exchange(versions, list_name_versions(store, name_hash));
    if (versions != earlier_versions) continue;
    if (absent_key.empty()) return {};
    throw Error(ErrorCode::kMalformedData, "{} is listed, but cannot be read",
                store.format_location(absent_key));
  }
}

std::map<std::string, NameState> read_durable_states(ObjectStore& store,
                                                     const std::map<std::string, NameVersions>& names) {
  std::map<std::string, NameState> states;
  std::vector<BlockingJob> jobs;
  jobs.reserve(names.size());
  for (const auto& name : names)
    jobs.emplace_back(
        [&, &state = states[name.first]] { state = read_name_state(store, name.first, name.second); });
  store.run_jobs(jobs);
  std::set<std::string> keys;
  for (const auto& [name_hash, state] : states) {
    if (!state.version.empty()) keys.insert(format_partition_key(kShardVersionsKey, name_hash));
  }
  for (const std::string& key : keys) store.sync_records(key);
  return states;
}

void abort_shard_version(ObjectStore& store, const std::string& name_hash, const std::string& version) {
  store.create_record(format_version_key(name_hash, version, kPutRecordSuffix), encode_record(ShardEntry()));
}

}  // namespace obt
