#include "archive/backup/file_copy.h"

#include <ranges>

namespace obt {
namespace {

constexpr int kDirectoryDepth = 3;  // NODE/STREAM/SEQUENCE, or NODE/STREAM/ID.

bool is_recovered_key(const std::string& key) { return key.starts_with(kRecoveredKey); }

Path get_stream_key(const Path& key) { return key.parent_path().parent_path(); }

// Whether `keys` has a file of the same stream with a higher sequence number.
bool has_successor(const auto& keys, const std::string& key) {
  const auto next = std::ranges::upper_bound(keys, key);
  return next != keys.end() && !is_recovered_key(key) && get_stream_key(*next) == get_stream_key(key);
}

// The files of a stream when a copy last had all of them.
struct CopiedStream {
  std::string last_key;  // Its last component is ignored.
  std::uint64_t file_count = 0;

  bool operator==(const CopiedStream&) const = default;
  bool covers_key(const Path& key) const { return key.parent_path() <= Path(last_key).parent_path(); }
  OBT_FIELDS(last_key, file_count)
};
using CopiedStreams = std::map<std::string, CopiedStream>;
constexpr const char* kSnapshotsKey = "probes/complete-streams";

CopiedStreams load_snapshots(ObjectStore& store) {
  return load_intact_record<CopiedStreams>(store, kSnapshotsKey).value_or(CopiedStreams());
}

KeyList list_stream_directories(ObjectStore& store, const std::string& stream_key) {
  KeyList keys = store.list_descendants(stream_key, 1);
  for (std::string& key : keys) key += '/';
  return keys;
}

}  // namespace

ArchiveFileCopy::ArchiveFileCopy(StoreCopier& copier, const CopyCursor& cursor, LogContents& logs,
                                 DuplicateRemover remove_duplicates)
    : copier_(copier),
      cursor_(cursor),
      logs_(logs),
      remove_duplicates_(std::move(remove_duplicates)),
      vanished_keys_(cursor.vanished_keys.begin(), cursor.vanished_keys.end()),
      settled_files_(cursor.base_file_keys) {}

const CopyErrors& ArchiveFileCopy::copy_new_files() {
  index_deletions();
  std::set<std::string> keys(unlogged_keys_.begin(), unlogged_keys_.end());
  std::ranges::copy(std::views::keys(logs_.files), std::inserter(keys, keys.end()));
  unlogged_keys_.clear();
  std::erase_if(keys, [&](const std::string& key) {
    return deletions_.contains(key) || intact_keys_.contains(key) || errors_.contains(key);
  });
  omit_trusted_files(keys);
  follow_logs(copier_, logs_.unwritten_logs, keys,
              {std::bind_front(&ArchiveFileCopy::stage_file, this),
               std::bind_front(&ArchiveFileCopy::expose_file, this),
               std::bind_front(&ArchiveFileCopy::discard_file, this)});
  retry_files_without_space(keys);
  // The deletion of a vanished or missing file has no key.
  std::erase_if(errors_, [&](const auto& entry) {
    const std::string& key = entry.first;
    if (deletions_.contains(key)) return true;
    if (!logs_.files.contains(key) || !are_all_deleted(logs_.files.at(key))) return false;
    bool is_absent = false;
    copier_.try_job([&] { is_absent = !copier_.get_source().find_absent_objects({key}).empty(); });
    if (is_absent) vanished_keys_.insert(key);
    return is_absent;
  });
  return errors_;
}

// An earlier copy has verified these before it wrote their commits.
void ArchiveFileCopy::omit_trusted_files(std::set<std::string>& keys) {
  if (!copier_.trusts_destination()) return;
  std::set<std::string> trusted_keys = keys;
  for (const LoggedFile& file : cursor_.uncopied_files) trusted_keys.erase(file.descriptor.key);
  std::erase_if(trusted_keys, [&](const std::string& key) {
    const auto entry = logs_.files.find(key);
    return entry != logs_.files.end() &&
           (entry->second.size() > 1 || !entry->second.front().is_logged_in_destination);
  });
  std::set<std::string> absent_keys = trusted_keys;
  copier_.try_job([&] { absent_keys = copier_.get_destination().find_absent_objects(trusted_keys); });
  std::set<Path> synced_streams;
  for (const std::string& key : trusted_keys) {
    if (absent_keys.contains(key)) continue;
    // A commit also follows an exposure that has failed after its rename.
    if (synced_streams.insert(get_stream_key(key)).second) copier_.sync_exposure(key);
    keys.erase(key);
    unread_keys_.insert(key);
    record_result(key, std::nullopt);
  }
}

// On a full destination, deleted files yield their space to new ones.
void ArchiveFileCopy::retry_files_without_space(const std::set<std::string>& keys) {
  const auto lacks_space = [&](const std::string& key) {
    return errors_.contains(key) && errors_.at(key).get_code() == ErrorCode::kStorageExhausted;
  };
  if (std::ranges::none_of(keys, lacks_space)) return;
  remove_expendable_files();
  std::set<Path> blocked_streams;
  for (bool has_space = true; has_space; blocked_streams.clear()) {
    for (const std::string& key : keys) {
      if (!lacks_space(key) || blocked_streams.contains(get_stream_key(key))) continue;
      errors_.erase(key);
      if (const std::optional<StagedCopy> copy = stage_file(key)) expose_file(*copy);
      if (lacks_space(key)) blocked_streams.insert(get_stream_key(key));
    }
    has_space = !blocked_streams.empty() && remove_expendable_files();
  }
}

// Outside a group, nothing shows which files form a checkpoint. So a stream keeps its whole snapshot until
// all later files are copied, and only the deleted files that incomplete copies have added go earlier.
// Returns whether any went.
bool ArchiveFileCopy::remove_expendable_files() {
  ObjectStore& destination = copier_.get_destination();
  const std::set<std::string> removable_keys = list_removable_keys();
  const std::set<std::string> unsafe_keys = list_unsafe_keys();
  CopiedStreams snapshots = load_snapshots(destination);
  std::map<Path, bool> has_snapshots;
  for (const std::string& key : unsafe_keys) {
    const Path stream_key = get_stream_key(key);
    if (has_snapshots.contains(stream_key)) continue;
    const CopiedStream& snapshot = snapshots[stream_key];
    const auto is_covered = [&](const std::string& other_key) {
      return get_stream_key(other_key) == stream_key && snapshot.covers_key(other_key);
    };
    const std::uint64_t count =
        std::ranges::count_if(list_stream_directories(destination, stream_key), is_covered);
    has_snapshots[stream_key] = count > 0 && count == snapshot.file_count &&
                                std::ranges::none_of(std::views::keys(errors_), is_covered);
  }
  const std::set<std::string> unreplaced_keys = list_unreplaced_keys(removable_keys);
  const std::set<std::string> expendable_members = list_expendable_members(list_stored_deleted_keys());
  std::set<Sha256Digest> deleted_digests;
  for (const std::string& key : removable_keys) {
    const Path stream_key = get_stream_key(key);
    const bool is_expendable =
        !unsafe_keys.contains(key) ? !unreplaced_keys.contains(key)
        : deleted_members_.contains(key)
            ? expendable_members.contains(key)
            : has_snapshots.at(stream_key) && !snapshots.at(stream_key).covers_key(key);
    if (is_expendable) copier_.run_job(key, [&] { copier_.remove_file(key); });
    deleted_digests.insert(deletions_.at(key).sha256);
  }
  return remove_duplicates_(deleted_digests) || list_removable_keys() != removable_keys;
}

// Without the record, a full destination only keeps more files.
void ArchiveFileCopy::record_complete_streams() const {
  CopiedStreams snapshots;
  for (const std::string& key : intact_keys_) snapshots.try_emplace(get_stream_key(key));
  for (const std::string& key : std::views::keys(deletions_)) snapshots.try_emplace(get_stream_key(key));
  for (const std::string& key : std::views::keys(errors_)) snapshots.erase(get_stream_key(key));
  if (!logs_.errors.empty() || snapshots.empty()) return;
  ObjectStore& destination = copier_.get_destination();
  copier_.try_job([&] {
    const auto stream_keys = std::views::keys(snapshots);
    copier_.visit_in_parallel({stream_keys.begin(), stream_keys.end()}, kRecordThreadCount,
                              [&](const std::string& stream_key) {
                                const KeyList keys = list_stream_directories(destination, stream_key);
                                if (!keys.empty()) snapshots.at(stream_key) = {keys.back(), keys.size()};
                              });
    const CopiedStreams stored_snapshots = load_snapshots(destination);
    snapshots.insert(stored_snapshots.begin(), stored_snapshots.end());
    std::erase_if(snapshots, [](const auto& entry) { return entry.second.file_count == 0; });
    if (snapshots != stored_snapshots) copier_.write_record(kSnapshotsKey, encode_record(snapshots));
  });
}

// A restored store may have given a deleted file's key to another transfer. So a record deletes a key only if
// it names one of that key's pushes, and the others were deleted earlier.
void ArchiveFileCopy::index_deletions() {
  deletion_indices_.clear();
  for (const auto& [index, record] : logs_.deletions) {
    for (const TransferId& id : record.ids) deletion_indices_.try_emplace(id, index);
    for (const TransferId& id : record.returned_ids) deletion_indices_.erase(id);
  }
  deletions_.clear();
  for (const auto& [index, record] : logs_.deletions) {
    const std::set<TransferId> ids(record.ids.begin(), record.ids.end());
    const auto is_named = [&](const LoggedFile& file) { return !file.is_committed || ids.contains(file.id); };
    const auto is_retained = [&, record_index = index](const LoggedFile& file) {
      return !is_named(file) && (!is_deleted(file) || deletion_indices_.at(file.id) > record_index);
    };
    for (const std::string& key : record.keys) {
      Deletion deletion{index};
      if (const auto entry = logs_.files.find(key); entry != logs_.files.end()) {
        const auto file = std::ranges::find_if(entry->second, is_named);
        if (file == entry->second.end() || std::ranges::any_of(entry->second, is_retained)) continue;
        deletion.sha256 = file->descriptor.sha256;
      }
      deletions_.try_emplace(key, deletion);
      intact_keys_.erase(key);
    }
  }
  for (const std::string& key : cursor_.unremoved_keys) {
    if (!logs_.files.contains(key))
      deletions_.try_emplace(key, Deletion{cursor_.log_ends.at(kDeletionLogKey)});
  }
  for (const auto& [sha256, key] : cursor_.base_file_keys) {
    if (deletions_.contains(key)) deletions_.at(key).sha256 = sha256;
  }
  index_replaced_files();
}

bool ArchiveFileCopy::are_all_deleted(const std::vector<LoggedFile>& files) const {
  return std::ranges::all_of(files, [this](const LoggedFile& file) { return is_deleted(file); });
}

// Their commits have expired or are lost.
void ArchiveFileCopy::list_unlogged_files() {
  std::set<std::string> logged_directories;
  for (const auto& [key, files] : logs_.files) {
    if (files.front().is_committed) logged_directories.insert(Path(key).parent_path());
  }
  KeyList keys{kObjectsKey, kRecoveredKey};
  for (int depth = 0; depth <= kDirectoryDepth; ++depth) {
    std::erase_if(keys, [&](const std::string& key) { return logged_directories.contains(key); });
    copier_.visit_in_parallel(
        std::exchange(keys, {}), kRecordThreadCount, [&](const std::string& parent_key) {
          KeyList children;
          const std::optional<Error> error =
              copier_.try_job([&] { children = copier_.get_source().list_descendants(parent_key, 1); });
          const std::scoped_lock lock(mutex_);
          // A directory may be removed with its last file.
          if (error && error->get_code() != ErrorCode::kNotFound) errors_.emplace(parent_key, *error);
          std::ranges::move(children, std::back_inserter(keys));
        });
  }
  unlogged_keys_ = std::move(keys);
}

// Returns nullopt if the file needs no further step, or has failed.
std::optional<StagedCopy> ArchiveFileCopy::stage_file(const std::string& key) {
  const auto entry = logs_.files.find(key);
  const bool is_logged = entry != logs_.files.end();
  std::optional<StagedCopy> copy;
  const auto stage_content = [&] {
    if (!is_logged) return copy_unlogged_file(key);
    copy = stage_logged_file(entry->second);
  };
  std::optional<Error> error = copier_.try_job(stage_content);
  // Users delete recovered files themselves.
  const bool may_be_absent = is_recovered_key(key) || (is_logged && !entry->second.front().is_committed);
  const auto is_absence_allowed = [&] {
    return error && may_be_absent && !copier_.get_source().find_absent_objects({key}).empty();
  };
  if (is_absence_allowed()) return std::nullopt;
  if (error && may_be_absent && error->get_code() == ErrorCode::kNotFound) {
    error = copier_.try_job(stage_content);  // The file was published after the first attempt.
    if (is_absence_allowed()) return std::nullopt;
  }
  if (!copy) record_result(key, error);
  return copy;
}

void ArchiveFileCopy::expose_file(const StagedCopy& copy) {
  record_result(copy.object.descriptor.key, copier_.try_job([&] { copier_.expose_object(copy); }));
}

// The other gateway's copy writes a commit also if it has failed to copy the file. If the file is absent
// because it was deleted, the next pass reads that deletion and drops the error.
void ArchiveFileCopy::discard_file(const StagedCopy& copy) {
  ObjectStore& destination = copier_.get_destination();
  const std::string& key = copy.object.descriptor.key;
  record_result(key, copier_.try_job([&] {
    destination.discard_staging(copy.object.staging_name);
    if (!destination.find_absent_objects({key}).empty())
      throw Error(ErrorCode::kNotFound, "another gateway has copied the commit of {}, but not the file",
                  destination.format_location(key));
    copier_.sync_exposure(key);
  }));
}

void ArchiveFileCopy::record_result(const std::string& key, const std::optional<Error>& error) {
  const std::scoped_lock lock(mutex_);
  if (error) {
    errors_.emplace(key, *error);
    return;
  }
  intact_keys_.insert(key);
  vanished_keys_.erase(key);
  if (!logs_.files.contains(key)) return;
  const std::vector<LoggedFile>& files = logs_.files.at(key);
  for (const LoggedFile& file : files) {
    if (files.size() == 1 || !is_deleted(file)) settled_files_[file.descriptor.sha256] = key;
  }
}

// `files` have one key. Throws unless the destination gets the content of each that is not deleted.
std::optional<StagedCopy> ArchiveFileCopy::stage_logged_file(const std::vector<LoggedFile>& files) {
  if (files.size() == 1 && !is_deleted(files.front())) return copier_.stage_object(files.front().descriptor);
  const auto copy_content = [this](const LoggedFile& file) {
    return copier_.try_job([&] { copier_.copy_object(file.descriptor); });
  };
  std::optional<Error> error;
  if (are_all_deleted(files)) {
    // No record removes this key: the file had vanished, or is of another push whose commit is lost.
    error = copy_content(files.back());
    if (error && error->get_code() == ErrorCode::kMalformedData) {
      copy_unlogged_file(files.back().descriptor.key);
      return std::nullopt;
    }
  }
  for (const LoggedFile& file : files) {
    if (is_deleted(file)) continue;
    if (const std::optional<Error> file_error = copy_content(file)) {
      error = Error(file_error->get_code(), "push {}, whose path another push shares: {}", to_string(file.id),
                    file_error->what());
    }
  }
  if (error) throw Error(*error);
  return std::nullopt;
}

void ArchiveFileCopy::copy_unlogged_file(const std::string& key) {
  ObjectStore& source = copier_.get_source();
  Bytes first_byte(1);
  const std::optional<Error> error = copier_.try_job([&] { source.read_range(key, 0, first_byte); });
  // Reading a directory is an I/O error. A remote store's tar archive is copied as it is.
  const bool is_directory = !source.is_remote() && error && error->get_code() == ErrorCode::kIo;
  copier_.copy_object({.key = key, .is_directory = is_directory});
}

std::set<std::string> ArchiveFileCopy::list_stored_deleted_keys() const {
  const auto deleted_keys = std::views::keys(deletions_);
  std::set<std::string> keys(deleted_keys.begin(), deleted_keys.end());
  for (const std::string& key : copier_.get_destination().find_absent_objects(keys)) keys.erase(key);
  return keys;
}

// A file may have been pruned in favor of one of these. The destination then has nothing newer.
KeyList ArchiveFileCopy::list_unreplaced_vanished_keys() const {
  const KeyList intact_keys(intact_keys_.begin(), intact_keys_.end());
  KeyList keys;
  std::ranges::copy_if(vanished_keys_, std::back_inserter(keys), [&](const std::string& key) {
    return !deletions_.contains(key) && !has_successor(intact_keys, key);
  });
  return keys;
}

void ArchiveFileCopy::copy_kept_predecessors() {
  const KeyList vanished_keys = list_unreplaced_vanished_keys();
  std::set<std::string> keys;
  for (const std::string& key : std::views::keys(deletions_)) {
    if ((has_successor(vanished_keys, key) || replaced_files_.contains(key)) && logs_.files.contains(key))
      keys.insert(key);
  }
  for (const std::string& key : copier_.get_source().find_absent_objects(keys)) keys.erase(key);
  const std::set<std::string> unreplaced_keys = list_unreplaced_keys(keys);
  for (const std::string& key : keys) {
    if (has_successor(vanished_keys, key) || unreplaced_keys.contains(key))
      copier_.run_job(key, [&] { stage_logged_file(logs_.files.at(key)); });
  }
}

// A deleted file that somebody has copied back to the source stays, until it is removed there again.
std::set<std::string> ArchiveFileCopy::select_removable_keys(std::set<std::string> keys) const {
  std::erase_if(keys, [vanished_keys = list_unreplaced_vanished_keys()](const std::string& key) {
    return has_successor(vanished_keys, key);
  });
  return copier_.get_source().find_absent_objects(keys);
}

std::uint64_t ArchiveFileCopy::find_unsafe_deletion() {
  std::uint64_t index = UINT64_MAX;
  for (const std::string& key : list_unsafe_keys()) index = std::min(index, deletions_.at(key).index);
  return index;
}

// The deleted files of the destination that have a successor which is not copied.
std::set<std::string> ArchiveFileCopy::list_unsafe_keys() {
  if (errors_.empty() && logs_.errors.empty() && replaced_files_.empty()) return {};
  const std::set<std::string> removable_keys = list_removable_keys();
  list_unreplaced_keys(removable_keys);  // It finds the damaged successors.
  KeyList failed_keys;
  std::ranges::set_union(std::views::keys(errors_), std::views::keys(damaged_successors_),
                         std::back_inserter(failed_keys));
  std::set<std::string> keys = list_members_with_failures(removable_keys, failed_keys);
  const KeyList intact_keys(intact_keys_.begin(), intact_keys_.end());
  for (const std::string& key : removable_keys) {
    // A lost record may have named a successor.
    if (has_successor(failed_keys, key) || (!has_successor(intact_keys, key) && !logs_.errors.empty()))
      keys.insert(key);
  }
  return keys;
}

void ArchiveFileCopy::remove_deleted_files(std::uint64_t end_deletion_index) {
  unremoved_keys_ = list_stored_deleted_keys();
  std::set<std::string> removable_keys = select_removable_keys(unremoved_keys_);
  for (const std::string& key : list_unreplaced_keys(removable_keys)) removable_keys.erase(key);
  const auto is_applied = [&](const std::string& key) {
    return deletions_.at(key).index < end_deletion_index;
  };
  std::erase_if(unremoved_keys_, [&](const std::string& key) {
    return !is_applied(key) && !std::ranges::binary_search(cursor_.unremoved_keys, key);
  });
  copier_.visit_in_parallel({removable_keys.begin(), removable_keys.end()}, kRecordThreadCount,
                            [&](const std::string& key) {
                              if (!is_applied(key)) return;
                              copier_.run_job(key, [&] {
                                copier_.remove_file(key);
                                const std::scoped_lock lock(mutex_);
                                unremoved_keys_.erase(key);
                              });
                            });
  for (const auto& [key, deletion] : deletions_) {
    if (is_applied(key)) settled_files_.try_emplace(deletion.sha256, key);
  }
}

bool ArchiveFileCopy::save_unfinished_files(CopyCursor& next_cursor) const {
  for (const std::string& key : std::views::keys(errors_)) {
    if (!logs_.files.contains(key)) return false;
    std::ranges::copy_if(logs_.files.at(key), std::back_inserter(next_cursor.uncopied_files),
                         [this](const LoggedFile& file) { return !is_deleted(file); });
  }
  next_cursor.unremoved_keys.assign(unremoved_keys_.begin(), unremoved_keys_.end());
  save_replaced_files(next_cursor);
  std::set<Path> stream_keys;
  for (const std::string& key : std::views::keys(deletions_)) stream_keys.insert(get_stream_key(key));
  for (const std::string& key : list_unreplaced_vanished_keys()) {
    if (stream_keys.contains(get_stream_key(key))) next_cursor.vanished_keys.push_back(key);
  }
  return true;
}

}  // namespace obt
