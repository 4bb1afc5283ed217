// The part of StoreMirror that finds and copies what the mirror once had. It checks that each record and
// object exists and that each file and payload has its length, but hashes only what it copies.
#include <ranges>

#include "archive/backup/shard_copy.h"
#include "archive/mirror/mirror_history.h"
#include "archive/mirror/store_mirror.h"
#include "archive/publication/publication_log.h"
#include "archive/shards/shard_locations.h"
#include "archive/shards/shard_names.h"
#include "archive/shards/shard_versions.h"
#include "archive/status/status_text.h"
#include "base/core/deferred_error.h"

namespace obt {
namespace {

constexpr std::uint64_t kRecordsPerRepair = 64;

bool has_whole_file(ObjectStore& store, const std::string& key, const Content& content) {
  if (content.size_bytes == 0) return store.find_absent_objects({key}).empty();
  std::array<std::uint8_t, 1> last_byte{};
  try {
    store.open_range_reader({key, content.sha256, content.is_directory})(content.size_bytes - 1, last_byte);
    return true;
  } catch (const Error& error) {
    if (is_data_lost(error) || error.get_code() == ErrorCode::kInvalidArgument) return false;
    throw;
  }
}

// By the payload's digest. A location has no size, so they come from the puts and their recompressions.
std::map<Sha256Digest, std::uint64_t> read_payload_sizes(const StoreCopier& copier, ObjectStore& store) {
  KeyList keys = store.list_descendants(kShardRecompressedKey, 1);
  for (const auto& [name_hash, versions] : list_all_versions(store)) {
    for (const auto& [version, records] : versions) {
      if (records.has_put) keys.push_back(format_version_key(name_hash, version, kPutRecordSuffix));
    }
  }
  std::mutex mutex;
  std::map<Sha256Digest, std::uint64_t> sizes;
  copier.visit_in_parallel(keys, kRecordThreadCount, [&](const std::string& key) {
    const Content content = key.ends_with(kPutRecordSuffix)
                                ? load_intact_record<ShardEntry>(store, key).value_or(ShardEntry()).content
                                : load_intact_record<Content>(store, key).value_or(Content());
    const std::scoped_lock lock(mutex);
    sizes[content.payload_sha256] = content.payload_bytes;
  });
  return sizes;
}

bool has_whole_payload(ObjectStore& store, const LocationRecord& location, std::uint64_t size_bytes) {
  const std::uint64_t segment_count = (size_bytes + kMinimumSegmentBytes - 1) / kMinimumSegmentBytes;
  return has_whole_file(store, location.payload_key, {.size_bytes = size_bytes}) &&
         has_whole_file(store, location.hash_chain_key, {.size_bytes = segment_count * sizeof(HashState)});
}

}  // namespace

bool StoreMirror::has_file(const TransferStatus& push) {
  return has_whole_file(mirror_, format_file_key(push), push.content.value());
}

bool StoreMirror::repair_log(const std::string& log_key) {
  check_state();
  const std::shared_ptr<const Epoch> epoch = primary_.find_log_registry()->get_epoch();
  const std::uint64_t end_index = find_log_end(primary_, log_key, *epoch);
  for (std::optional<std::uint64_t> index; !index || *index < end_index;) {
    const std::uint64_t next_index = copy_records({log_key, end_index}).end_index;
    if (std::exchange(index, next_index) == next_index) return false;
  }
  const AcceptedLog copied_log = RecordLog(mirror_, log_key).survey_records(/*should_read_records=*/false);
  const IntervalSet absent_indices =
      Range{0, end_index} - (Range{0, copied_log.end_index} - copied_log.lost_indices);
  const bool has_files = log_key.starts_with(kPublicationLogsKey);
  const IntervalSet indices = (has_files ? IntervalSet(Range{0, end_index}) : absent_indices) -
                              get_accepted_log(*epoch, log_key).lost_indices;
  const RecordLog log = open_log(primary_, log_key);
  for (const Range range : indices) {
    for (std::uint64_t begin = range.begin; begin < range.end; begin += kRecordsPerRepair) {
      UnwrittenRecords records;
      UnwrittenRecords absent_records;
      for (std::uint64_t index = begin; index < std::min(range.end, begin + kRecordsPerRepair); ++index) {
        const std::optional<Bytes> record = log.read_record(index);
        if (!record) continue;  // It has expired.
        records[log.format_key(index)] = record;
        if (absent_indices.contains_range({index, index + 1})) absent_records[log.format_key(index)] = record;
      }
      const std::shared_lock staging_lock(staging_mutex_);
      if (has_files) repair_files(Path(log_key).filename(), records);
      write_log_records(create_copier(), absent_records);
    }
  }
  return true;
}

void StoreMirror::repair_files(const std::string& node_name, const UnwrittenRecords& commits) {
  const std::map<std::string, Manifest> manifests = list_published_files(node_name, commits);
  const auto all_keys = std::views::keys(manifests);
  std::set<std::string> keys(all_keys.begin(), all_keys.end());
  for (const std::string& key : primary_.find_absent_objects(keys)) keys.erase(key);
  create_copier().visit_in_parallel(
      {keys.begin(), keys.end()}, kObjectThreadCount,
      [&](const std::string& key) { repair_file(node_name, key, manifests.at(key)); });
}

// Returns false if neither store has the whole file.
bool StoreMirror::repair_file(const std::string& node_name, const std::string& key,
                              const Manifest& manifest) {
  if (has_whole_file(mirror_, key, *manifest.content)) return true;
  if (!has_whole_file(primary_, key, *manifest.content)) return false;
  if (is_deleted(node_name, manifest.id)) return true;
  check_state();
  StoreCopier copier = create_copier();
  if (const std::optional<StagedCopy> copy = stage_file(copier, key, *manifest.content))
    copier.expose_object(*copy);
  // Its deletion may have reached the mirror during the copy.
  if (is_deleted(node_name, manifest.id) && !primary_.find_absent_objects({key}).empty())
    mirror_.remove_object(key);
  return true;
}

bool StoreMirror::has_missing_files() {
  const std::scoped_lock lock(mutex_);
  return !missing_files_.empty();
}

void StoreMirror::copy_returned_files() {
  std::unique_lock lock(mutex_);
  const auto files = missing_files_;
  lock.unlock();
  const auto keys = std::views::keys(files);
  const std::set<std::string> absent_keys = primary_.find_absent_objects({keys.begin(), keys.end()});
  const std::shared_lock staging_lock(staging_mutex_);
  DeferredError error;
  for (const auto& entry : files) {
    const auto& [node_name, manifest] = entry.second;
    error.run_step([&, &node_name = node_name, &manifest = manifest] {
      const bool is_settled =
          absent_keys.contains(entry.first)
              ? environment_.catalog.read_status(manifest.id).value_or(TransferStatus()).is_deleted
              : repair_file(node_name, entry.first, manifest);
      const std::scoped_lock files_lock(mutex_);
      if (is_settled) missing_files_.erase(entry.first);
    });
  }
  error.throw_if_set();
}

void StoreMirror::repair_shards() {
  copy_unlogged_state(/*is_forced=*/true);
  const KeyList listing = mirror_.list_descendants(kShardDataKey, 2);
  const std::set<std::string> copied_keys(listing.begin(), listing.end());
  const std::shared_lock staging_lock(staging_mutex_);
  StoreCopier copier(primary_, mirror_, /*trusts_destination=*/false, create_copier().get_options());
  const LocationKeys locations = list_all_locations(mirror_);
  const std::map<Sha256Digest, std::uint64_t> sizes = read_payload_sizes(copier, mirror_);
  KeyList location_keys;
  for (const KeyList& keys : std::views::values(locations)) location_keys.push_back(keys.front());
  std::mutex mutex;
  std::vector<Sha256Digest> lost_digests;
  copier.visit_in_parallel(location_keys, kRecordThreadCount, [&](const std::string& key) {
    const std::optional<LocationRecord> location = load_intact_record<LocationRecord>(mirror_, key);
    if (location && location->is_inline()) return;
    const Sha256Digest digest = parse_digest(parse_revision_name(Path(key).filename())->digest);
    if (location && copied_keys.contains(location->payload_key) &&
        copied_keys.contains(location->hash_chain_key) &&
        (!sizes.contains(digest) || has_whole_payload(mirror_, *location, sizes.at(digest))))
      return;
    const std::scoped_lock lock(mutex);
    lost_digests.push_back(digest);
  });
  copy_shard_names(copier, {}, LostShardPolicy::kIgnore, lost_digests);
  throw_first_error(copier.take_result());
}

void StoreMirror::confirm_shard_prefix(const std::string& prefix) {
  std::set<std::string> names;
  for (const ShardEntry& shard : list_shards(mirror_, prefix)) names.insert(shard.object);
  for (const ShardEntry& shard : list_shards(primary_, prefix)) names.erase(shard.object);
  confirm_shard_names({names.begin(), names.end()});
}

}  // namespace obt
