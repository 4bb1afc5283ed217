// The records below shards/. docs/shards.md describes them.
#pragma once

#include <mutex>

#include "archive/object_store/record_format.h"
#include "format/content/payload/payload_encoder.h"
#include "format/manifest/hash_chain.h"
#include "format/manifest/manifest.h"

namespace obt {

inline constexpr const char* kShardVersionsKey = "shards/versions";
inline constexpr const char* kShardCopiesKey = "shards/copies";
inline constexpr const char* kShardDataKey = "shards/data";
inline constexpr const char* kShardCheckpointsKey = "shards/checkpoints";
inline constexpr const char* kShardDeltasKey = "shards/deltas";
inline constexpr const char* kShardIndexKey = "shards/index";
inline constexpr const char* kShardSequenceKey = "shards/sequence";
inline constexpr const char* kShardLookupsKey = "shards/lookups";
inline constexpr const char* kShardJobsKey = "shards/jobs";
inline constexpr const char* kShardRecompressedKey = "shards/recompressed";
inline constexpr const char* kPulledBasesKey = "shards/pulled_bases";
// The children of these four are staging names, which identify the process that wrote them.
inline constexpr const char* kShardSweepsKey = "shards/sweeps";
inline constexpr const char* kShardWritersKey = "shards/writers";
inline constexpr const char* kShardRetirementsKey = "shards/retirements";
inline constexpr const char* kShardDeletionsKey = "shards/deletions";

inline constexpr std::size_t kDigestDigitCount = 2 * sizeof(Sha256Digest);

struct ShardEntry {
  std::string object;
  Content content;
  std::optional<WallTime> put_time;  // Absent in records from before version 0.3.0.
  bool is_inline = false;            // The name record contains the payload.
  std::string version;               // A revision. Empty in a Retirement of release 0.3.0.

  bool operator==(const ShardEntry&) const = default;
  OBT_FIELDS(object, content, put_time, is_inline, kRetiredField<Bytes>, version)
  OBT_VERSION_1_FIELDS(object, content)
};

// It extends ShardEntry, so that listings and the collector keep no payloads in memory.
struct NameRecord {
  std::string object;
  Content content;
  std::optional<WallTime> put_time;
  bool is_inline = false;
  Bytes inline_payload;
  std::string version;

  OBT_FIELDS(object, content, put_time, is_inline, inline_payload, version)
  OBT_VERSION_1_FIELDS(object, content)
};

struct LocationRecord {
  std::string payload_key;
  std::string
      hash_chain_key;  // Holds the hash state at each multiple of kMinimumSegmentBytes in the payload.
  Bytes inline_payload;

  bool is_inline() const { return payload_key.empty(); }
  OBT_FIELDS(payload_key, hash_chain_key, inline_payload)
  OBT_VERSION_1_FIELDS(payload_key, hash_chain_key)
};

struct CheckpointRecord {
  Content content;  // It has no base.
  std::vector<IndexedBlock> index;

  OBT_FIELDS(content, index)
};

inline std::string join_key(const std::string& parent_key, const std::string& name) {
  return parent_key + '/' + name;
}

inline bool is_data_lost(const Error& error) {
  using enum ErrorCode;
  return error.get_code() == kNotFound || error.get_code() == kMalformedData ||
         error.get_code() == kInvalidArgument;
}

bool try_write(const BlockingJob& write);  // Returns false if `write` throws kStorageExhausted.

// The name is hashed, so that "a" and "a/b" can both be objects in a directory store.
inline std::string compute_name_hash(const std::string& object) {
  return format_hex(compute_sha256(as_bytes(object)));
}

// A revision is a number in 16 hexadecimal digits, '-' and a staging name. It makes a key unique, and orders
// the records of one digest, whose last key components are DIGEST-REVISION.
struct RevisionName {
  std::string digest;
  std::string revision;
};

std::string create_revision(ObjectStore& store, std::uint64_t number);
std::uint64_t parse_revision_number(std::string_view revision);  // 0 if `revision` is empty.
std::optional<RevisionName> parse_revision_name(const std::string& name);
bool is_digest(std::string_view text);
Sha256Digest parse_digest(std::string_view digits);  // Requires is_digest(digits).
// These two block. The highest revision is first.
std::vector<std::string> list_revision_keys(ObjectStore& store, const std::string& parent_key,
                                            const std::string& digest);
void create_revision_record(ObjectStore& store, const std::string& parent_key, const std::string& digest,
                            ByteView record);

// A directory store reads a whole directory to list a prefix, so large ones are split by the digest's first
// byte.
std::string format_partition_key(const std::string& parent_key, const std::string& digest);
std::vector<std::string> list_partitioned_children(ObjectStore& store,
                                                   const std::string& parent_key);  // Blocks.

// In a WriterRecord, this key and format_checkpoint_key() stand for every revision of their digest.
inline std::string format_location_key(const Sha256Digest& payload_sha256) {
  return join_key(kShardCopiesKey, format_hex(payload_sha256));
}

inline std::string format_recompressed_key(const Sha256Digest& sha256) {
  return join_key(kShardRecompressedKey, format_hex(sha256));
}

// The content that a put has replaced. It stays in the store until the new content's job has coded a delta.
inline constexpr std::string_view kPredecessorSuffix = ".predecessor";
inline std::string format_predecessor_key(const Sha256Digest& sha256) {
  return fmt::format("{}/{}{}", kShardJobsKey, format_hex(sha256), kPredecessorSuffix);
}

inline std::string format_checkpoint_key(const Sha256Digest& sha256) {
  return join_key(kShardCheckpointsKey, format_hex(sha256));
}

inline std::string format_delta_key(const Content& content, const BaseFile& base) {
  return fmt::format("{}/{}-{}", kShardDeltasKey, format_hex(content.sha256), format_hex(base.sha256));
}

// The node has checked that it has storage for the base and a file of a similar size.
inline bool may_use_delta(const Content& content, const BaseFile& base) {
  return content.can_be_base && content.size_bytes <= 2 * base.size_bytes;
}

// A gain below 3% is not worth a second payload in the store, or a base on the node.
inline bool is_notably_smaller(std::uint64_t payload_bytes, std::uint64_t reference_bytes) {
  return payload_bytes <= 0.97 * reference_bytes;
}

// Reads the children `names` of parent_key concurrently. Omits those that have been removed.
template <typename T>
std::map<std::string, T> load_records(ObjectStore& store, const std::string& parent_key,
                                      const std::vector<std::string>& names) {
  std::mutex mutex;
  std::map<std::string, T> records;
  std::vector<BlockingJob> jobs;
  jobs.reserve(names.size());
  for (const std::string& name : names) {
    jobs.emplace_back([&] {
      std::optional<T> record = load_record<T>(store, join_key(parent_key, name));
      const std::scoped_lock lock(mutex);
      if (record) records.emplace(name, *std::move(record));
    });
  }
  store.run_jobs(jobs);
  return records;
}

template <typename T>
std::map<std::string, T> load_children(ObjectStore& store, const std::string& parent_key) {
  return load_records<T>(store, parent_key, store.list_children(parent_key));
}

}  // namespace obt
