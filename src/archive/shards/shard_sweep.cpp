#include "archive/shards/shard_sweep.h"

#include "archive/shards/shard_locations.h"

namespace obt {
namespace {

std::uint64_t compute_key_hash(const std::string& key) {
  const Sha256Digest digest = compute_sha256(as_bytes(key));
  std::uint64_t hash = 0;
  for (const std::uint8_t byte : std::span(digest).first(sizeof hash)) hash = hash << 8 | byte;
  return hash;
}

}  // namespace

void CondemnedKeys::add_key(const std::string& key) { key_hashes.insert(compute_key_hash(key)); }

bool CondemnedKeys::has_key(const std::string& key) const {
  return !key_hashes.empty() && key_hashes.contains(compute_key_hash(key));
}

CondemnedKeys load_condemned_keys(ObjectStore& store) {
  CondemnedKeys condemned;
  for (const auto& [name, sweep] : load_children<SweepRecord>(store, kShardSweepsKey))
    condemned.key_hashes.insert(sweep.key_hashes.begin(), sweep.key_hashes.end());
  return condemned;
}

bool is_location_retained(ObjectStore& store, const std::string& key, const CondemnedKeys& condemned) {
  if (condemned.has_key(key)) return false;
  const std::optional<LocationRecord> location = load_intact_record<LocationRecord>(store, key);
  if (!location || location->is_inline()) return location.has_value();
  return !condemned.has_key(location->payload_key) && !condemned.has_key(location->hash_chain_key) &&
         store.find_absent_objects({location->payload_key, location->hash_chain_key}).empty();
}

bool is_payload_retained(ObjectStore& store, const Sha256Digest& payload_sha256,
                         const CondemnedKeys& condemned) {
  return std::ranges::any_of(list_location_keys(store, payload_sha256), [&](const std::string& key) {
    return is_location_retained(store, key, condemned);
  });
}

}  // namespace obt
