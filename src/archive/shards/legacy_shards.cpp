#include "archive/shards/legacy_shards.h"

#include "archive/object_store/identity_record.h"
#include "archive/shards/shard_index.h"

namespace obt {
namespace {

// Release 0.3.0 creates the child of kShardIndexersKey without a suffix each time it starts.
constexpr std::string_view kUnknownReleaseSuffix = "+unknown";
// Its `archive copy` decodes every commit before it changes anything, and its collector every name.
constexpr const char* kFormatCommitKey = "logs/commands/format.commit";
constexpr const char* kFormatNameKey = "shards/names/format";
// Release 0.3.0 reports that this record has format version 3.
constexpr std::string_view kFormatRecord = "OBTA\x03 The shards in this store need obt 0.4.0 or later.\n";

// The gateway's name, by the key of its marker. This gateway's own marker is obsolete, and is removed.
std::map<std::string, std::string> list_outdated_markers(ObjectStore& store) {
  std::map<std::string, std::string> markers;
  for (std::string name : store.list_children(kShardIndexersKey)) {
    if (name.ends_with(kUpgradedIndexerSuffix)) continue;
    const std::string key = join_key(kShardIndexersKey, name);
    if (name.ends_with(kUnknownReleaseSuffix)) name.resize(name.size() - kUnknownReleaseSuffix.size());
    if (store.is_staged_by_owner(name + '+')) {
      store.remove_record(key);
    } else {
      markers.emplace(key, name);
    }
  }
  return markers;
}

}  // namespace

GatewayNames list_outdated_gateways(ObjectStore& store) {
  GatewayNames gateways;
  for (const auto& [key, gateway] : list_outdated_markers(store)) gateways.insert(gateway);
  return gateways;
}

void add_outdated_gateway(ObjectStore& store, const std::string& gateway) {
  store.create_record(fmt::format("{}/{}{}", kShardIndexersKey, gateway, kUnknownReleaseSuffix),
                      wrap_record({}));
}

void require_upgraded_gateways(ObjectStore& store) {
  const GatewayNames gateways = list_outdated_gateways(store);
  if (gateways.empty()) return;
  throw Error(
      ErrorCode::kUnavailable,
      "archive node {} may still run release 0.3.0, beside which no shard can be deleted safely: upgrade and "
      "start it, or remove it from cluster.toml",
      *gateways.begin());
}

void update_outdated_gateways(ObjectStore& store, const GatewayNames& cluster_gateways) {
  for (const auto& [key, gateway] : list_outdated_markers(store)) {
    if (!cluster_gateways.contains(gateway)) store.remove_record(key);
  }
  if (store.read_record(kFormatNameKey)) return;
  const GatewayNames outdated_gateways = list_outdated_gateways(store);
  for (const std::string& gateway : cluster_gateways) {
    if (!store.is_staged_by_owner(gateway + '+') && !outdated_gateways.contains(gateway) &&
        !is_shard_index_complete(store, {gateway}) && !list_legacy_names(store).empty())
      add_outdated_gateway(store, gateway);
  }
}

void exclude_outdated_gateways(ObjectStore& store) {
  if (store.read_record(kFormatNameKey)) return;
  upgrade_identity_record(store);
  for (const char* key : {kFormatCommitKey, kFormatNameKey})
    store.create_record(key, as_bytes(kFormatRecord));
}

std::vector<std::string> list_legacy_names(ObjectStore& store) {
  std::vector<std::string> names = store.list_children(kShardNamesKey);
  std::erase_if(names, [](const std::string& name) { return name.size() != kDigestDigitCount; });
  return names;
}

std::optional<ShardEntry> replace_legacy_name(ObjectStore& store, const ShardEntry& entry) {
  const std::string key = format_name_key(entry.object);
  store.create_record(format_index_key(entry), wrap_record({}));
  std::optional<NameRecord> previous = load_intact_record<NameRecord>(store, key, NameRecord{entry.object});
  // A pull keeps its content when its shard is replaced.
  if (previous && previous->is_inline) {
    store.create_record(format_location_key(previous->content.payload_sha256),
                        encode_record(LocationRecord{.inline_payload = previous->inline_payload}));
  }
  store.replace_record(key, encode_record(entry));
  if (!previous) return std::nullopt;
  return ShardEntry{previous->object, previous->content, previous->put_time, previous->is_inline};
}

}  // namespace obt
