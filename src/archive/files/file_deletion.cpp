// A deletion of pushes reads their state from the store, appends a record to the deletion log, and then
// removes the objects that the record names. Any gateway finishes a deletion that was interrupted.
#include <spdlog/spdlog.h>

#include "archive/files/published_files.h"
#include "archive/files/restore_references.h"
#include "archive/object_store/store_reserve.h"
#include "archive/status/status_text.h"
#include "base/core/deferred_error.h"

namespace obt {
namespace {

// Positions in the catalog: the number of deletion records that are applied, and that are known to be
// finished.
constexpr const char* kAppliedSource = "applied_deletions";
constexpr const char* kFinishedSource = "finished_deletions";
constexpr const char* kEpochSource = "deletion_epoch";

// An object whose removal is denied does not keep the others.
void remove_objects(ObjectStore& store, const std::vector<std::string>& keys) {
  DeferredError error;
  std::vector<BlockingJob> jobs;
  jobs.reserve(keys.size());
  for (const std::string& key : keys)
    jobs.emplace_back([&] { error.run_step([&] { store.remove_object(key); }); });
  store.run_jobs(jobs);
  error.throw_if_set();
  spdlog::info("event=files_deleted count={} first={}", keys.size(), keys.empty() ? "" : keys.front());
}

bool is_fence(const DeletionRecord& record) { return record.ids.empty(); }

// No backup has these records, because a backup chooses when to apply a deletion of shards.
std::string format_pending_deletion_key(const std::string& name) { return "shard_deletions/" + name; }

void finish_logged_shard_deletion(ObjectStore& store, const std::string& name) {
  const auto deletion = load_intact_record<Retirement>(store, format_pending_deletion_key(name));
  if (!deletion) return;
  write_using_reserve(store, [&] { record_shard_deletion(store, name, *deletion); });
  store.remove_record(format_pending_deletion_key(name));
}

void finish_deletion(ObjectStore& store, const std::string& key, DeletionRecord record) {
  if (!record.retirement_name.empty()) return finish_logged_shard_deletion(store, record.retirement_name);
  try {
    remove_objects(store, record.keys);
  } catch (const Error& error) {
    throw Error(error.get_code(), "{}; the deletion is recorded, and the removal will be retried",
                error.what());
  }
  record.is_finished = true;
  try {
    store.replace_record(key, encode_record(record));
  } catch (const Error& error) {  // An unfinished record only makes a gateway repeat the removals.
    if (error.get_code() == ErrorCode::kUnavailable) throw;
  }
}

}  // namespace

std::optional<TransferId> find_pull(const TransferStatus& file, const PulledFiles& pulled_files) {
  if (file.direction != Direction::kPush || file.is_missing || pulled_files.empty()) return std::nullopt;
  for (const std::string& key : {format_file_key(file), std::string()}) {
    if (const auto pull = pulled_files.find({file.content->sha256, key}); pull != pulled_files.end())
      return pull->second;
  }
  return std::nullopt;
}

CheckpointFile describe_checkpoint_file(const TransferStatus& file) {
  const GroupMember* member = find_group_member(file);
  return {.key = format_file_key(file),
          .node_name = file.node_name,
          .stream = file.stream,
          .sequence = file.sequence,
          .is_order_unproven = file.is_order_unproven,
          .member = member != nullptr ? std::optional(*member) : std::nullopt,
          .sha256 = file.content->sha256,
          .is_directory = file.content->is_directory};
}

PulledFiles PublishedFiles::list_pulled_files() const {
  PulledFiles pulled_files;
  catalog_.visit_pending_statuses([&](const TransferStatus& status) {
    if (status.content && status.name.starts_with("objects/") && reads_its_source(status))
      pulled_files[{status.content->sha256, status.content->get_origin()}] = status.id;
  });
  for (const RestoreReference& reference : collect_restore_references(*store_, catalog_))
    pulled_files.try_emplace({reference.sha256, reference.file_key}, reference.pull_id);
  return pulled_files;
}

// Returns the ids of the pulls by those of the files.
std::map<TransferId, TransferId> PublishedFiles::find_pulls(std::span<const TransferStatus> files,
                                                            const DeletionCondition& condition) const {
  const PulledFiles pulled_files = list_pulled_files();
  std::map<TransferId, TransferId> pull_ids;
  std::set<TransferId> examined_ids;
  for (const TransferStatus& file : files) {
    if (const std::optional<TransferId> pull_id = find_pull(file, pulled_files)) pull_ids[file.id] = *pull_id;
    const GroupMember* label = find_group_member(file);
    if (label == nullptr || condition.successors.empty() || pulled_files.empty() ||
        examined_ids.contains(file.id))
      continue;
    for (const GroupStep& step : split_by_run(catalog_.list_group_members(
             {label->group, label->history_id}, {label->attempt, label->step + 1}))) {
      std::optional<TransferId> pull_id;
      for (const TransferStatus& member : step.members)
        pull_id = pull_id ? pull_id : find_pull(member, pulled_files);
      for (const TransferStatus& member : step.members) {
        examined_ids.insert(member.id);
        if (pull_id) pull_ids[member.id] = *pull_id;
      }
    }
  }
  return pull_ids;
}

void PublishedFiles::require_unpulled_files(std::span<const TransferStatus> files,
                                            const DeletionCondition& condition) const {
  const std::map<TransferId, TransferId> pull_ids = find_pulls(files, condition);
  for (const TransferStatus& file : files) {
    if (!pull_ids.contains(file.id)) continue;
    throw Error(ErrorCode::kAlreadyExists, "pull {} still reads {}: wait for it, or abandon it",
                to_string(pull_ids.at(file.id)), file.path);
  }
}

void PublishedFiles::fence_deletions() const {
  const DeletionRecord record{.is_finished = true};
  for (bool is_appended = false; !is_appended;)
    is_appended = deletions_->append_record(apply_new_deletions(), record).is_appended;
}

// A path that another undeleted push has keeps its object, unless that is proven to be only the deleted file.
std::set<std::string> PublishedFiles::list_needed_keys(std::span<const TransferStatus> pushes) const {
  read_push_logs(pushes);
  read_deletion_log();
  std::set<TransferId> ids;
  for (const TransferStatus& push : pushes) ids.insert(push.id);
  std::set<std::string> keys;
  for (const TransferStatus& push : pushes) {
    for (const TransferStatus& other : list_other_pushes_at_path(push)) {
      if (!ids.contains(other.id) &&
          (other.content->sha256 == push.content->sha256 ||
           read_file_states({&push, 1}).front().condition != FileCondition::kPresent))
        keys.insert(format_file_key(push));
    }
  }
  return keys;
}

DeletionRecord PublishedFiles::create_deletion_record(std::span<const TransferStatus> pushes,
                                                      DeletionKind kind,
                                                      const DeletionCondition& condition) const {
  DeletionRecord record{.is_vanished = kind == DeletionKind::kVanished, .successors = condition.successors};
  Succession succession(condition.successors);
  const std::set<std::string> needed_keys = list_needed_keys(pushes);
  for (const TransferStatus& push : pushes) {
    record.ids.push_back(push.id);
    CheckpointFile file = describe_checkpoint_file(push);
    if (record.is_vanished || push.is_missing || needed_keys.contains(file.key)) continue;
    record.keys.push_back(file.key);
    if (succession.has_successor(file)) {
      record.replaced_files.push_back(std::move(file));
    } else if (file.member) {
      record.removed_members.push_back(std::move(file));
    }
  }
  return record;
}

void PublishedFiles::delete_files(std::span<const TransferStatus> files, DeletionKind kind,
                                  const DeletionCondition& condition) const {
  OBT_CHECK(!files.empty());
  if (files.front().direction == Direction::kPull) return delete_inbox_files(files, kind);
  DeletionRecord record = create_deletion_record(files, kind, condition);
  const std::uint64_t index = append_deletion_record(files, kind, record, condition);
  apply_new_deletions();
  finish_deletion(*store_, deletions_->format_key(index), std::move(record));
  // A gateway that has restored a missing file meanwhile may have read the log before this record.
  for (const TransferStatus& file : files) {
    if (file.is_missing && list_other_pushes_at_path(file).empty() && confirm_returned_file(*store_, file))
      remove_returned_file(file);
  }
}

// The first deletion of a missing file has no key. A mirror or a backup may have copied the file since, and
// removes only what a record names.
void PublishedFiles::remove_returned_file(const TransferStatus& file) const {
  const DeletionRecord record{.ids = {file.id}, .keys = {format_file_key(file)}, .is_finished = true};
  remove_objects(*store_, record.keys);
  for (bool is_appended = false; !is_appended;)
    is_appended = deletions_->append_record(apply_new_deletions(), record).is_appended;
}

// Each deletion of shards finishes the previous one before its own record is appended.
void PublishedFiles::finish_last_shard_deletion(std::uint64_t end_index) const {
  const std::uint64_t finished_count = catalog_.read_position(kFinishedSource);
  for (std::uint64_t index = end_index; index-- > finished_count;) {
    const std::string key = deletions_->format_key(index);
    const std::optional<Bytes> bytes = deletions_->read_record(index);
    const DeletionRecord record = bytes ? decode_record<DeletionRecord>(key, *bytes) : DeletionRecord();
    if (!record.retirement_name.empty()) return finish_logged_shard_deletion(*store_, record.retirement_name);
  }
}

void PublishedFiles::delete_shards(const Retirement& deletion, const ShardUsageReader& get_usage,
                                   const BlockingJob& confirm_deletion) const {
  const DeletionRecord record{.retirement_name = store_->create_staging_name()};
  const std::string pending_key = format_pending_deletion_key(record.retirement_name);
  const auto confirm_or_cancel = [&] {
    try {
      confirm_deletion();
    } catch (...) {
      store_->remove_record(pending_key);
      throw;
    }
  };
  try {
    store_->create_record(pending_key, encode_record(deletion));
    for (bool is_appended = false; !is_appended;) {
      const LogPosition end = apply_new_deletions();
      finish_last_shard_deletion(end.next_index);
      confirm_or_cancel();
      const LogSegment<DeletionRecord> segment = deletions_->append_record(end, record);
      is_appended = !segment.records.empty() && !segment.is_restarted &&
                    segment.records.front().retirement_name == record.retirement_name;
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kStorageExhausted) throw;
    confirm_or_cancel();  // Only a deletion can make space for a record.
  }
  obt::delete_shards(*store_, deletion.entries, *deletion.deletion_time, get_usage, record.retirement_name,
                     deletion.successor_prefix);
  store_->remove_record(pending_key);
}

// delete_files() appends its record and then looks for the object. This exposes it and then reads the
// records.
void PublishedFiles::finish_republication(const TransferStatus& file) const {
  if (list_needed_keys({&file, 1}).empty() && catalog_.read_status(file.id).value_or(file).is_deleted)
    remove_returned_file(file);
}

void PublishedFiles::delete_inbox_files(std::span<const TransferStatus> files, DeletionKind kind) const {
  std::vector<std::string> keys;
  CatalogChange change;
  for (const TransferStatus& file : files) {
    change.deleted_ids.push_back(file.id);
    if (kind == DeletionKind::kRemoval) keys.push_back(format_file_key(file));
  }
  remove_objects(*store_, keys);
  try {
    catalog_.apply_change(change);
  } catch (const Error& error) {  // Listings of an inbox omit absent files also without this change.
    spdlog::warn("event=deletion_not_recorded error={}", error.what());
  }
}

std::uint64_t PublishedFiles::append_deletion_record(std::span<const TransferStatus> pushes,
                                                     DeletionKind kind, DeletionRecord& record,
                                                     const DeletionCondition& condition) const {
  // The end of the log after a lost race, if no fence has been appended since the references were listed.
  // That listing is slow, and gateways that repeated it after each other's records would starve.
  std::optional<LogPosition> unfenced_end;
  for (bool has_freed_space = false;;) {
    try {
      const std::optional<LogPosition> known_end = std::exchange(unfenced_end, std::nullopt);
      const LogPosition end = known_end ? *known_end : apply_new_deletions();
      // Another gateway may have deleted the push for which a path was kept.
      if (!record.is_vanished && record.keys.size() < record.ids.size())
        record = create_deletion_record(pushes, kind, condition);
      // After `end` is read: see restore_references.h.
      if (!known_end) require_unpulled_files(pushes, condition);
      condition.confirm_deletion();
      // After a lost response, append_record() reads this very record.
      const LogSegment<DeletionRecord> segment = deletions_->append_record(end, record);
      if (segment.records.empty() || segment.is_restarted) continue;
      if (segment.records.front().ids == record.ids && segment.records.front().keys == record.keys)
        return end.next_index;
      if (segment.is_at_end && std::ranges::none_of(segment.records, is_fence) &&
          catalog_.read_position(kAppliedSource) >= end.next_index) {
        apply_deletions(segment);
        unfenced_end = segment.end;
      }
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kStorageExhausted || std::exchange(has_freed_space, true)) throw;
      // A full store accepts no restore either. After a crash here, the files count as vanished.
      require_unpulled_files(pushes, condition);
      condition.confirm_deletion();
      remove_objects(*store_, record.keys);
    }
  }
}

void PublishedFiles::delete_unpulled_files(std::vector<TransferStatus>& files, DeletionKind kind,
                                           const DeletionCondition& condition) const {
  while (!files.empty()) {
    try {
      return delete_files(files, kind, condition);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kAlreadyExists) throw;
      const std::map<TransferId, TransferId> pull_ids = find_pulls(files, condition);
      if (std::erase_if(files, [&](const TransferStatus& file) { return pull_ids.contains(file.id); }) == 0)
        throw;
    }
  }
}

void PublishedFiles::apply_deletions(const LogSegment<DeletionRecord>& segment) const {
  // A restore may have brought files back.
  CatalogChange change{
      .clears_deletions = segment.is_restarted,
      .positions = {{kAppliedSource, segment.end.next_index}, {kEpochSource, segment.end.epoch}}};
  if (segment.is_restarted) change.positions[kFinishedSource] = 0;
  for (const DeletionRecord& record : segment.records) {
    std::ranges::copy(record.ids, std::back_inserter(change.deleted_ids));
    if (record.is_vanished || record.is_restated || record.keys.size() == record.ids.size())
      std::ranges::copy(record.ids, std::back_inserter(change.removed_ids));
    for (const TransferId& id : record.ids) {
      change.returned_ids.erase(id);
      change.restated_ids.erase(id);
      if (record.is_restated) change.restated_ids.insert(id);
    }
    change.returned_ids.insert(record.returned_ids.begin(), record.returned_ids.end());
  }
  catalog_.apply_change(change);
}

LogPosition PublishedFiles::apply_new_deletions() const {
  LogPosition position{.next_index = catalog_.read_position(kAppliedSource),
                       .epoch = catalog_.read_position(kEpochSource)};
  for (bool is_at_end = false; !is_at_end;) {
    const LogSegment<DeletionRecord> segment = deletions_->read_records<DeletionRecord>(position);
    is_at_end = segment.is_at_end;
    if (std::exchange(position, segment.end) != segment.end) apply_deletions(segment);
  }
  return position;
}

// After a restore, another push may have got a path of an unfinished deletion.
DeletionRecord PublishedFiles::omit_needed_paths(DeletionRecord record) const {
  std::vector<TransferStatus> pushes;
  for (const TransferId& id : record.ids) {
    if (const auto push = catalog_.read_status(id); push && !push->path.empty()) pushes.push_back(*push);
  }
  for (const std::string& key : list_needed_keys(pushes)) std::erase(record.keys, key);
  return record;
}

void PublishedFiles::finish_deletions() const {
  const std::uint64_t record_count = apply_new_deletions().next_index;
  DeferredError error;
  for (std::uint64_t index = catalog_.read_position(kFinishedSource); index < record_count; ++index) {
    const std::string key = deletions_->format_key(index);
    if (const std::optional<Bytes> bytes = deletions_->read_record(index)) {
      const auto record = decode_record<DeletionRecord>(key, *bytes);
      if (!record.is_finished)
        error.run_step([&] { finish_deletion(*store_, key, omit_needed_paths(record)); });
    }
    if (!error.is_set()) catalog_.apply_change({.positions = {{kFinishedSource, index + 1}}});
  }
  error.throw_if_set();
}

}  // namespace obt
