// The stored copies of a payload. Each upload has objects and a location record of its own, and the collector
// removes a copy only in favor of one with a higher revision. Functions block and throw Error.
#pragma once

#include "archive/shards/shard_records.h"

namespace obt {

using LocationKeys =
    std::map<Sha256Digest, std::vector<std::string>>;  // By payload, the highest revision first.
using CopyReader = std::function<void(const std::string& key, const LocationRecord& location)>;

// The highest revision is first.
std::vector<std::string> list_location_keys(ObjectStore& store, const Sha256Digest& payload_sha256);
LocationKeys list_all_locations(ObjectStore& store);
// Returns whether the payload had another copy.
bool create_location(ObjectStore& store, const Sha256Digest& payload_sha256, const LocationRecord& location);
// Removes the record `key` after its objects.
void remove_location(ObjectStore& store, const std::string& key);

// Calls read_copy() for each copy until it does not throw an error for which is_data_lost() is true.
void read_any_copy(ObjectStore& store, const Sha256Digest& payload_sha256, const CopyReader& read_copy);
// Reads all of payload_key, and returns the SHA-256 of its hash chain. Throws kMalformedData if it is
// corrupt.
Sha256Digest compute_hash_chain_sha256(ObjectStore& store, const std::string& payload_key,
                                       const Sha256Digest& payload_sha256);
// Reads all of the copy. Throws kNotFound or kMalformedData unless it is intact.
void verify_copy(ObjectStore& store, const LocationRecord& location, const Sha256Digest& payload_sha256);

// The objects below kShardDataKey of the children data_names that no location record names.
std::vector<std::string> list_unlocated_objects(ObjectStore& store,
                                                const std::vector<std::string>& data_names);

}  // namespace obt
