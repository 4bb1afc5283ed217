#include "archive/shards/shard_names.h"

#include <spdlog/spdlog.h>

#include <cstring>
#include <ranges>

#include "archive/shards/shard_deletion.h"
#include "archive/shards/shard_encoding.h"
#include "archive/shards/shard_sweep.h"
#include "archive/shards/shard_versions.h"

namespace obt {
namespace {

// For more names, the listing of all versions usually takes fewer requests than one listing for each.
constexpr std::size_t kMaximumSeparatelyListedNameCount = 256;
constexpr int kMaximumPutAttemptCount = 10;
constexpr const char* kExclusiveSuffix = "-exclusive";  // Ends the version of a put without may_replace.

std::map<std::string, NameVersions> list_prefixed_names(ObjectStore& store, std::string_view prefix) {
  std::map<std::string, NameVersions> names;
  for (const std::string& name_hash : list_indexed_names(store, prefix)) names.try_emplace(name_hash);
  if (names.size() > kMaximumSeparatelyListedNameCount) {
    std::map<std::string, NameVersions> all_names = list_all_versions(store);
    for (auto& [name_hash, versions] : names) versions = std::move(all_names[name_hash]);
    return names;
  }
  std::vector<BlockingJob> jobs;
  jobs.reserve(names.size());
  for (auto& name : names) jobs.emplace_back([&] { name.second = list_name_versions(store, name.first); });
  store.run_jobs(jobs);
  return names;
}

// It is only a hint for the collector. An entry with no content stands for one that is unknown.
ShardEntry find_replaced_entry(ObjectStore& store, const std::string& object, const NameVersions& versions) {
  try {
    return read_name_state(store, compute_name_hash(object), versions).entry.value_or(ShardEntry{object});
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
    return ShardEntry{object};
  }
}

// The intent protects the payload from every later sweep, and the check detects an earlier one. The index key
// precedes the commit, so that every shard is listed whenever the put is interrupted.
void write_intent(ObjectStore& store, const ShardEntry& entry) {
  store.create_records(
      {{format_version_key(compute_name_hash(entry.object), entry.version, kIntentRecordSuffix),
        encode_record(entry)},
       {format_index_key(entry), wrap_record({})}});
  if (!entry.is_inline &&
      !is_payload_retained(store, entry.content.payload_sha256, load_condemned_keys(store))) {
    throw Error(ErrorCode::kUnavailable, "the payload of shard '{}' was removed during its put: put it again",
                entry.object);
  }
}

void write_put_record(ObjectStore& store, const ShardEntry& entry, Bytes inline_payload,
                      const ShardWriteGuard* guard) {
  const std::string key = format_entry_key(entry);
  const Bytes record = encode_record(NameRecord{entry.object, entry.content, entry.put_time, entry.is_inline,
                                                std::move(inline_payload), entry.version});
  // An existing record may be from this request's first attempt. If it is gone, a later put has replaced it.
  if ((guard == nullptr || guard->has_record()) &&
      (store.create_record(key, record) || store.read_record(key).value_or(record) == record))
    return;
  throw Error(ErrorCode::kUnavailable,
              "the put of shard '{}' was aborted while this archive node was decommissioned: put it again",
              entry.object);
}

void abort_failed_put(ObjectStore& store, const ShardEntry& entry) {
  try {
    abort_shard_version(store, compute_name_hash(entry.object), entry.version);
    request_collection(store, {});
  } catch (const Error& error) {
    spdlog::warn("the put of shard '{}' stays pending until this node restarts: {}", entry.object,
                 error.what());
  }
}

bool has_equal_file(const ShardEntry& left, const ShardEntry& right) {
  return left.content.sha256 == right.content.sha256 &&
         left.content.is_directory == right.content.is_directory;
}

void require_no_other_content(ObjectStore& store, const ShardEntry& entry) {
  const std::optional<ShardEntry> current_entry = find_entry_for_deletion(store, entry.object, WallTime());
  if (current_entry && !has_equal_file(*current_entry, entry))
    throw Error(ErrorCode::kAlreadyExists, "shard '{}' exists with other content", entry.object);
}

bool may_be_hidden_by_exclusive_put(ObjectStore& store, const ShardEntry& entry,
                                    const NameVersions& versions) {
  return std::any_of(versions.upper_bound(entry.version), versions.end(), [&](const auto& item) {
    if (!item.first.ends_with(kExclusiveSuffix)) return false;
    const std::optional<ShardEntry> intent = find_intent(store, compute_name_hash(entry.object), item.first);
    return !intent || !has_equal_file(*intent, entry);
  });
}

}  // namespace

std::optional<ShardEntry> find_shard_entry(ObjectStore& store, const std::string& object) {
  const std::string name_hash = compute_name_hash(object);
  return read_durable_states(store, {{name_hash, list_name_versions(store, name_hash)}}).at(name_hash).entry;
}

// The versions are listed before the read, so that the result is never that of a later put.
std::optional<ShardEntry> find_entry_for_deletion(ObjectStore& store, const std::string& object,
                                                  WallTime time) {
  const std::string name_hash = compute_name_hash(object);
  const NameVersions versions = list_name_versions(store, name_hash);
  try {
    return read_durable_states(store, {{name_hash, versions}}).at(name_hash).entry;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
  }
  ShardEntry entry{.object = object, .put_time = time};
  for (const auto& [version, records] : versions) {
    if (records.has_put) entry.version = version;
  }
  return find_intent(store, name_hash, entry.version).value_or(entry);
}

bool has_shard_name(ObjectStore& store, const std::string& object) {
  try {
    return find_shard_entry(store, object).has_value();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
    return true;
  }
}

std::optional<Bytes> find_inline_payload(ObjectStore& store, const std::string& object,
                                         const Content& content) {
  if (object.empty() || content.size_bytes > kMaximumSmallShardBytes) return std::nullopt;
  const std::string name_hash = compute_name_hash(object);
  std::vector<std::string> keys;
  for (const auto& [version, records] : list_name_versions(store, name_hash)) {
    if (records.has_put) keys.push_back(format_version_key(name_hash, version, kPutRecordSuffix));
  }
  for (const std::string& key : keys | std::views::reverse) {
    std::optional<NameRecord> record = load_intact_record<NameRecord>(store, key);
    if (record && record->is_inline && record->content.payload_sha256 == content.payload_sha256)
      return std::move(record->inline_payload);
  }
  return std::nullopt;
}

std::vector<ShardEntry> list_shards(ObjectStore& store, std::string_view prefix) {
  std::vector<ShardEntry> shards;
  for (auto& [name_hash, state] : read_durable_states(
           store, prefix.empty() ? list_all_versions(store) : list_prefixed_names(store, prefix))) {
    if (state.entry && state.entry->object.starts_with(prefix)) shards.push_back(*std::move(state.entry));
  }
  std::ranges::sort(shards, [](const ShardEntry& left, const ShardEntry& right) {
    return strverscmp(left.object.c_str(), right.object.c_str()) < 0;
  });
  return shards;
}

void write_shard_version(ObjectStore& store, const ShardEntry& entry, Bytes inline_payload) {
  write_intent(store, entry);
  write_put_record(store, entry, std::move(inline_payload), /*guard=*/nullptr);
}

// An exclusive put reads the name after it has written its intent, and every put lists the name after its
// commit. So either the exclusive put sees the other's content and fails, or the other sees its intent and
// starts again.
std::vector<ShardEntry> commit_shard_version(ObjectStore& store, const ShardEntry& entry,
                                             const Bytes& inline_payload, bool may_replace,
                                             const ShardWriteGuard* guard) {
  const std::string name_hash = compute_name_hash(entry.object);
  std::vector<ShardEntry> replaced_entries;
  ShardEntry attempt = entry;
  NameVersions versions = list_name_versions(store, name_hash);
  for (int attempt_count = 0; attempt_count < kMaximumPutAttemptCount; ++attempt_count) {
    if (!versions.empty()) replaced_entries.push_back(find_replaced_entry(store, entry.object, versions));
    attempt.version =
        create_shard_version(store, versions, entry.put_time) + (may_replace ? "" : kExclusiveSuffix);
    try {
      write_intent(store, attempt);
      if (!may_replace) require_no_other_content(store, entry);
      write_put_record(store, attempt, inline_payload, guard);
    } catch (const Error&) {
      abort_failed_put(store, attempt);
      throw;
    }
    versions = list_name_versions(store, name_hash);
    if (!may_be_hidden_by_exclusive_put(store, attempt, versions)) return replaced_entries;
  }
  request_collection(store, std::move(replaced_entries));
  throw Error(ErrorCode::kUnavailable, "{} other puts of shard '{}' have overlapped this one: put it again",
              kMaximumPutAttemptCount, entry.object);
}

}  // namespace obt
