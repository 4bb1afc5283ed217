#include "archive/archive_copy.h"

#include <mutex>
#include <ranges>

#include "archive/archive_identity.h"
#include "archive/published_files.h"
#include "core/parallel_jobs.h"
#include "manifest/hash_chain.h"
#include "publication/publication_log.h"
#include "shards/shard_records.h"

namespace obt {
namespace {

constexpr int kRecordThreadCount = 32;  // A record's time is the latency of the store.
constexpr int kObjectThreadCount = 8;
// Parts grow, so that an object of unknown size reaches 4 TB within kMaximumPartCount.
constexpr std::size_t kPartsPerSizeStep = 100;

using KeyList = std::vector<std::string>;

// The keys that are `depth` levels below `key`.
KeyList list_keys(ObjectStore& store, const std::string& key, int depth) {
  if (depth == 0) return {key};
  KeyList keys;
  for (const std::string& name : store.list_children(key))
    std::ranges::move(list_keys(store, fmt::format("{}/{}", key, name), depth - 1), std::back_inserter(keys));
  return keys;
}

// The records that can be replaced or removed. Bases are omitted, because gateways rebuild them.
KeyList list_mutable_records(ObjectStore& store) {
  std::map<std::string, int> depths = {{"plans", 1}, {"decommissioned", 1}, {"restores", 1}, {"spill", 2}};
  for (const std::string& key : list_keys(store, "shards", 1)) depths[key] = 1;
  for (const Path& key : {Path(kShardDataKey), Path(kShardWritersKey), Path(kShardLockKey).parent_path()})
    depths.erase(key);
  KeyList keys;
  for (const auto& [key, depth] : depths)
    std::ranges::move(list_keys(store, key, depth), std::back_inserter(keys));
  std::ranges::sort(keys);
  return keys;
}

void visit_in_parallel(const KeyList& keys, int thread_count,
                       const std::function<void(const std::string&)>& visitor) {
  run_parallel_jobs(
      keys.size(), [&](std::size_t index) { visitor(keys[index]); }, thread_count);
}

class ArchiveCopier {
 public:
  ArchiveCopier(ObjectStore& source, ObjectStore& destination) : source_(source), destination_(destination) {}

  ArchiveCopyResult copy_all() && {
    check_destination();
    KeyList log_records = list_keys(source_, kEpochsKey, 1);
    for (const std::string& log_key : list_log_keys(source_)) {
      const KeyList keys = list_keys(source_, log_key, 1);
      // An intent without a commit names staged objects, which only the source has.
      std::ranges::copy_if(keys, std::back_inserter(log_records), [&](const std::string& key) {
        return !key.ends_with(".intent") ||
               std::ranges::binary_search(keys, Path(key).replace_extension("commit").native());
      });
    }
    copy_files(log_records);
    mirror_shards_and_records();
    const std::set<std::string> absent_records =
        destination_.find_absent_objects({log_records.begin(), log_records.end()});
    visit_in_parallel({absent_records.begin(), absent_records.end()}, kRecordThreadCount,
                      std::bind_front(&ArchiveCopier::copy_record, this));
    remove_deleted_files();
    // The identity is last, so that no gateway uses a first copy that is incomplete.
    for (const std::string& key : list_keys(source_, kIdCopiesKey, 1)) copy_record(key);
    copy_record(kIdentityKey);
    return std::move(result_);
  }

 private:
  void check_destination() const {
    if (!source_.read_record(kIdentityKey))
      throw Error(ErrorCode::kNotFound, "{} does not exist, so the source is no archive",
                  source_.format_location(kIdentityKey));
    KeyList keys = list_keys(destination_, kEpochsKey, 1);
    keys.emplace_back(kIdentityKey);
    for (const std::string& log_key : list_log_keys(destination_)) {
      KeyList records = list_keys(destination_, log_key, 1);
      std::erase_if(records, [](const std::string& key) {
        return key.ends_with(".intent") || key.ends_with(kSnapshotSuffix);
      });
      if (!records.empty()) keys.push_back(records.back());
    }
    for (const std::string& key : keys) {
      const std::optional<Bytes> copy = destination_.read_record(key);
      const std::optional<Bytes> original = source_.read_record(key);
      // A deletion's record changes when the deletion is finished.
      if (!copy || copy == original || (original && key.starts_with(kDeletionLogKey))) continue;
      throw Error(
          ErrorCode::kAlreadyExists,
          "{} is not from the source, so the destination is newer or another archive: copy to an empty store",
          destination_.format_location(key));
    }
  }

  void copy_files(const KeyList& log_records) {
    std::map<std::string, ObjectDescriptor> files;
    visit_in_parallel(log_records, kRecordThreadCount, [&](const std::string& key) {
      const std::optional<Bytes> bytes = key.ends_with(".commit") ? source_.read_record(key) : std::nullopt;
      if (!bytes) return;
      const auto commit = decode_record<CommitRecord>(key, *bytes);
      const std::scoped_lock lock(mutex_);
      for (const Decision& decision : commit.decisions) {
        const Manifest& manifest = decision.manifest;
        const bool has_file =
            decision.kind == DecisionKind::kPublish || decision.kind == DecisionKind::kRecover;
        if (!has_file || !manifest.content || is_supply_stream(manifest.stream)) continue;
        const std::string file_key =
            format_decided_key(Path(key).parent_path().filename(), manifest, decision.sequence);
        files[file_key] = {file_key, manifest.content->sha256, manifest.content->is_directory};
      }
    });
    const auto all_keys = std::views::keys(files);
    const std::set<std::string> new_keys =
        destination_.find_absent_objects({all_keys.begin(), all_keys.end()});
    std::map<std::string, std::string> errors;
    KeyList keys;
    std::ranges::set_difference(new_keys, list_deleted_keys(source_), std::back_inserter(keys));
    visit_in_parallel(keys, kObjectThreadCount, [&](const std::string& key) {
      const std::optional<Error> error = try_copy_object(files.at(key));
      const std::scoped_lock lock(mutex_);
      if (error) errors[key] = error->what();
    });
    if (errors.empty()) return;
    for (const std::string& key : list_deleted_keys(source_)) errors.erase(key);  // Deleted meanwhile.
    std::ranges::copy(std::views::values(errors), std::back_inserter(result_.errors));
  }

  // A shard's records are read before its data is listed, and written after that is copied.
  void mirror_shards_and_records() {
    const KeyList record_keys = list_mutable_records(source_);
    std::map<std::string, Bytes> changed_records;
    visit_in_parallel(record_keys, kRecordThreadCount, [&](const std::string& key) {
      std::optional<Bytes> bytes = source_.read_record(key);
      if (!bytes || bytes == destination_.read_record(key)) return;
      if (!key.starts_with("shards/")) return destination_.replace_record(key, *bytes);
      const std::scoped_lock lock(mutex_);
      changed_records[key] = *std::move(bytes);
    });
    const auto list_data = [](ObjectStore& store) {
      KeyList keys = list_keys(store, kShardDataKey, 1);
      std::ranges::sort(keys);
      return keys;
    };
    const KeyList source_data = list_data(source_);
    const KeyList copied_data = list_data(destination_);
    visit_in_parallel(subtract_keys(source_data, copied_data), kObjectThreadCount,
                      [&](const std::string& parent_key) {
                        for (const std::string& key : list_keys(source_, parent_key, 1))
                          try_copy_object({key});  // Or it was just collected.
                      });
    const auto changed_keys = std::views::keys(changed_records);
    visit_in_parallel(
        {changed_keys.begin(), changed_keys.end()}, kRecordThreadCount,
        [&](const std::string& key) { destination_.replace_record(key, changed_records.at(key)); });
    for (const std::string& key : subtract_keys(list_mutable_records(destination_), record_keys))
      destination_.remove_record(key);
    for (const std::string& parent_key : subtract_keys(copied_data, source_data)) {
      for (const std::string& key : list_keys(destination_, parent_key, 1)) destination_.remove_object(key);
    }
  }

  static KeyList subtract_keys(const KeyList& minuend, const KeyList& subtrahend) {
    KeyList difference;
    std::ranges::set_difference(minuend, subtrahend, std::back_inserter(difference));
    return difference;
  }

  void remove_deleted_files() {
    const std::set<std::string> keys = list_deleted_keys(destination_);
    const std::set<std::string> absent_keys = destination_.find_absent_objects(keys);
    for (const std::string& key : keys) {
      if (absent_keys.contains(key)) continue;
      destination_.remove_object(key);
      ++result_.removed_count;
    }
  }

  void copy_record(const std::string& key) const {
    if (const std::optional<Bytes> bytes = source_.read_record(key)) destination_.replace_record(key, *bytes);
  }

  // Returns the error if the source's object is absent or damaged.
  std::optional<Error> try_copy_object(const ObjectDescriptor& descriptor) {
    const std::string staging_name = destination_.create_staging_name();
    try {
      const std::unique_ptr<ObjectWriter> writer = destination_.begin_object(staging_name, descriptor);
      const std::uint64_t size_bytes = write_parts(descriptor, *writer);
      destination_.run_jobs(writer->begin_unpacking());
      if (!destination_.expose_object(writer->finish_object(), StagingOrigin::kThisProcess))
        throw Error(ErrorCode::kAlreadyExists, "cannot create {}",
                    destination_.format_location(descriptor.key));
      destination_.discard_staging(staging_name);
      const std::scoped_lock lock(mutex_);
      ++result_.copied_count;
      result_.copied_bytes += size_bytes;
      return std::nullopt;
    } catch (const Error& error) {
      destination_.discard_staging(staging_name);
      if (error.get_code() == ErrorCode::kNotFound || error.get_code() == ErrorCode::kMalformedData)
        return error;
      throw;
    }
  }

  std::uint64_t write_parts(const ObjectDescriptor& descriptor, ObjectWriter& writer) const {
    Sha256Hasher hasher;
    Bytes part;
    std::size_t part_index = 0;
    std::uint64_t offset = 0;
    const auto flush_part = [&] {
      writer.write_part(part_index++, offset, part);
      offset += part.size();
      part.clear();
    };
    source_.read_object(descriptor, [&](ByteView bytes) {
      hasher.append_bytes(bytes);
      while (!bytes.empty()) {
        const std::size_t part_bytes = kMinimumPartBytes * (1 + part_index / kPartsPerSizeStep);
        const ByteView head = bytes.first(std::min(bytes.size(), part_bytes - part.size()));
        part.insert(part.end(), head.begin(), head.end());
        bytes = bytes.subspan(head.size());
        if (part.size() == part_bytes) flush_part();
      }
    });
    if (!part.empty() || part_index == 0) flush_part();
    if (descriptor.sha256 == Sha256Digest{} || descriptor.sha256 == hasher.get_digest()) return offset;
    throw Error(ErrorCode::kMalformedData, "{} is corrupt: sha256={}, expected {}",
                source_.format_location(descriptor.key), format_hex(hasher.get_digest()),
                format_hex(descriptor.sha256));
  }

  ObjectStore& source_;
  ObjectStore& destination_;
  std::mutex mutex_;
  ArchiveCopyResult result_;
};

}  // namespace

ArchiveCopyResult copy_archive(ObjectStore& source, ObjectStore& destination) {
  return ArchiveCopier(source, destination).copy_all();
}

}  // namespace obt
