#include "archive/shards/shard_index.h"

#include "archive/shards/shard_versions.h"

namespace obt {
namespace {

// These keep an index key within 255 bytes for each component and 1,024 bytes in all.
constexpr std::size_t kMaximumIndexedNameBytes = 256;
constexpr std::size_t kNameBytesPerComponent = 64;
constexpr std::size_t kMaximumIndexPrefixBytes = 587;  // Only a name with over 60 components reaches it.

// The result for a prefix of a name is a prefix of the result for the name.
std::string format_index_prefix(std::string_view name) {
  std::string key = join_key(kShardIndexKey, "");
  std::size_t component_bytes = 0;
  for (const unsigned char byte : name.substr(0, kMaximumIndexedNameBytes)) {
    if (key.size() > kMaximumIndexPrefixBytes) break;
    key += fmt::format("{:02x}", byte);
    if (byte != '/' && ++component_bytes < kNameBytesPerComponent) continue;
    key += '/';
    component_bytes = 0;
  }
  return key;
}

std::string format_index_suffix(const std::string& name_hash, const std::string& version) {
  return fmt::format("{}-{:08x}", name_hash, compute_crc32c(as_bytes(version)));
}

// The results of format_index_suffix() in the keys for `prefix`.
std::set<std::string> list_index_suffixes(ObjectStore& store, std::string_view prefix) {
  std::mutex mutex;
  std::set<std::string> suffixes;
  std::set<std::string> key_prefixes{format_index_prefix(prefix)};
  const auto list_level = [&](const std::string& key_prefix) {
    const std::string parent_key = key_prefix.substr(0, key_prefix.rfind('/'));
    const auto children = store.list_prefixed_children(parent_key, key_prefix.substr(parent_key.size() + 1));
    const std::scoped_lock lock(mutex);
    for (const std::string& child : children) {
      const std::size_t index = child.find('-');
      index == std::string::npos ? key_prefixes.insert(join_key(parent_key, child) + '/')
                                 : suffixes.insert(child.substr(index + 1));
    }
  };
  while (!key_prefixes.empty()) {
    std::vector<BlockingJob> jobs;
    for (const std::string& key_prefix : std::exchange(key_prefixes, {}))
      jobs.emplace_back(std::bind_front(list_level, key_prefix));
    store.run_jobs(jobs);
  }
  return suffixes;
}

// Whether the name is deleted or has its key. It is false if the listing alone does not tell.
bool is_indexed(const std::set<std::string>& suffixes, const std::string& name_hash,
                const NameVersions& versions) {
  const auto& [version, records] = *versions.rbegin();
  return records.has_tombstone ||
         (records.has_put && suffixes.contains(format_index_suffix(name_hash, version)));
}

}  // namespace

std::string format_index_key(const ShardEntry& entry) {
  return format_index_prefix(entry.object) + '-' +
         format_index_suffix(compute_name_hash(entry.object), entry.version);
}

std::set<std::string> list_indexed_names(ObjectStore& store, std::string_view prefix) {
  std::set<std::string> name_hashes;
  for (const std::string& suffix : list_index_suffixes(store, prefix))
    name_hashes.insert(suffix.substr(0, kDigestDigitCount));
  return name_hashes;
}

void index_shards(ObjectStore& store) {
  const std::map<std::string, NameVersions> names = list_all_versions(store);
  const std::set<std::string> suffixes = list_index_suffixes(store, "");
  std::vector<BlockingJob> jobs;
  for (const auto& name : names) {
    if (is_indexed(suffixes, name.first, name.second)) continue;
    jobs.emplace_back([&] {
      if (const std::optional<ShardEntry> entry = read_name_state(store, name.first, name.second).entry)
        store.create_record(format_index_key(*entry), wrap_record({}));
    });
  }
  store.run_jobs(jobs);
}

}  // namespace obt
