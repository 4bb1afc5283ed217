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
  std::string last_key;
  std::uint64_t file_count = 0;

  OBT_FIELDS(last_key, file_count)
};
using CopiedStreams = std::map<std::string, CopiedStream>;
constexpr const char* kSnapshotsKey = "probes/complete-streams";

CopiedStreams load_snapshots(ObjectStore& store) {
  return load_intact_record<CopiedStreams>(store, kSnapshotsKey).value_or(CopiedStreams());
}

}  // namespace

const CopyErrors& ArchiveFileCopy::copy_new_files(const LogContents& logs) {
  index_deletions(logs);
  KeyList keys = std::exchange(unlogged_keys_, {});
  std::erase_if(keys, [&](const std::string& key) { return logs.files.contains(key); });
  std::ranges::copy(std::views::keys(logs.files), std::back_inserter(keys));
  std::erase_if(keys, [&](const std::string& key) {
    return deletions_.contains(key) || intact_keys_.contains(key) || errors_.contains(key);
  });
  copy_files(keys, logs);
  // The deletion of a missing file, by `obt abandon`, has no key.
  std::erase_if(errors_, [&](const auto& entry) {
    const std::string& key = entry.first;
    if (deletions_.contains(key)) return true;
    if (!logs.files.contains(key) || !are_all_deleted(logs.files.at(key))) return false;
    bool is_absent = false;
    copier_.try_job([&] { is_absent = !copier_.get_source().find_absent_objects({key}).empty(); });
    return is_absent;
  });
  return errors_;
}

// On a full destination, deleted files yield their space to new ones.
void ArchiveFileCopy::copy_files(const KeyList& keys, const LogContents& logs) {
  visit_in_parallel(keys, kObjectThreadCount, [&](const std::string& key) { copy_file(key, logs); });
  const auto lacks_space = [&](const std::string& key) {
    return errors_.contains(key) && errors_.at(key).get_code() == ErrorCode::kStorageExhausted;
  };
  if (std::ranges::none_of(keys, lacks_space)) return;
  remove_expendable_files(logs);
  std::set<Path> blocked_streams;
  for (bool has_space = true; has_space; blocked_streams.clear()) {
    for (const std::string& key : keys) {
      if (!lacks_space(key) || blocked_streams.contains(get_stream_key(key))) continue;
      errors_.erase(key);
      copy_file(key, logs);
      if (lacks_space(key)) blocked_streams.insert(get_stream_key(key));
    }
    has_space = !blocked_streams.empty() && remove_expendable_files(logs);
  }
}

// Nothing shows which files form a checkpoint. So a stream keeps its whole snapshot until all later files are
// copied, and only the deleted files that incomplete copies have added go earlier. Returns whether any went.
bool ArchiveFileCopy::remove_expendable_files(const LogContents& logs) {
  const std::set<std::string> removable_keys = list_removable_keys();
  const std::set<std::string> unsafe_keys = list_unsafe_keys(logs);
  CopiedStreams snapshots = load_snapshots(copier_.get_destination());
  KeyList stored_keys;
  std::ranges::set_union(removable_keys, intact_keys_, std::back_inserter(stored_keys));
  std::map<Path, std::uint64_t> stored_counts;
  for (const std::string& key : stored_keys)
    stored_counts[get_stream_key(key)] += key <= snapshots[get_stream_key(key)].last_key;
  for (const std::string& key : removable_keys) {
    const CopiedStream& snapshot = snapshots.at(get_stream_key(key));
    const bool has_snapshot =
        snapshot.file_count > 0 && snapshot.file_count == stored_counts.at(get_stream_key(key));
    if (!unsafe_keys.contains(key) || (has_snapshot && key > snapshot.last_key))
      copier_.run_job(key, [&] { copier_.remove_file(key); });
  }
  std::set<Sha256Digest> deleted_digests;
  for (const std::string& key : removable_keys) deleted_digests.insert(deletions_.at(key).sha256);
  return remove_duplicates_(deleted_digests) || list_removable_keys() != removable_keys;
}

// Without the record, a full destination only keeps more files.
void ArchiveFileCopy::record_complete_streams(const LogContents& logs) const {
  if (!logs.errors.empty() || intact_keys_.empty()) return;
  CopiedStreams snapshots;
  for (const std::string& key : intact_keys_) {
    CopiedStream& snapshot = snapshots[get_stream_key(key)];
    snapshot = {key, snapshot.file_count + 1};
  }
  for (const auto& [key, error] : errors_) snapshots.erase(get_stream_key(key));
  copier_.try_job([&] {
    snapshots.merge(load_snapshots(copier_.get_destination()));
    copier_.write_record(kSnapshotsKey, encode_record(snapshots));
  });
}

// A restored store may have given a deleted file's key to another transfer. So a record deletes a key only if
// it names one of that key's pushes, and the others were deleted earlier.
void ArchiveFileCopy::index_deletions(const LogContents& logs) {
  deletion_indices_.clear();
  for (const auto& [index, record] : logs.deletions) {
    for (const TransferId& id : record.ids) deletion_indices_.try_emplace(id, index);
    for (const TransferId& id : record.returned_ids) deletion_indices_.erase(id);
  }
  deletions_.clear();
  for (const auto& [index, record] : logs.deletions) {
    const std::set<TransferId> ids(record.ids.begin(), record.ids.end());
    const auto is_named = [&](const LoggedFile& file) { return !file.is_committed || ids.contains(file.id); };
    const auto is_retained = [&, record_index = index](const LoggedFile& file) {
      return !is_named(file) && (!is_deleted(file) || deletion_indices_.at(file.id) > record_index);
    };
    for (const std::string& key : record.keys) {
      Deletion deletion{index};
      if (const auto entry = logs.files.find(key); entry != logs.files.end()) {
        const auto file = std::ranges::find_if(entry->second, is_named);
        if (file == entry->second.end() || std::ranges::any_of(entry->second, is_retained)) continue;
        deletion.sha256 = file->descriptor.sha256;
      }
      deletions_.try_emplace(key, deletion);
      intact_keys_.erase(key);
    }
  }
}

bool ArchiveFileCopy::are_all_deleted(const std::vector<LoggedFile>& files) const {
  return std::ranges::all_of(files, [this](const LoggedFile& file) { return is_deleted(file); });
}

// Their commits have expired or are lost.
void ArchiveFileCopy::list_unlogged_files(const LogContents& logs) {
  std::set<std::string> logged_directories;
  for (const auto& [key, files] : logs.files) {
    if (files.front().is_committed) logged_directories.insert(Path(key).parent_path());
  }
  KeyList keys{kObjectsKey, kRecoveredKey};
  for (int depth = 0; depth <= kDirectoryDepth; ++depth) {
    std::erase_if(keys, [&](const std::string& key) { return logged_directories.contains(key); });
    visit_in_parallel(std::exchange(keys, {}), kRecordThreadCount, [&](const std::string& parent_key) {
      KeyList children;
      const std::optional<Error> error =
          copier_.try_job([&] { children = list_keys(copier_.get_source(), parent_key, 1); });
      const std::scoped_lock lock(mutex_);
      // A directory may be removed with its last file.
      if (error && error->get_code() != ErrorCode::kNotFound) errors_.emplace(parent_key, *error);
      std::ranges::move(children, std::back_inserter(keys));
    });
  }
  unlogged_keys_ = std::move(keys);
}

void ArchiveFileCopy::copy_file(const std::string& key, const LogContents& logs) {
  const auto entry = logs.files.find(key);
  const bool is_logged = entry != logs.files.end();
  const auto copy_content = [&] { is_logged ? copy_logged_file(entry->second) : copy_unlogged_file(key); };
  std::optional<Error> error = copier_.try_job(copy_content);
  // Users delete recovered files themselves.
  const bool may_be_absent = is_recovered_key(key) || (is_logged && !entry->second.front().is_committed);
  const auto is_absence_allowed = [&] {
    return error && may_be_absent && !copier_.get_source().find_absent_objects({key}).empty();
  };
  if (is_absence_allowed()) return;
  if (error && may_be_absent && error->get_code() == ErrorCode::kNotFound) {
    error = copier_.try_job(copy_content);  // The file was published after the first attempt.
    if (is_absence_allowed()) return;
  }
  const std::scoped_lock lock(mutex_);
  if (error) {
    errors_.emplace(key, *error);
    return;
  }
  intact_keys_.insert(key);
}

// `files` have one key. Throws unless the destination gets the content of each that is not deleted.
void ArchiveFileCopy::copy_logged_file(const std::vector<LoggedFile>& files) {
  const auto copy_content = [this](const LoggedFile& file) {
    return copier_.try_job([&] {
      copier_.copy_object(file.descriptor);
      const std::scoped_lock lock(mutex_);
      settled_contents_.insert(file.descriptor.sha256);
    });
  };
  std::optional<Error> error;
  if (are_all_deleted(files)) {
    // No record removes this key: the file had vanished, or is of another push whose commit is lost.
    error = copy_content(files.back());
    if (error && error->get_code() == ErrorCode::kMalformedData)
      return copy_unlogged_file(files.back().descriptor.key);
  }
  for (const LoggedFile& file : files) {
    if (is_deleted(file)) continue;
    const std::optional<Error> file_error = copy_content(file);
    if (!file_error) continue;
    error = files.size() == 1 ? *file_error
                              : Error(file_error->get_code(), "push {}, whose path another push shares: {}",
                                      to_string(file.id), file_error->what());
  }
  if (error) throw Error(*error);
}

void ArchiveFileCopy::copy_unlogged_file(const std::string& key) {
  ObjectStore& source = copier_.get_source();
  Bytes first_byte(1);
  const std::optional<Error> error = copier_.try_job([&] { source.read_range(key, 0, first_byte); });
  // Reading a directory is an I/O error. A remote store's tar archive is copied as it is.
  const bool is_directory = !source.is_remote() && error && error->get_code() == ErrorCode::kIo;
  copier_.copy_object({.key = key, .is_directory = is_directory});
}

// A deleted file that somebody has copied back to the source stays, until another `rm` removes it there.
std::set<std::string> ArchiveFileCopy::list_removable_keys() const {
  const auto deleted_keys = std::views::keys(deletions_);
  std::set<std::string> keys(deleted_keys.begin(), deleted_keys.end());
  for (const std::string& key : copier_.get_destination().find_absent_objects(keys)) keys.erase(key);
  return copier_.get_source().find_absent_objects(keys);
}

std::uint64_t ArchiveFileCopy::find_unsafe_deletion(const LogContents& logs) const {
  std::uint64_t index = UINT64_MAX;
  for (const std::string& key : list_unsafe_keys(logs)) index = std::min(index, deletions_.at(key).index);
  return index;
}

// The deleted files of the destination that have a successor which is not copied.
std::set<std::string> ArchiveFileCopy::list_unsafe_keys(const LogContents& logs) const {
  std::set<std::string> keys;
  if (errors_.empty() && logs.errors.empty()) return keys;
  const auto error_keys = std::views::keys(errors_);
  const KeyList failed_keys(error_keys.begin(), error_keys.end());
  const KeyList intact_keys(intact_keys_.begin(), intact_keys_.end());
  for (const std::string& key : list_removable_keys()) {
    // A lost record may have named a successor.
    if (has_successor(failed_keys, key) || (!has_successor(intact_keys, key) && !logs.errors.empty()))
      keys.insert(key);
  }
  return keys;
}

void ArchiveFileCopy::remove_deleted_files(std::uint64_t end_deletion_index) {
  std::erase_if(deletions_, [&](const auto& entry) { return entry.second.index >= end_deletion_index; });
  for (const std::string& key : list_removable_keys())
    copier_.run_job(key, [&] { copier_.remove_file(key); });
  for (const Deletion& deletion : std::views::values(deletions_)) settled_contents_.insert(deletion.sha256);
}

}  // namespace obt
