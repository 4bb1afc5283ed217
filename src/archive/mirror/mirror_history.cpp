#include "archive/mirror/mirror_history.h"

#include "archive/backup/log_follower.h"
#include "archive/files/deletion_record.h"
#include "archive/publication/publication_log.h"
#include "archive/recovery/archive_identity.h"
#include "archive/shards/shard_records.h"
#include "format/manifest/base_key.h"

namespace obt {
namespace {

constexpr std::uint64_t kRecordsPerRead = 64;

// By index, without those that are missing or damaged.
std::map<std::uint64_t, Bytes> read_intact_records(const RecordLog& log, Range indices) {
  std::mutex mutex;
  std::map<std::uint64_t, Bytes> records;
  std::vector<BlockingJob> jobs;
  for (std::uint64_t index = indices.begin; index < indices.end; ++index) {
    jobs.emplace_back([&, index] {
      std::optional<Bytes> record = log.read_record(index);
      const std::scoped_lock lock(mutex);
      if (record) records.emplace(index, *std::move(record));
    });
  }
  log.get_store().run_jobs(jobs);
  return records;
}

// Adds the files of `commits` that only `mirror` has to `files`, by key.
void add_lost_files(ObjectStore& primary, const RecordLog& mirror_log,
                    const std::map<std::uint64_t, Bytes>& commits, std::map<std::string, TransferId>& files) {
  const std::string node_name = Path(mirror_log.get_key()).filename();
  std::map<std::string, TransferId> ids;
  std::set<std::string> keys;
  for (const auto& [index, bytes] : commits) {
    for (const Decision& decision :
         decode_record<CommitRecord>(mirror_log.format_key(index), bytes).decisions) {
      if (decision.kind != DecisionKind::kPublish && decision.kind != DecisionKind::kRecover) continue;
      if (!decision.manifest.content || is_supply_stream(decision.manifest.stream)) continue;
      const std::string key = format_decided_key(node_name, decision.manifest, decision.sequence);
      keys.insert(key);
      ids[key] = decision.manifest.id;
    }
  }
  keys = primary.find_absent_objects(keys);
  for (const std::string& key : mirror_log.get_store().find_absent_objects(keys)) keys.erase(key);
  for (const std::string& key : keys) files[key] = ids.at(key);
}

void erase_deleted_files(ObjectStore& primary, const Epoch& epoch, std::map<std::string, TransferId>& files) {
  const RecordLog log(primary, kDeletionLogKey);
  const std::uint64_t end_index = find_log_end(primary, kDeletionLogKey, epoch);
  for (std::uint64_t begin = 0; begin < end_index && !files.empty(); begin += kRecordsPerRead) {
    std::set<TransferId> ids;
    for (const auto& [index, bytes] :
         read_intact_records(log, {begin, std::min(end_index, begin + kRecordsPerRead)})) {
      const auto record = decode_record<DeletionRecord>(log.format_key(index), bytes);
      ids.insert(record.ids.begin(), record.ids.end());
    }
    std::erase_if(files, [&](const auto& file) { return ids.contains(file.second); });
  }
}

}  // namespace

std::uint64_t find_log_end(ObjectStore& store, const std::string& log_key, const Epoch& epoch) {
  return std::max(RecordLog(store, log_key).survey_records(/*should_read_records=*/false).end_index,
                  get_accepted_log(epoch, log_key).end_index);
}

// The primary gets each record first, so the mirror is always read first.
std::optional<std::string> find_foreign_record(ObjectStore& primary, ObjectStore& mirror, bool uses_threads) {
  const std::uint64_t mirror_epoch_number = read_epoch_number(mirror);
  const std::uint64_t epoch_number = read_epoch_number(primary);
  if (mirror_epoch_number > epoch_number) return fmt::format("{}/{}", kEpochsKey, mirror_epoch_number);
  const Epoch epoch = read_epoch(primary, epoch_number).value_or(Epoch());

  const StoreCopier copier(primary, mirror, /*trusts_destination=*/true, {.uses_threads = uses_threads});
  std::mutex mutex;
  std::set<std::string> foreign_keys;
  copier.visit_in_parallel(list_log_keys(mirror), kRecordThreadCount, [&](const std::string& log_key) {
    const std::uint64_t end_index = find_log_end(mirror, log_key, Epoch());
    if (end_index == 0) return;
    const std::string key = RecordLog(mirror, log_key).format_key(end_index - 1);
    const std::optional<Bytes> copy = copier.read_intact_record(mirror, key);
    const std::optional<Bytes> original = copier.read_intact_record(primary, key);
    if (original ? !copy || are_records_equal(key, *original, *copy)
                 : end_index <= find_log_end(primary, log_key, epoch))
      return;
    const std::scoped_lock lock(mutex);
    foreign_keys.insert(key);
  });
  if (!foreign_keys.empty()) return *foreign_keys.begin();

  const KeyList copied_put_keys = mirror.list_descendants(kShardSequenceKey, 1);
  if (copied_put_keys.empty()) return std::nullopt;
  const KeyList put_keys = primary.list_descendants(kShardSequenceKey, 1);
  if (put_keys.empty() || put_keys.back() < copied_put_keys.back()) return copied_put_keys.back();
  return std::nullopt;
}

std::optional<std::string> find_lost_key(ObjectStore& primary, ObjectStore& mirror) {
  const Epoch epoch = read_epoch(primary, read_epoch_number(primary)).value_or(Epoch());
  std::map<std::string, TransferId> files;
  for (const std::string& log_key : list_log_keys(mirror)) {
    const RecordLog mirror_log(mirror, log_key);
    const RecordLog primary_log = open_log(primary, log_key);
    const std::uint64_t end_index = find_log_end(mirror, log_key, Epoch());
    for (std::uint64_t begin = 0; begin < end_index; begin += kRecordsPerRead) {
      const Range indices{begin, std::min(end_index, begin + kRecordsPerRead)};
      const std::map<std::uint64_t, Bytes> copies = read_intact_records(mirror_log, indices);
      const std::map<std::uint64_t, Bytes> originals = read_intact_records(primary_log, indices);
      for (const auto& [index, bytes] : copies) {
        if (originals.contains(index) ||
            get_accepted_log(epoch, log_key).lost_indices.contains_range({index, index + 1}))
          continue;
        std::string key = primary_log.format_key(index);
        // An absent record of another log may have expired.
        if (log_key == kDeletionLogKey || primary.find_absent_objects({key}).empty()) return key;
      }
      if (log_key.starts_with(kPublicationLogsKey)) add_lost_files(primary, mirror_log, copies, files);
    }
  }
  erase_deleted_files(primary, epoch,
                      files);  // It is last, because a deletion's record precedes its removals.
  return files.empty() ? std::nullopt : std::optional(files.begin()->first);
}

}  // namespace obt
