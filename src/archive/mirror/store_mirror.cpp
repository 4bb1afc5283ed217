#include "archive/mirror/store_mirror.h"

#include <bit>
#include <ranges>

#include "archive/backup/shard_copy.h"
#include "archive/backup/transfer_state_copy.h"
#include "archive/files/catalog_indexer.h"
#include "archive/mirror/mirror_history.h"
#include "archive/publication/archive.h"
#include "archive/publication/publication_log.h"
#include "archive/recovery/archive_identity.h"
#include "archive/shards/shard_records.h"
#include "archive/status/status_text.h"
#include "base/platform/system_random.h"
#include "format/manifest/base_key.h"

namespace obt {
namespace {

constexpr std::uint64_t kMaximumWindowSize = 64;
// They bound the memory of all copies. A large file has up to 13 parts in memory.
constexpr int kMaximumSmallFileCount = 64;
constexpr int kMaximumLargeFileCount = 4;
constexpr std::uint64_t kFirstDamageRetryCount = 32;  // A power of two.
constexpr std::size_t kMaximumRememberedPayloadCount = 65'536;

struct FileSlotReleaser {
  void operator()(std::counting_semaphore<>* slots) const { slots->release(); }
};

bool has_log_record(ObjectStore& store, const std::string& log_key, std::uint64_t index) {
  return store.read_record(RecordLog(store, log_key).format_key(index)).has_value();
}

}  // namespace

void StoreMirror::throw_first_error(const ArchiveCopyResult& result) {
  if (result.errors.empty()) return;
  throw Error(ErrorCode::kIo, "{} (error_count={})", result.errors.front(), result.errors.size());
}

std::uint64_t probe_log_end(ObjectStore& store, const std::string& log_key, std::uint64_t index) {
  std::uint64_t step = 1;
  for (; has_log_record(store, log_key, index + step - 1); step *= 2) index += step;
  for (step /= 2; step > 0; step /= 2) {
    if (has_log_record(store, log_key, index + step - 1)) index += step;
  }
  return index;
}

StoreMirror::StoreMirror(MirrorEnvironment environment)
    : environment_(std::move(environment)),
      mirror_(open_object_store(environment_.config.describe_mirror(), environment_.gateway_name,
                                environment_.file_system, environment_.random)),
      copy_source_(open_object_store(environment_.config, environment_.gateway_name + ".copy",
                                     environment_.file_system, environment_.random)),
      copy_destination_(open_object_store(environment_.config.describe_mirror(),
                                          environment_.gateway_name + ".copy", environment_.file_system,
                                          environment_.random)),
      small_file_slots_(kMaximumSmallFileCount),
      large_file_slots_(kMaximumLargeFileCount) {
  if (mirror_.is_remote()) return;
  // An unmounted directory must not get records. The check throws, so that access stays allowed.
  mirror_.set_write_check([this] {
    if (states_.read_state(mirror_.get_unguarded_store()).attachment_id == environment_.attachment_id)
      return true;
    throw Error(ErrorCode::kUnavailable, "it does not follow this store");
  });
}

MirrorState StoreMirror::check_state() {
  MirrorState state;
  try {
    state = check_role();
  } catch (const Error&) {
    record_interruption();
    throw;
  }
  check_history();
  return state;
}

void StoreMirror::record_interruption() {
  is_history_checked_ = false;
  ++interruption_count_;
  const std::scoped_lock lock(mutex_);
  cursor_.reset();
  copied_epoch_ = 0;
  copied_payload_digests_.clear();
}

void StoreMirror::check_history() {
  const std::scoped_lock lock(history_mutex_);
  const bool is_expired = is_foreign_record_expired_.exchange(false) && foreign_key_;
  if (!is_history_checked_.exchange(true) || is_expired) {
    try {
      check_role();  // An unmounted mirror has no foreign record either.
      foreign_key_ = find_foreign_record(primary_, mirror_, environment_.uses_threads);
    } catch (const Error&) {
      is_history_checked_ = false;
      throw;
    }
  }
  if (foreign_key_) {
    throw Error(ErrorCode::kAlreadyExists, "it has the record {}, which this store has lost or never had",
                *foreign_key_);
  }
}

void StoreMirror::record_primary_inode(const MirrorState& state) {
  if (state.primary_inode != 0) return;
  MirrorState next_state = state;
  next_state.primary_inode = read_store_inode(environment_.config, environment_.file_system);
  const std::shared_lock staging_lock(staging_mutex_);
  if (next_state != state) states_.append_state(mirror_, next_state);
}

// Gateways may reach one bucket by different endpoints, but a replica may have its name too. Only the bucket
// itself shows a new record at once.
void StoreMirror::check_primary_endpoint(const std::string& endpoint) {
  if (endpoint == environment_.config.endpoint || !primary_.is_remote()) return;
  std::unique_lock lock(mutex_);
  if (endpoint == verified_endpoint_) return;
  lock.unlock();
  ArchiveConfig config = environment_.config;
  config.endpoint = endpoint;
  std::string cause = "which is another bucket";
  try {
    SystemRandom random;
    const auto store = open_object_store(config, environment_.gateway_name, environment_.file_system, random);
    if (is_same_store(*store, primary_.get_unguarded_store())) {
      lock.lock();
      verified_endpoint_ = endpoint;
      return;
    }
  } catch (const Error& error) {
    cause = fmt::format("which cannot be compared with this store ({})", error.what());
  }
  throw Error(ErrorCode::kUnavailable,
              "it follows {} at {}, {}; if this store replaces that, run `obt archive format`", config.store,
              endpoint, cause);
}

MirrorState StoreMirror::check_role() {
  MirrorState state = read_state();
  if (state.is_following() && state.attachment_id == environment_.attachment_id) {
    // A snapshot of the primary has its attachment_id.
    const bool has_same_path = state.peer_store == environment_.config.store;
    if (has_same_path &&
        state.has_primary_inode(read_store_inode(environment_.config, environment_.file_system))) {
      check_primary_endpoint(state.peer_endpoint);
      return state;
    }
    throw Error(ErrorCode::kUnavailable,
                "it follows {}{}; if this store replaces that, run `obt archive format`",
                has_same_path ? "another directory at the path " : "", state.peer_store);
  }
  throw Error(ErrorCode::kUnavailable, "{}",
              state.version == 0                    ? "it is empty, or is not mounted"
              : state.role == MirrorRole::kDetached ? "it is detached"
              : is_promoted()                       ? "it was promoted, so this node's store is obsolete"
                                                    : "it does not follow this store");
}

void StoreMirror::change_role(const MirrorState& state, MirrorRole role) {
  const std::shared_lock staging_lock(staging_mutex_);
  states_.change_role(mirror_, state, role);
}

// A primary that was restored from before the attachment has no record of the mirror. An attachment gives the
// primary its role before the mirror is complete, so the mirror is read first.
void StoreMirror::detach_unused_mirror(MirrorStateLog& primary_states) {
  const MirrorState state = read_state();
  if (!state.is_following() || !state.has_peer(environment_.config) ||
      !state.has_primary_inode(read_store_inode(environment_.config, environment_.file_system)))
    return;
  const MirrorState primary_state = primary_states.read_state(primary_);
  const bool is_unused = state.attachment_id == primary_state.attachment_id
                             ? primary_state.role == MirrorRole::kUnmirrored
                             : state.role == MirrorRole::kComplete &&
                                   !primary_state.forbids_unmirrored_confirmation() &&
                                   read_archive_ids(mirror_) == read_archive_ids(primary_);
  // A mirror that is ahead of its primary may have the only copy of what was confirmed.
  if (is_unused && !find_foreign_record(primary_, mirror_.get_unguarded_store(), environment_.uses_threads))
    states_.change_role(mirror_.get_unguarded_store(), state, MirrorRole::kDetached);
}

void StoreMirror::cancel_copies() {
  is_cancelled_ = true;
  for (GuardedStore* store : {&mirror_, &copy_source_, &copy_destination_})
    store->refuse_access(StoreAccess::kAny, "the copy was cancelled");
}

StoreCopier StoreMirror::create_copier() {
  return {primary_, mirror_, /*trusts_destination=*/true,
          StoreCopyOptions{
              .is_mirror = true, .uses_threads = environment_.uses_threads, .is_cancelled = &is_cancelled_}};
}

StoreMirror::LogState& StoreMirror::get_log_state(const std::string& log_key) {
  const std::scoped_lock lock(mutex_);
  return logs_[log_key];
}

bool StoreMirror::lacks_epoch() {
  const std::uint64_t epoch = primary_.find_log_registry()->get_epoch()->number;
  std::unique_lock lock(mutex_);
  if (epoch <= copied_epoch_) return false;
  lock.unlock();
  if (read_epoch_number(mirror_) < epoch) return true;
  lock.lock();
  copied_epoch_ = epoch;
  cursor_.reset();
  return false;
}

// copy_store() has settled the earlier records, some of which may be lost or expired.
std::uint64_t StoreMirror::get_first_index(const std::string& log_key, bool should_reload) {
  std::unique_lock lock(mutex_);
  if (should_reload || !cursor_) {
    lock.unlock();
    CopyCursor cursor = load_intact_record<CopyCursor>(mirror_, kCopyCursorKey).value_or(CopyCursor());
    lock.lock();
    cursor_ = std::move(cursor);
  }
  return std::max(cursor_->log_ends.contains(log_key) ? cursor_->log_ends.at(log_key) : 0,
                  get_accepted_log(*primary_.find_log_registry()->get_epoch(), log_key).end_index);
}

// known_index is only a hint: other gateways append too, and the mirror may have been restored.
std::uint64_t StoreMirror::find_mirror_end(const std::string& log_key,
                                           std::optional<std::uint64_t> known_index,
                                           std::uint64_t primary_end_index) {
  std::uint64_t index = std::max(known_index.value_or(0), get_first_index(log_key, /*should_reload=*/false));
  std::uint64_t end_index = index;
  bool has_previous_record = true;
  mirror_.run_jobs(std::to_array<BlockingJob>(
      {[&] { has_previous_record = index == 0 || has_log_record(mirror_, log_key, index - 1); },
       [&] { end_index = probe_log_end(mirror_, log_key, index); }}));
  if (!has_previous_record) {
    index = get_first_index(log_key, /*should_reload=*/true);
    end_index = probe_log_end(mirror_, log_key, index);
  }
  if (known_index && end_index < *known_index) record_interruption();
  if (end_index == known_index || end_index == 0) return end_index;

  // If the last record is equal, the stores have the same history.
  const std::string key = RecordLog(mirror_, log_key).format_key(end_index - 1);
  const StoreCopier copier = create_copier();
  const std::optional<Bytes> copy = copier.read_intact_record(mirror_, key);
  if (!copy) return end_index;
  const std::optional<Bytes> original = copier.read_intact_record(primary_, key);
  if (original ? !are_records_equal(key, *original, *copy) : end_index > primary_end_index)
    throw make_divergence_error(mirror_, key);
  mirror_.sync_records(log_key);  // Its writer may have been interrupted.
  if (log_key == kDeletionLogKey && original) remove_deleted_files(key, *original);
  return end_index;
}

UnwrittenRecords StoreMirror::read_primary_records(const std::string& log_key, Range indices) {
  const RecordLog log = open_log(primary_, log_key);
  UnwrittenRecords records;
  std::vector<BlockingJob> jobs;
  for (std::uint64_t index = indices.begin; index < indices.end; ++index) {
    jobs.emplace_back([&, index, &record = records[log.format_key(index)]] {
      record = log.read_record(index);
      if (record) return;
      throw Error(ErrorCode::kNotFound, "record {} is missing or damaged",
                  primary_.format_location(log.format_key(index)));
    });
  }
  primary_.run_jobs(jobs);
  return records;
}

LogCopyProgress StoreMirror::copy_records(const LogCopyTask& task) {
  try {
    return copy_next_records(task);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kAlreadyExists) is_history_checked_ = false;
    if (error.get_code() != ErrorCode::kStorageExhausted || !free_deleted_files()) throw;
  }
  return copy_next_records(task);
}

LogCopyProgress StoreMirror::copy_next_records(const LogCopyTask& task) {
  if (lacks_epoch()) throw Error(ErrorCode::kUnavailable, "it has yet to copy the archive's new epoch");
  const std::string& log_key = task.log_key;
  LogState& log = get_log_state(log_key);
  const std::scoped_lock lock(log.mutex);
  const std::shared_lock staging_lock(staging_mutex_);
  // After an error, the next call finds the end again, and finishes the last record.
  const std::uint64_t window_size = std::exchange(log.window_size, 1);
  const std::optional<std::uint64_t> known_index = std::exchange(log.end_index, std::nullopt);
  LogCopyProgress progress{find_mirror_end(log_key, known_index, task.end_index)};
  const Range indices{progress.end_index, std::min(task.end_index, progress.end_index + window_size)};
  if (task.may_copy && indices.begin < indices.end) {
    const UnwrittenRecords records = read_primary_records(log_key, indices);
    progress.end_index = indices.end;
    if (log_key == kDeletionLogKey) {
      progress.end_index = indices.begin + copy_deletions(log, indices.begin, records);
      progress.awaited_ends = log.awaited_ends;
    } else if (log_key.starts_with(kPublicationLogsKey)) {
      copy_snapshots(log_key, indices);
      progress.copied_keys = copy_batches(log_key, records);
    } else {
      if (log_key.starts_with(kPullLogsKey)) copy_pull_references(records);
      write_log_records(create_copier(), records);
    }
  }
  log.end_index = progress.end_index;
  log.window_size = std::min(2 * window_size, kMaximumWindowSize);
  return progress;
}

// A snapshot only saves a reader time, so one that is written after the next batch is omitted.
void StoreMirror::copy_snapshots(const std::string& log_key, Range indices) {
  for (std::uint64_t index = std::max<std::uint64_t>(indices.begin, 1); index < indices.end; ++index) {
    if (index % kSnapshotInterval != 0) continue;
    create_copier().copy_expendable_record(RecordLog(mirror_, log_key).format_key(index, kSnapshotSuffix),
                                           std::nullopt);
  }
}

std::map<std::string, Manifest> StoreMirror::list_published_files(const std::string& node_name,
                                                                  const UnwrittenRecords& commits) {
  std::map<std::string, Manifest> manifests;
  for (const auto& [key, record] : commits) {
    for (const Decision& decision : decode_record<CommitRecord>(key, record.value()).decisions) {
      const Manifest& manifest = decision.manifest;
      if ((decision.kind != DecisionKind::kPublish && decision.kind != DecisionKind::kRecover) ||
          !manifest.content || is_supply_stream(manifest.stream))
        continue;
      const std::string file_key = format_decided_key(node_name, manifest, decision.sequence);
      const std::scoped_lock lock(mutex_);
      if (decision.is_missing) {
        missing_files_[file_key] = {node_name, manifest};
      } else {
        manifests[file_key] = manifest;
      }
    }
  }
  return manifests;
}

// Unlike a backup, it writes no commit without its files, unless the primary has recorded their deletion.
std::set<std::string> StoreMirror::copy_batches(const std::string& log_key, UnwrittenRecords records) {
  const std::string node_name = Path(log_key).filename();
  const std::map<std::string, Manifest> manifests = list_published_files(node_name, records);
  StoreCopier copier = create_copier();
  std::mutex mutex;
  std::map<std::string, std::string> staging_names;  // By key, of the files that are not exposed.
  std::set<std::string> copied_keys;
  const auto stage = [&](const std::string& key) -> std::optional<StagedCopy> {
    const Manifest& manifest = manifests.at(key);
    try {
      std::optional<StagedCopy> copy = stage_file(copier, key, *manifest.content);
      const std::scoped_lock lock(mutex);
      if (copy) staging_names[key] = copy->object.staging_name;
      return copy;
    } catch (const Error& error) {
      if (error.get_code() == ErrorCode::kUnavailable) throw;
      if (is_deleted(node_name, manifest.id)) return std::nullopt;
      if (error.get_code() != ErrorCode::kNotFound && error.get_code() != ErrorCode::kMalformedData) throw;
      throw Error(error.get_code(), "push {} cannot be copied, because {}", to_string(manifest.id),
                  error.what());
    }
  };
  const auto expose = [&](const StagedCopy& copy) {
    copier.expose_object(copy);
    const std::scoped_lock lock(mutex);
    staging_names.erase(*copied_keys.insert(copy.object.descriptor.key).first);
  };
  const auto discard = [](const StagedCopy&) {};  // It stays in staging_names.
  UnwrittenLogs logs{{log_key, std::move(records)}};
  const auto keys = std::views::keys(manifests);
  std::optional<Error> error = copier.try_job([&] {
    follow_logs(copier, logs, {keys.begin(), keys.end()}, {stage, expose, discard});
    write_log_records(copier, logs.at(log_key));
  });
  for (const std::string& name : std::views::values(staging_names)) mirror_.discard_staging(name);
  if (error) throw Error(*error);
  return copied_keys;
}

// The damage of a file shows only at the end of its copy. While its fingerprint is unchanged, the number of
// requests between two copies doubles.
std::optional<StagedCopy> StoreMirror::stage_file(StoreCopier& copier, const std::string& key,
                                                  const Content& content) {
  const ObjectDescriptor descriptor{key, content.sha256, content.is_directory};
  std::unique_lock lock(mutex_);
  auto damage = damaged_files_.extract(key);
  lock.unlock();
  if (damage && primary_.read_fingerprint(descriptor).value != damage.mapped().fingerprint) damage = {};
  if (damage && !std::has_single_bit(++damage.mapped().request_count + kFirstDamageRetryCount)) {
    lock.lock();
    throw Error(damaged_files_.insert(std::move(damage)).position->second.error);
  }
  auto& slots = content.size_bytes > kMinimumPartBytes ? large_file_slots_ : small_file_slots_;
  slots.acquire();
  const std::unique_ptr<std::counting_semaphore<>, FileSlotReleaser> slot(&slots);
  try {
    return copier.stage_object(descriptor, &content);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
    const DamagedFile file{primary_.read_fingerprint(descriptor).value, error,
                           damage ? damage.mapped().request_count : 0};
    lock.lock();
    damaged_files_.insert_or_assign(key, file);
    throw;
  }
}

bool StoreMirror::is_deleted(const std::string& node_name, const TransferId& id) {
  index_new_records(environment_.catalog, primary_, node_name);
  files_.apply_new_deletions();
  return environment_.catalog.read_status(id).value_or(TransferStatus()).is_deleted;
}

std::set<TransferId> StoreMirror::ensure_files(const std::vector<TransferStatus>& pushes) {
  std::set<std::string> keys;
  for (const TransferStatus& push : pushes) keys.insert(format_file_key(push));
  if (!keys.empty()) keys = mirror_.find_absent_objects(keys);
  const std::shared_lock staging_lock(staging_mutex_);
  std::set<TransferId> absent_ids;
  for (const TransferStatus& push : pushes) {
    const std::string key = format_file_key(push);
    StoreCopier copier = create_copier();
    if (!keys.contains(key)) {
      copier.sync_exposure(key);
      continue;
    }
    if (!primary_.find_absent_objects({key}).empty() || is_deleted(push.node_name, push.id)) {
      absent_ids.insert(push.id);
      continue;
    }
    if (const std::optional<StagedCopy> copy = stage_file(copier, key, *push.content))
      copier.expose_object(*copy);
  }
  return absent_ids;
}

// The mirror lacks a shard whose put has failed, and a payload that recompression has just made.
void StoreMirror::copy_pull_references(const UnwrittenRecords& records) {
  StoreCopier copier = create_copier();
  for (const auto& [key, record] : records) {
    PullReferences references = environment_.list_pull_references(key, record.value());
    std::unique_lock lock(mutex_);
    std::erase_if(references.shard_names,
                  [this](const auto& entry) { return copied_payload_digests_.contains(entry.first); });
    lock.unlock();
    const auto names = std::views::values(references.shard_names);
    const auto digests = std::views::keys(references.shard_names);
    copy_shard_names(copier, {names.begin(), names.end()}, LostShardPolicy::kIgnore,
                     {digests.begin(), digests.end()});
    for (const std::string& list_key : references.shard_list_keys)
      copier.copy_expendable_record(list_key, std::nullopt);
    if (references.has_restore) copy_restore_references(copier);
    throw_first_error(copier.take_result());
    lock.lock();
    if (copied_payload_digests_.size() >= kMaximumRememberedPayloadCount) copied_payload_digests_.clear();
    for (const auto& [digest, name] : references.shard_names) copied_payload_digests_.insert(digest);
  }
}

void StoreMirror::confirm_shard_names(const std::vector<std::string>& objects) {
  check_state();  // A promoted store should not get them.
  const std::shared_lock staging_lock(staging_mutex_);
  StoreCopier copier = create_copier();
  copy_shard_names(copier, objects, LostShardPolicy::kReport);
  throw_first_error(copier.take_result());
  check_state();
}

void StoreMirror::copy_store() {
  copy_source_.allow_access();  // An earlier copy may have found a store unmounted.
  copy_destination_.allow_access();
  check_state();
  throw_first_error(copy_archive(copy_source_, copy_destination_, environment_.migrate_store,
                                 CopyMode::kIncremental, create_copier().get_options()));
  const std::scoped_lock lock(mutex_);
  cursor_.reset();
}

// Each put creates a sequence key, and each replacement or deletion a retirement. The end of a recompression
// or a collection removes a job or a retirement. The mirror's keys show that it was restored.
void StoreMirror::copy_unlogged_state(bool is_forced) {
  check_state();
  const std::shared_lock staging_lock(staging_mutex_);
  StoreCopier copier = create_copier();
  copy_fleet_state(copier);
  remove_superseded_plans(copier);
  KeyList change_keys;
  for (const char* key : {kShardSequenceKey, kShardRetirementsKey, kShardJobsKey, kPulledBasesKey})
    std::ranges::move(primary_.list_descendants(key, 1), std::back_inserter(change_keys));
  std::ranges::move(mirror_.list_descendants(kShardSequenceKey, 1), std::back_inserter(change_keys));
  std::unique_lock lock(mutex_);
  const bool has_changed = shard_change_keys_ != change_keys;
  // A put that was under way during the last copy has changed no key since.
  const bool should_copy = is_forced || has_changed || !are_shards_settled_;
  lock.unlock();
  if (should_copy) copy_shards(copier);
  throw_first_error(copier.take_result());
  lock.lock();
  shard_change_keys_ = std::move(change_keys);
  are_shards_settled_ = !has_changed;
}

bool StoreMirror::try_discard_staging() {
  const std::unique_lock lock(staging_mutex_, std::try_to_lock);
  if (!lock) return false;
  for (const std::string& name : mirror_.list_children(kStagingKey)) {
    if (mirror_.is_staged_by_owner(name)) mirror_.discard_staging(name);
  }
  return true;
}

}  // namespace obt
