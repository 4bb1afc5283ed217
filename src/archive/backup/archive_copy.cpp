#include "archive/backup/archive_copy.h"

#include <ranges>

#include "archive/backup/shard_copy.h"
#include "archive/backup/transfer_state_copy.h"
#include "archive/recovery/archive_identity.h"
#include "base/core/deferred_error.h"

namespace obt {
namespace {

// Has the source's ids, until the destination has an identity.
constexpr const char* kFirstCopyKey = "probes/first-copy";
// Has a staging name of the last copy that discarded the staging of others.
constexpr const char* kLastDiscardKey = "probes/last-discard";
constexpr int kMaximumPassCount = 50;
constexpr int kMaximumCopyAttemptCount = 5;  // A real error must end a copy, however often others start.

bool has_any_id(ObjectStore& store, const ArchiveIds& ids) {
  const ArchiveIds stored_ids = read_archive_ids(store);
  return std::ranges::find_first_of(stored_ids, ids) != stored_ids.end();
}

// A concurrent copy removes kFirstCopyKey after it has written the ids, so that key is read first.
bool is_reserved(ObjectStore& destination, const ArchiveIds& ids) {
  return destination.read_record(kFirstCopyKey) == encode_record(ids) || has_any_id(destination, ids);
}

// A copy replaces and removes objects, so these must not be somebody's own files.
void check_destination(ObjectStore& destination, const ArchiveIds& ids) {
  if (!read_archive_ids(destination).empty() && !has_any_id(destination, ids)) {
    throw Error(ErrorCode::kAlreadyExists, "{} names another archive: copy to an empty store",
                destination.format_location(kIdentityKey));
  }
  if (is_reserved(destination, ids)) return;
  KeyList keys;
  for (const char* key : {kObjectsKey, kRecoveredKey, "shards"})
    std::ranges::move(destination.list_descendants(key, 1), std::back_inserter(keys));
  for (const char* key : kTransferStateKeys)
    std::ranges::move(destination.list_descendants(key, 1), std::back_inserter(keys));
  if (keys.empty()) return;
  throw Error(ErrorCode::kAlreadyExists,
              "{} exists, but the destination is no archive: copy to an empty store",
              destination.format_location(keys.front()));
}

void reserve_destination(const StoreCopier& copier, const ArchiveIds& ids, const CopyCursor& cursor) {
  if (is_reserved(copier.get_destination(), ids)) return;
  copier.write_record(kCopyCursorKey, encode_record(cursor));  // An interruption then causes no scrub.
  copier.write_record(kFirstCopyKey, encode_record(ids));
}

// The staging of a killed copy looks like that of a running one. kLastDiscardKey is written between the
// listing and the removals, so a running copy that loses a write finds that record changed.
void discard_earlier_staging(const StoreCopier& copier) {
  ObjectStore& destination = copier.get_destination();
  KeyList names = destination.list_children(kStagingKey);
  std::erase_if(names, [&](const std::string& name) { return !destination.is_staged_by_owner(name); });
  if (names.empty()) return;
  // A full destination takes no record, and needs the space.
  copier.try_job([&] { copier.write_record(kLastDiscardKey, as_bytes(destination.create_staging_name())); });
  for (const std::string& name : names) copier.try_job([&] { destination.discard_staging(name); });
}

// Whether another copy has discarded staging since kLastDiscardKey had last_discard, which this updates.
bool has_lost_staging(ObjectStore& destination, std::optional<Bytes>& last_discard) {
  const std::optional<Bytes> previous = std::exchange(last_discard, destination.read_record(kLastDiscardKey));
  return last_discard && last_discard != previous &&
         !destination.is_staged_by_process(as_text(*last_discard));
}

// A file that cannot be read may have been deleted meanwhile in favor of a newer one, and a listing may miss
// a record that is being created. So the logs are read again after each pass with a new error.
void copy_files(StoreCopier& copier, LogCopy& logs, ArchiveFileCopy& files) {
  std::set<std::string> failed_keys;
  for (int pass_count = 1;; ++pass_count) {
    CopyErrors errors = files.copy_new_files();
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

// A cursor of another source says nothing about this one's files without records.
std::optional<CopyCursor> load_cursor(ObjectStore& source, ObjectStore& destination) {
  std::optional<CopyCursor> cursor = load_intact_record<CopyCursor>(destination, kCopyCursorKey);
  return cursor && cursor->source_location == source.format_location(kIdentityKey) ? cursor : std::nullopt;
}

// Returns the cursor for the next copy, or nullopt if it has to repeat this one.
std::optional<CopyCursor> copy_contents(StoreCopier& copier, const CopyCursor& cursor, LogCopy& logs) {
  CopyCursor next_cursor{cursor.source_location};
  const LogContents& contents = logs.get_contents();
  ArchiveFileCopy files(copier, cursor, logs.get_contents(),
                        std::bind_front(remove_collected_bases, std::ref(copier)));
  if (cursor.log_ends.empty()) {
    files.list_unlogged_files();
    logs.read_new_records();  // They describe the listed files that are new.
  }
  copy_files(copier, logs, files);
  const std::size_t file_error_count = copier.get_error_count();
  files.copy_kept_predecessors();
  copy_transfer_state(copier, contents, files, next_cursor);
  copy_shards(copier);
  const std::uint64_t end_deletion_index = files.find_unsafe_deletion();
  logs.write_remaining_records(end_deletion_index);
  files.remove_deleted_files(end_deletion_index);
  files.record_complete_streams();
  remove_obsolete_state(copier, contents, files, next_cursor);
  logs.save_log_ends(end_deletion_index, next_cursor);
  // A copy finds other objects that the destination lacks without a cursor, but not those that are damaged.
  const bool has_unnamed_damage = !copier.trusts_destination() && copier.get_error_count() > file_error_count;
  if (!contents.errors.empty() || !logs.is_cursor_sufficient() || has_unnamed_damage ||
      !files.save_unfinished_files(next_cursor))
    return std::nullopt;
  return next_cursor;
}

// The earlier cursor stays valid, unless a scrub may have found damage.
void save_cursor(const StoreCopier& copier, const CopyCursor& cursor,
                 const std::optional<CopyCursor>& next_cursor) {
  if (next_cursor && encode_record(*next_cursor) == encode_record(cursor)) return;
  const bool is_saved = next_cursor && !copier.try_job([&] {
    copier.write_record(kCopyCursorKey, encode_record(*next_cursor));
  });
  if (!is_saved && !copier.trusts_destination()) copier.get_destination().remove_record(kCopyCursorKey);
}

}  // namespace

bool is_same_store(ObjectStore& source, ObjectStore& destination) {
  const std::string key = "probes/" + destination.create_staging_name();
  destination.create_record(key, {});  // An empty record fits on a full disk.
  const bool has_probe = source.read_record(key).has_value();
  destination.remove_record(key);
  return has_probe;
}

void check_copy_destination(ObjectStore& source, ObjectStore& destination) {
  const ArchiveIds ids = read_archive_ids(source);
  check_destination(destination, ids);
  if (has_any_id(destination, ids) && is_same_store(source, destination))
    throw Error(ErrorCode::kInvalidArgument, "the destination {} is the source",
                destination.format_location(""));
}

void check_copy_history(ObjectStore& source, ObjectStore& destination, const StoreCopyOptions& options) {
  if (!has_any_id(destination, read_archive_ids(source))) return;
  StoreCopier copier(source, destination, /*trusts_destination=*/true, options);
  const CopyCursor cursor = load_cursor(source, destination).value_or(CopyCursor());
  LogCopy(copier, cursor).read_new_records();
}

void reserve_copy_destination(ObjectStore& source, ObjectStore& destination) {
  reserve_destination({source, destination, /*trusts_destination=*/true}, read_archive_ids(source),
                      {source.format_location(kIdentityKey)});
}

ArchiveCopyResult copy_archive(GuardedStore& source, GuardedStore& destination,
                               const StoreMigration& migrate_destination, CopyMode mode,
                               const StoreCopyOptions& options) {
  const ArchiveIds ids = read_archive_ids(source);
  if (ids.empty())
    throw Error(ErrorCode::kNotFound, "{} does not exist, so the source is no archive",
                source.format_location(kIdentityKey));
  // A store that is unmounted meanwhile must not pass for an empty one.
  source.set_write_check([&store = source.get_unguarded_store(), ids] { return has_any_id(store, ids); });
  check_copy_destination(source, destination);
  const bool is_first_copy = !is_reserved(destination, ids);
  const std::optional<CopyCursor> stored_cursor =
      mode == CopyMode::kScrub || is_first_copy ? std::nullopt : load_cursor(source, destination);
  CopyCursor cursor = stored_cursor.value_or(CopyCursor{source.format_location(kIdentityKey)});
  StoreCopier copier(source, destination, /*trusts_destination=*/stored_cursor || is_first_copy, options);
  std::optional<Bytes> last_discard = destination.read_record(kLastDiscardKey);
  for (int attempt_count = 1;; ++attempt_count) {
    DeferredError error;
    error.run_step([&] {
      std::optional<LogCopy> logs;
      logs.emplace(copier, cursor).read_new_records();
      if (!logs->is_cursor_sufficient()) {
        cursor = {.source_location = cursor.source_location, .uncopied_files = cursor.uncopied_files};
        logs.emplace(copier, cursor).read_new_records();
      }
      reserve_destination(copier, ids, cursor);
      if (!destination.is_remote())
        destination.set_write_check(
            [&store = destination.get_unguarded_store(), ids] { return is_reserved(store, ids); });
      if (attempt_count == 1) discard_earlier_staging(copier);  // Otherwise two copies could stop each other.
      migrate_destination(destination);
      const std::optional<CopyCursor> next_cursor = copy_contents(copier, cursor, *logs);
      copy_identity(copier, ids);
      save_cursor(copier, cursor, next_cursor);
    });
    bool should_repeat = false;
    if ((error.is_set() || copier.get_error_count() > 0) && attempt_count < kMaximumCopyAttemptCount)
      DeferredError().run_step([&] { should_repeat = has_lost_staging(destination, last_discard); });
    if (!should_repeat) {
      error.throw_if_set();
      return copier.take_result();
    }
    copier.clear_errors();
  }
}

}  // namespace obt
