#include "archive/backup/archive_copy.h"

#include <ranges>

#include "archive/backup/shard_copy.h"
#include "archive/backup/transfer_state_copy.h"
#include "archive/recovery/archive_identity.h"

namespace obt {
namespace {

// Has the source's ids, until the destination has an identity.
constexpr const char* kFirstCopyKey = "probes/first-copy";
constexpr int kMaximumPassCount = 50;

bool has_any_id(ObjectStore& store, const ArchiveIds& ids) {
  const ArchiveIds stored_ids = read_archive_ids(store);
  return std::ranges::find_first_of(stored_ids, ids) != stored_ids.end();
}

bool is_claimed(ObjectStore& destination, const ArchiveIds& ids) {
  return has_any_id(destination, ids) || destination.read_record(kFirstCopyKey) == encode_record(ids);
}

// A copy replaces and removes objects, so these must not be somebody's own files.
void check_destination(ObjectStore& destination, const ArchiveIds& ids) {
  if (!read_archive_ids(destination).empty() && !has_any_id(destination, ids)) {
    throw Error(ErrorCode::kAlreadyExists, "{} names another archive: copy to an empty store",
                destination.format_location(kIdentityKey));
  }
  if (is_claimed(destination, ids)) return;
  KeyList keys;
  for (const char* key : {kObjectsKey, kRecoveredKey, "shards"})
    std::ranges::move(list_keys(destination, key, 1), std::back_inserter(keys));
  for (const char* key : kTransferStateKeys)
    std::ranges::move(list_keys(destination, key, 1), std::back_inserter(keys));
  if (keys.empty()) return;
  throw Error(ErrorCode::kAlreadyExists,
              "{} exists, but the destination is no archive: copy to an empty store",
              destination.format_location(keys.front()));
}

// Two paths or endpoints can name one store, whose copy onto itself would be no backup.
void check_distinct_stores(ObjectStore& source, ObjectStore& destination) {
  const std::string key = "probes/" + destination.create_staging_name();
  destination.create_record(key, {});  // An empty record fits on a full disk.
  const bool is_same_store = source.read_record(key).has_value();
  destination.remove_record(key);
  if (is_same_store)
    throw Error(ErrorCode::kInvalidArgument, "the destination {} is the source",
                destination.format_location(""));
}

void discard_interrupted_staging(ObjectStore& destination) {
  for (const std::string& name : destination.list_children(kStagingKey)) {
    if (destination.is_staged_by_owner(name)) destination.discard_staging(name);
  }
}

// A file that cannot be read may have been deleted meanwhile in favor of a newer one, and a listing may miss
// a record that is being created. So the logs are read again after each pass with a new error.
void copy_files(StoreCopier& copier, LogCopy& logs, ArchiveFileCopy& files) {
  files.list_unlogged_files(logs.get_contents());
  logs.read_new_records();  // They describe the listed files that are new.
  std::set<std::string> failed_keys;
  for (int pass_count = 1;; ++pass_count) {
    CopyErrors errors = files.copy_new_files(logs.get_contents());
    errors.insert(logs.get_contents().errors.begin(), logs.get_contents().errors.end());
    const std::size_t known_count = failed_keys.size();
    std::ranges::copy(std::views::keys(errors), std::inserter(failed_keys, failed_keys.end()));
    if (failed_keys.size() == known_count || pass_count == kMaximumPassCount) {
      for (const auto& [key, error] : errors) copier.report_error(key, error);
      return;
    }
    logs.read_new_records();
  }
}

// It is last, so that no gateway uses a first copy that was interrupted.
void copy_identity(StoreCopier& copier, const ArchiveIds& ids) {
  ObjectStore& destination = copier.get_destination();
  if (copier.is_destination_full() && !has_any_id(destination, ids)) return;
  for (const std::uint64_t id : ids) create_id_copy(destination, id);
  if (copier.read_intact_record(copier.get_source(), kIdentityKey)) copier.copy_record(kIdentityKey);
  destination.remove_record(kFirstCopyKey);
}

}  // namespace

ArchiveCopyResult copy_archive(GuardedStore& source, GuardedStore& destination,
                               const StoreMigration& migrate_destination) {
  const ArchiveIds ids = read_archive_ids(source);
  if (ids.empty())
    throw Error(ErrorCode::kNotFound, "{} does not exist, so the source is no archive",
                source.format_location(kIdentityKey));
  // A store that is unmounted meanwhile must not pass for an empty one.
  source.set_write_check([&store = source.get_unguarded_store(), ids] { return has_any_id(store, ids); });
  check_destination(destination, ids);
  if (has_any_id(destination, ids)) check_distinct_stores(source, destination);
  StoreCopier copier(source, destination);
  LogCopy logs(copier);
  logs.read_new_records();
  if (!is_claimed(destination, ids)) copier.write_record(kFirstCopyKey, encode_record(ids));
  if (!destination.is_remote())
    destination.set_write_check(
        [&store = destination.get_unguarded_store(), ids] { return is_claimed(store, ids); });
  discard_interrupted_staging(destination);
  migrate_destination(destination);

  ArchiveFileCopy files(copier, std::bind_front(remove_collected_bases, std::ref(copier)));
  copy_files(copier, logs, files);
  copy_transfer_state(copier, logs.get_contents(), files);
  copy_shards(copier);
  const std::uint64_t end_deletion_index = files.find_unsafe_deletion(logs.get_contents());
  logs.write_records(end_deletion_index);
  files.remove_deleted_files(end_deletion_index);
  files.record_complete_streams(logs.get_contents());
  remove_obsolete_state(copier, logs.get_contents(), files);
  copy_identity(copier, ids);
  return copier.take_result();
}

}  // namespace obt
