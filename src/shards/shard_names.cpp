#include "shards/shard_names.h"

#include <cstring>

#include "shards/shard_encoding.h"
#include "shards/shard_records.h"

namespace obt {
namespace {

// These keep an index key within 255 bytes for each component and 1,024 bytes in all.
constexpr std::size_t kMaximumIndexedNameBytes = 256;
constexpr std::size_t kNameBytesPerComponent = 64;
constexpr std::size_t kNameHashDigitCount = 2 * sizeof(Sha256Digest);

// It extends ShardEntry, so that listings and the collector keep no payloads in memory.
struct NameRecord {
  std::string object;
  Content content;
  std::optional<WallTime> put_time;
  bool is_inline = false;
  Bytes inline_payload;

  OBT_FIELDS(object, content, put_time, is_inline, inline_payload)
  OBT_VERSION_1_FIELDS(object, content)
};

// The result for a prefix of a name is a prefix of the result for the name.
std::string format_index_prefix(std::string_view name) {
  std::string key = join_key(kShardIndexKey, "");
  std::size_t component_bytes = 0;
  for (const unsigned char byte : name.substr(0, kMaximumIndexedNameBytes)) {
    key += fmt::format("{:02x}", byte);
    if (byte != '/' && ++component_bytes < kNameBytesPerComponent) continue;
    key += '/';
    component_bytes = 0;
  }
  return key;
}

// Each put has its own key, so a deletion cannot remove the key of a concurrent put.
std::string format_index_key(const ShardEntry& entry) {
  return fmt::format("{}-{}-{:08x}", format_index_prefix(entry.object),
                     format_hex(compute_sha256(as_bytes(entry.object))),
                     compute_crc32c(encode_value(entry.put_time), compute_crc32c(entry.content.sha256)));
}

// The children of kShardNamesKey for `prefix`. It may include some that are deleted or have another prefix.
std::vector<std::string> list_indexed_names(ObjectStore& store, std::string_view prefix) {
  std::mutex mutex;
  std::set<std::string> names;
  std::set<std::string> key_prefixes{format_index_prefix(prefix)};
  const auto list_level = [&](const std::string& key_prefix) {
    const std::string parent_key = key_prefix.substr(0, key_prefix.rfind('/'));
    const auto children = store.list_prefixed_children(parent_key, key_prefix.substr(parent_key.size() + 1));
    const std::scoped_lock lock(mutex);
    for (const std::string& child : children) {
      const std::size_t index = child.find('-');
      index == std::string::npos ? key_prefixes.insert(join_key(parent_key, child) + '/')
                                 : names.insert(child.substr(index + 1, kNameHashDigitCount));
    }
  };
  while (!key_prefixes.empty()) {
    std::vector<BlockingJob> jobs;
    for (const std::string& key_prefix : std::exchange(key_prefixes, {}))
      jobs.emplace_back(std::bind_front(list_level, key_prefix));
    store.run_jobs(jobs);
  }
  return {names.begin(), names.end()};
}

// A pull keeps its content when its shard is replaced or deleted, so the payload gets a location first.
void retain_inline_payload(ObjectStore& store, const ShardEntry& entry) {
  if (!entry.is_inline) return;
  if (std::optional<Bytes> payload = find_inline_payload(store, entry.object, entry.content)) {
    store.create_record(format_location_key(entry.content.payload_sha256),
                        encode_record(LocationRecord{.inline_payload = *std::move(payload)}));
  }
}

}  // namespace

std::optional<ShardEntry> find_shard_entry(ObjectStore& store, const std::string& object) {
  return load_record<ShardEntry>(store, format_name_key(object));
}

std::optional<Bytes> find_inline_payload(ObjectStore& store, const std::string& object,
                                         const Content& content) {
  if (object.empty() || content.size_bytes > kMaximumSmallShardBytes) return std::nullopt;
  auto record = load_intact_record<NameRecord>(store, format_name_key(object));
  if (!record || !record->is_inline || record->content.payload_sha256 != content.payload_sha256)
    return std::nullopt;
  return std::move(record->inline_payload);
}

// The index key is first, so that every shard is listed whenever the put is interrupted.
bool create_shard_name(ObjectStore& store, const ShardEntry& entry, Bytes inline_payload) {
  const NameRecord record{entry.object, entry.content, entry.put_time, entry.is_inline,
                          std::move(inline_payload)};
  return store.create_records(
      {{format_index_key(entry), wrap_record({})}, {format_name_key(entry.object), encode_record(record)}});
}

std::optional<ShardEntry> replace_shard_name(ObjectStore& store, const ShardEntry& entry) {
  if (create_shard_name(store, entry)) return std::nullopt;
  const std::string key = format_name_key(entry.object);
  auto previous_entry = load_intact_record<ShardEntry>(store, key, ShardEntry{entry.object});
  if (previous_entry) retain_inline_payload(store, *previous_entry);
  store.replace_record(key, encode_record(entry));
  if (previous_entry && format_index_key(*previous_entry) != format_index_key(entry))
    store.remove_record(format_index_key(*previous_entry));
  return previous_entry;
}

void remove_shard_name(ObjectStore& store, const ShardEntry& entry) {
  if (find_shard_entry(store, entry.object) != entry) return;
  retain_inline_payload(store, entry);
  store.remove_record(format_name_key(entry.object));
  store.remove_record(format_index_key(entry));
}

std::vector<ShardEntry> list_shards(ObjectStore& store, std::string_view prefix,
                                    const GatewayNames& gateways) {
  const std::vector<std::string> names = !prefix.empty() && is_shard_index_complete(store, gateways)
                                             ? list_indexed_names(store, prefix)
                                             : store.list_children(kShardNamesKey);
  std::vector<ShardEntry> shards;
  for (auto& [name, shard] : load_records<ShardEntry>(store, kShardNamesKey, names)) {
    if (shard.object.starts_with(prefix)) shards.push_back(std::move(shard));
  }
  std::ranges::sort(shards, [](const ShardEntry& left, const ShardEntry& right) {
    return strverscmp(left.object.c_str(), right.object.c_str()) < 0;
  });
  return shards;
}

void index_shards(ObjectStore& store, const std::string& gateway) {
  const std::vector<std::string> names = store.list_children(kShardNamesKey);
  std::vector<std::string> unindexed_names;
  std::ranges::set_difference(names, list_indexed_names(store, ""), std::back_inserter(unindexed_names));
  std::vector<BlockingJob> jobs;
  for (const auto& [name, entry] : load_records<ShardEntry>(store, kShardNamesKey, unindexed_names))
    jobs.emplace_back([&store, key = format_index_key(entry)] { store.create_record(key, wrap_record({})); });
  store.run_jobs(jobs);
  if (!is_shard_index_complete(store, {gateway}))
    store.create_record(join_key(kShardIndexersKey, gateway), wrap_record({}));
}

bool is_shard_index_complete(ObjectStore& store, const GatewayNames& gateways) {
  return std::ranges::includes(store.list_children(kShardIndexersKey), gateways);
}

}  // namespace obt
