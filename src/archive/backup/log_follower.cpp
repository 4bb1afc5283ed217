#include "archive/backup/log_follower.h"

#include <deque>

#include "archive/files/deletion_record.h"
#include "archive/publication/publication_log.h"
#include "base/core/parallel_jobs.h"

namespace obt {
namespace {

using UnwrittenRecord = UnwrittenRecords::value_type;

bool is_commit_key(const std::string& key) {
  return key.starts_with(kPublicationLogsKey) && key.ends_with(".commit");
}

// Empty for a decision without a file.
std::string format_decision_key(const std::string& commit_key, const Decision& decision) {
  if (decision.kind != DecisionKind::kPublish && decision.kind != DecisionKind::kRecover) return "";
  return format_decided_key(Path(commit_key).parent_path().filename(), decision.manifest, decision.sequence);
}

// A commit may have been rebuilt in a later format, and earlier releases rewrote a finished deletion.
Bytes normalize_record(const std::string& key, const Bytes& record) {
  if (key.starts_with(kPublicationLogsKey)) {
    auto commit = decode_record<CommitRecord>(key, record);
    commit.lost_ids.clear();  // The intents of a copy lack them.
    return encode_record(commit);
  }
  if (!key.starts_with(kDeletionLogKey)) return record;
  auto deletion = decode_record<DeletionRecord>(key, record);
  deletion.is_finished = true;
  return encode_record(deletion);
}

Bytes omit_staged_objects(const std::string& key, ByteView bytes) {
  auto intent = decode_record<IntentRecord>(key, bytes);
  for (Proposal& proposal : intent.proposals) proposal = {proposal.decision};
  return encode_record(intent);
}

// An intact intent of an interrupted copy stays. Its objects are exposed or discarded, as after any crash.
// Returns false if another gateway has written the whole batch to the mirror, which may have deleted its
// files.
bool write_intent(const StoreCopier& copier, const UnwrittenRecord& record,
                  std::span<const StagedCopy> objects) {
  const auto& [commit_key, commit] = record;
  if (!is_commit_key(commit_key)) return true;
  ObjectStore& destination = copier.get_destination();
  const std::string key = Path(commit_key).replace_extension(kIntentSuffix);
  const Bytes intent = create_intent(commit_key, commit.value(), objects);
  if (destination.create_record(key, intent)) return true;
  const std::optional<Bytes> stored_intent = copier.read_intact_record(destination, key);
  if (!stored_intent) destination.replace_record(key, intent);
  if (!stored_intent || !copier.get_options().is_mirror) return true;
  if (omit_staged_objects(key, *stored_intent) != create_intent(commit_key, *commit))
    throw make_divergence_error(destination, key);
  return !destination.read_record(commit_key);
}

void write_unwritten_record(const StoreCopier& copier, const UnwrittenRecord& record) {
  const auto& [key, known_bytes] = record;
  const std::optional<Bytes> bytes =
      known_bytes ? known_bytes : copier.read_intact_record(copier.get_source(), key);
  if (!bytes) {
    throw Error(ErrorCode::kNotFound, "record {} was lost during the copy",
                copier.get_source().format_location(key));
  }
  ObjectStore& destination = copier.get_destination();
  if (destination.create_record(key, *bytes)) return;
  const bool is_write_once =
      copier.get_options().is_mirror && !key.ends_with(kSnapshotSuffix) && !key.ends_with(kIntentSuffix);
  const std::optional<Bytes> copy =
      is_write_once ? copier.read_intact_record(destination, key) : std::nullopt;
  if (!copy) return destination.replace_record(key, *bytes);
  if (!are_records_equal(key, *bytes, *copy)) throw make_divergence_error(destination, key);
}

// Files are staged in any order. Whichever thread completes the next batches writes them.
class LogFollower {
 public:
  LogFollower(const StoreCopier& copier, UnwrittenRecords& records, const FileCopySteps& steps)
      : copier_(copier), records_(records), steps_(steps) {}

  // Takes the keys that the log's batches publish from file_keys, and adds a job for each.
  void add_staging_jobs(std::set<std::string>& file_keys, std::vector<BlockingJob>& jobs) {
    for (auto record = records_.begin(); record != records_.end(); ++record) {
      Batch& batch = batches_.emplace_back(Batch{record});
      if (!is_commit_key(record->first)) continue;
      for (const Decision& decision :
           decode_record<CommitRecord>(record->first, record->second.value()).decisions) {
        const std::string key = format_decision_key(record->first, decision);
        if (file_keys.erase(key) == 0) continue;
        ++batch.unstaged_count;
        jobs.emplace_back([this, &batch, key] { finish_staging(batch, steps_.stage_file(key)); });
      }
    }
  }

 private:
  struct Batch {
    UnwrittenRecords::iterator record;
    std::size_t unstaged_count = 0;
    std::vector<StagedCopy> objects;
  };

  void finish_staging(Batch& batch, std::optional<StagedCopy> object) {
    std::unique_lock lock(mutex_);
    --batch.unstaged_count;
    if (object) batch.objects.push_back(*std::move(object));
    for (; staged_count_ < batches_.size() && batches_[staged_count_].unstaged_count == 0; ++staged_count_) {
      if (!batches_[staged_count_].objects.empty()) writable_count_ = staged_count_ + 1;
    }
    if (std::exchange(is_writing_, true)) return;
    while (written_count_ < writable_count_) {
      Batch& next_batch = batches_[written_count_++];
      lock.unlock();
      write_batch(next_batch);
      lock.lock();
    }
    is_writing_ = false;
  }

  // After a failed write, as in a full backup, the files are still exposed.
  void write_batch(Batch& batch) {
    std::ranges::sort(batch.objects, {}, [](const StagedCopy& copy) { return copy.object.descriptor.key; });
    if (copier_.get_options().is_mirror) return write_mirrored_batch(batch);
    has_failed_ =
        has_failed_ || copier_.try_job([&] { write_intent(copier_, *batch.record, batch.objects); });
    for (const StagedCopy& object : std::exchange(batch.objects, {})) steps_.expose_file(object);
    has_failed_ = has_failed_ || copier_.try_job([&] { write_unwritten_record(copier_, *batch.record); });
    if (!has_failed_) records_.erase(batch.record);
  }

  // An error leaves is_writing_ set, so no later batch is written.
  void write_mirrored_batch(Batch& batch) {
    const bool should_expose = write_intent(copier_, *batch.record, batch.objects);
    for (const StagedCopy& copy : std::exchange(batch.objects, {}))
      should_expose ? steps_.expose_file(copy) : steps_.discard_file(copy);
    write_unwritten_record(copier_, *batch.record);
    records_.erase(batch.record);
  }

  const StoreCopier& copier_;
  UnwrittenRecords& records_;  // Only the writing thread uses this and has_failed_.
  const FileCopySteps& steps_;
  bool has_failed_ = false;
  std::mutex mutex_;
  std::deque<Batch> batches_;
  std::size_t staged_count_ = 0;
  std::size_t writable_count_ = 0;
  std::size_t written_count_ = 0;
  bool is_writing_ = false;
};

}  // namespace

void follow_logs(const StoreCopier& copier, UnwrittenLogs& logs, std::set<std::string> file_keys,
                 const FileCopySteps& steps) {
  std::deque<LogFollower> followers;
  std::vector<BlockingJob> batch_jobs;
  for (auto& [log_key, records] : logs) {
    if (log_key.starts_with(kPublicationLogsKey))
      followers.emplace_back(copier, records, steps).add_staging_jobs(file_keys, batch_jobs);
  }
  // These repair earlier batches, or have none.
  copier.visit_in_parallel({file_keys.begin(), file_keys.end()}, kObjectThreadCount,
                           [&](const std::string& key) {
                             if (const std::optional<StagedCopy> object = steps.stage_file(key))
                               steps.expose_file(*object);
                           });
  run_parallel_jobs(
      batch_jobs.size(), [&](std::size_t index) { batch_jobs[index](); },
      copier.limit_thread_count(copier.get_options().is_mirror ? kRecordThreadCount : kObjectThreadCount));
}

void write_log_records(const StoreCopier& copier, const UnwrittenRecords& records,
                       const std::optional<std::string>& end_key) {
  for (const UnwrittenRecord& record : records) {
    if (end_key && record.first >= *end_key) return;
    write_intent(copier, record, /*objects=*/{});
    write_unwritten_record(copier, record);
  }
}

bool are_records_equal(const std::string& key, const Bytes& first, const Bytes& second) {
  return first == second || normalize_record(key, first) == normalize_record(key, second);
}

Error make_divergence_error(const ObjectStore& destination, const std::string& key) {
  return {ErrorCode::kAlreadyExists,
          "{} is not from the source, so the destination is newer or another archive: copy to an empty store",
          destination.format_location(key)};
}

Bytes create_intent(const std::string& commit_key, ByteView commit, std::span<const StagedCopy> objects) {
  const auto record = decode_record<CommitRecord>(commit_key, commit);
  IntentRecord intent{.chain_update = record.chain_update,
                      .reopened_epoch = record.reopened_epoch,
                      .assignment = record.assignment};
  std::map<std::string, StagedObject> objects_by_key;
  for (const StagedCopy& copy : objects) objects_by_key[copy.object.descriptor.key] = copy.object;
  for (const Decision& decision : record.decisions) {
    Proposal& proposal = intent.proposals.emplace_back(Proposal{decision});
    if (auto object = objects_by_key.extract(format_decision_key(commit_key, decision)))
      proposal.object = std::move(object.mapped());
  }
  return encode_record(intent);
}

}  // namespace obt
