#include "shards/legacy_shards.h"

#include "shards/shard_index.h"

namespace obt {
namespace {

constexpr std::string_view kUpgradeSuffix = "+upgraded";
constexpr const char* kFormatName = "format";
// Release 0.3.0 reports that this record has format version 3.
constexpr std::string_view kFormatRecord = "OBTA\x03 The shards in this store need obt 0.4.0 or later.\n";

void create_upgrade_marker(ObjectStore& store, const std::string& gateway) {
  store.create_record(fmt::format("{}/{}{}", kShardIndexersKey, gateway, kUpgradeSuffix), wrap_record({}));
}

}  // namespace

GatewayNames list_outdated_gateways(ObjectStore& store) {
  const std::vector<std::string> names = store.list_children(kShardIndexersKey);
  GatewayNames gateways;
  for (const std::string& name : names) {
    if (name.ends_with(kUpgradeSuffix) ||
        std::ranges::binary_search(names, name + std::string(kUpgradeSuffix)))
      continue;
    if (store.is_staged_by_owner(name + '+')) {
      create_upgrade_marker(store, name);  // This gateway has just started.
    } else {
      gateways.insert(name);
    }
  }
  return gateways;
}

void require_upgraded_gateways(ObjectStore& store) {
  const GatewayNames gateways = list_outdated_gateways(store);
  if (gateways.empty()) return;
  throw Error(
      ErrorCode::kUnavailable,
      "archive node {} last ran release 0.3.0, beside which no shard can be deleted safely: upgrade and "
      "start it, or remove it from cluster.toml",
      *gateways.begin());
}

void register_upgraded_gateway(ObjectStore& store, const std::string& gateway,
                               const GatewayNames& cluster_gateways) {
  if (!store.read_record(fmt::format("{}/{}{}", kShardIndexersKey, gateway, kUpgradeSuffix)))
    create_upgrade_marker(store, gateway);
  for (const std::string& name : list_outdated_gateways(store)) {
    if (!cluster_gateways.contains(name)) store.remove_record(join_key(kShardIndexersKey, name));
  }
}

void exclude_outdated_gateways(ObjectStore& store) {
  const std::string key = join_key(kShardNamesKey, kFormatName);
  if (!store.read_record(key)) store.create_record(key, as_bytes(kFormatRecord));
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
