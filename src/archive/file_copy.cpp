#include "archive/file_copy.h"

#include <ranges>

namespace obt {
namespace {

constexpr int kDirectoryDepth = 3;  // NODE/STREAM/SEQUENCE, or NODE/STREAM/ID.

bool is_recovered_key(const std::string& key) { return key.starts_with(kRecoveredKey); }

// Whether `keys` has a file of the same stream with a higher sequence number.
bool has_successor(const auto& keys, const std::string& key) {
  const auto next = std::ranges::upper_bound(keys, key);
  return next != keys.end() && !is_recovered_key(key) &&
         Path(*next).parent_path().parent_path() == Path(key).parent_path().parent_path();
}

// A series is the files of one stream whose names differ only in digits.
std::string get_series_key(const Path& key) {
  std::string name = key.filename();
  std::erase_if(name, [](char character) { return character >= '0' && character <= '9'; });
  return key.parent_path().parent_path() / name;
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
    const auto file = logs.files.find(entry.first);
    return deletions_.contains(entry.first) ||
           (file != logs.files.end() && deleted_ids_.contains(file->second.id));
  });
  return errors_;
}

// On a full destination, deleted files yield their space to new ones.
void ArchiveFileCopy::copy_files(const KeyList& keys, const LogContents& logs) {
  visit_in_parallel(keys, kObjectThreadCount, [&](const std::string& key) { copy_file(key, logs); });
  for (const std::string& key : keys) {
    const auto error = errors_.find(key);
    if (error == errors_.end() || error->second.get_code() != ErrorCode::kStorageExhausted) continue;
    remove_superseded_files();
    errors_.erase(error);
    copy_file(key, logs);
    if (errors_.contains(key)) return;
  }
}

// The destination keeps the newest file that it has of each series.
void ArchiveFileCopy::remove_superseded_files() {
  const std::set<std::string> removable_keys = list_removable_keys();
  KeyList stored_keys;
  std::ranges::set_union(removable_keys, intact_keys_, std::back_inserter(stored_keys));
  std::map<std::string, std::string> newest_keys;
  for (const std::string& key : stored_keys) newest_keys[get_series_key(key)] = key;
  for (const std::string& key : removable_keys) {
    if (!is_recovered_key(key) && newest_keys.at(get_series_key(key)) != key)
      copier_.run_job(key, [&] { copier_.remove_file(key); });
  }
}

// A restored store may have given a deleted file's key to another transfer.
void ArchiveFileCopy::index_deletions(const LogContents& logs) {
  deletions_.clear();
  for (const auto& [index, record] : logs.deletions) {
    const std::set<TransferId> ids(record.ids.begin(), record.ids.end());
    deleted_ids_.insert(ids.begin(), ids.end());
    for (const std::string& key : record.keys) {
      const auto file = logs.files.find(key);
      const bool is_logged = file != logs.files.end();
      if (is_logged && file->second.is_committed && !ids.contains(file->second.id)) continue;
      deletions_.try_emplace(key,
                             Deletion{index, is_logged ? file->second.descriptor.sha256 : Sha256Digest{}});
      intact_keys_.erase(key);
    }
  }
}

// Their commits have expired or are lost.
void ArchiveFileCopy::list_unlogged_files(const LogContents& logs) {
  std::set<std::string> logged_directories;
  for (const auto& [key, file] : logs.files) {
    if (file.is_committed) logged_directories.insert(Path(key).parent_path());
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
  const LoggedFile* file = entry == logs.files.end() ? nullptr : &entry->second;
  const std::optional<Error> error =
      copier_.try_job([&] { file ? copier_.copy_object(file->descriptor) : copy_unlogged_file(key); });
  // Users delete recovered files themselves.
  const bool may_be_absent = is_recovered_key(key) || (file && !file->is_committed);
  if (error && may_be_absent && !copier_.get_source().find_absent_objects({key}).empty()) return;
  const std::scoped_lock lock(mutex_);
  if (error) {
    errors_.emplace(key, *error);
    return;
  }
  intact_keys_.insert(key);
  if (file) settled_contents_.insert(file->descriptor.sha256);
}

void ArchiveFileCopy::copy_unlogged_file(const std::string& key) {
  ObjectStore& source = copier_.get_source();
  Bytes first_byte(1);
  const std::optional<Error> error = copier_.try_job([&] { source.read_range(key, 0, first_byte); });
  // Reading a directory is an I/O error. A remote store's tar archive is copied as it is.
  const bool is_directory = !source.is_remote() && error && error->get_code() == ErrorCode::kIo;
  copier_.copy_object({.key = key, .is_directory = is_directory});
}

std::set<std::string> ArchiveFileCopy::list_removable_keys() const {
  const auto deleted_keys = std::views::keys(deletions_);
  std::set<std::string> keys(deleted_keys.begin(), deleted_keys.end());
  for (const std::string& key : copier_.get_destination().find_absent_objects(keys)) keys.erase(key);
  return keys;
}

std::uint64_t ArchiveFileCopy::find_unsafe_deletion(const LogContents& logs) const {
  std::uint64_t index = UINT64_MAX;
  if (errors_.empty() && logs.errors.empty()) return index;
  const auto error_keys = std::views::keys(errors_);
  const KeyList failed_keys(error_keys.begin(), error_keys.end());
  const KeyList intact_keys(intact_keys_.begin(), intact_keys_.end());
  for (const std::string& key : list_removable_keys()) {
    // A lost record may have named a successor.
    if (has_successor(failed_keys, key) || (!has_successor(intact_keys, key) && !logs.errors.empty()))
      index = std::min(index, deletions_.at(key).index);
  }
  return index;
}

void ArchiveFileCopy::remove_deleted_files(std::uint64_t end_deletion_index) {
  std::erase_if(deletions_, [&](const auto& entry) { return entry.second.index >= end_deletion_index; });
  for (const std::string& key : list_removable_keys())
    copier_.run_job(key, [&] { copier_.remove_file(key); });
  for (const Deletion& deletion : std::views::values(deletions_)) settled_contents_.insert(deletion.sha256);
}

}  // namespace obt
