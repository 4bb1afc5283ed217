#include "archive/shards/shard_locations.h"

#include <ranges>

namespace obt {

std::vector<std::string> list_location_keys(ObjectStore& store, const Sha256Digest& payload_sha256) {
  const std::string digest = format_hex(payload_sha256);
  return list_revision_keys(store, format_partition_key(kShardCopiesKey, digest), digest);
}

LocationKeys list_all_locations(ObjectStore& store) {
  const std::vector<std::string> names = list_partitioned_children(store, kShardCopiesKey);
  LocationKeys locations;
  for (const std::string& child : names | std::views::reverse) {
    const std::optional<RevisionName> name = parse_revision_name(child);
    if (!name) continue;
    locations[parse_digest(name->digest)].push_back(
        join_key(format_partition_key(kShardCopiesKey, name->digest), child));
  }
  return locations;
}

bool create_location(ObjectStore& store, const Sha256Digest& payload_sha256, const LocationRecord& location) {
  const std::string digest = format_hex(payload_sha256);
  create_revision_record(store, format_partition_key(kShardCopiesKey, digest), digest,
                         encode_record(location));
  // Of two concurrent uploads, at least one sees the other here.
  return list_location_keys(store, payload_sha256).size() > 1;
}

void remove_location(ObjectStore& store, const std::string& key) {
  if (const auto location = load_intact_record<LocationRecord>(store, key);
      location && !location->is_inline()) {
    store.remove_object(location->payload_key);
    store.remove_object(location->hash_chain_key);
  }
  store.remove_record(key);
}

// The collector may replace a listed copy by a later one, so the listing is repeated until it has no new
// copy.
void read_any_copy(ObjectStore& store, const Sha256Digest& payload_sha256, const CopyReader& read_copy) {
  std::optional<Error> first_error;
  std::set<std::pair<std::string, std::optional<Bytes>>> tried_records;
  for (bool has_new_record = true; std::exchange(has_new_record, false);) {
    for (const std::string& key : list_location_keys(store, payload_sha256)) {
      try {
        const std::optional<Bytes> record = store.read_record(key);
        if (!tried_records.emplace(key, record).second) continue;
        has_new_record = true;
        if (record) return read_copy(key, decode_record<LocationRecord>(key, *record));
      } catch (const Error& error) {
        if (!is_data_lost(error)) throw;
        if (!first_error) first_error = error;
      }
    }
  }
  throw first_error.value_or(Error(ErrorCode::kNotFound, "the store has no shard payload with sha256={}",
                                   format_hex(payload_sha256)));
}

Sha256Digest compute_hash_chain_sha256(ObjectStore& store, const std::string& payload_key,
                                       const Sha256Digest& payload_sha256) {
  HashChainBuilder builder(kMinimumSegmentBytes);
  Sha256Hasher state_hasher;
  store.read_object({payload_key}, [&](ByteView bytes) {
    builder.append_bytes(bytes);
    for (const HashState& state : builder.take_begin_states()) state_hasher.append_bytes(state);
  });
  if (builder.get_digest() == payload_sha256) return state_hasher.get_digest();
  throw Error(ErrorCode::kMalformedData, "{} is corrupt: sha256={}, expected {}",
              store.format_location(payload_key), format_hex(builder.get_digest()),
              format_hex(payload_sha256));
}

void verify_copy(ObjectStore& store, const LocationRecord& location, const Sha256Digest& payload_sha256) {
  if (location.is_inline()) return;  // The record's checksum covers it.
  const auto read_hash_chain = [&](const ByteSink& sink) {
    store.read_object({location.hash_chain_key}, sink);
  };
  if (compute_hash_chain_sha256(store, location.payload_key, payload_sha256) !=
      compute_streamed_sha256(read_hash_chain))
    throw Error(ErrorCode::kMalformedData, "{} is corrupt", store.format_location(location.hash_chain_key));
}

// A damaged location may name any object.
std::vector<std::string> list_unlocated_objects(ObjectStore& store,
                                                const std::vector<std::string>& data_names) {
  std::mutex mutex;
  std::set<std::string> names(data_names.begin(), data_names.end());
  const LocationKeys locations = list_all_locations(store);
  std::vector<BlockingJob> jobs;
  for (const std::string& key : locations | std::views::values | std::views::join) {
    jobs.emplace_back([&] {
      const auto location =
          load_intact_record<LocationRecord>(store, key, LocationRecord{.hash_chain_key = key});
      const std::scoped_lock lock(mutex);
      if (!location) return;
      if (location->hash_chain_key == key) names.clear();
      for (const std::string& object_key : {location->payload_key, location->hash_chain_key})
        names.erase(Path(object_key).parent_path().filename());
    });
  }
  store.run_jobs(jobs);
  std::vector<std::string> keys;
  for (const std::string& name : names) {
    const std::string parent_key = join_key(kShardDataKey, name);
    for (const std::string& child : store.list_children(parent_key)) {
      if (child == "payload" || child == "chain") keys.push_back(join_key(parent_key, child));
    }
  }
  return keys;
}

}  // namespace obt
