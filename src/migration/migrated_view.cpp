#include "migration/migrated_view.h"

namespace obt {

bool MigratedView::create_record(const std::string& key, ByteView bytes) {
  if (read_record(key)) return false;
  replace_record(key, bytes);
  return true;
}

void MigratedView::replace_record(const std::string& key, ByteView bytes) {
  const std::scoped_lock lock(changes_mutex_);
  changes_[key] = Bytes(bytes.begin(), bytes.end());
}

std::optional<Bytes> MigratedView::read_record(const std::string& key) {
  if (const std::scoped_lock lock(changes_mutex_); changes_.contains(key)) return changes_.at(key);
  return GuardedStore::read_record(key);
}

void MigratedView::sync_records(const std::string& key) {
  if (is_remote() || GuardedStore::find_absent_objects({key}).empty()) GuardedStore::sync_records(key);
}

void MigratedView::remove_record(const std::string& key) {
  const std::scoped_lock lock(changes_mutex_);
  changes_[key].reset();
}

std::vector<std::string> MigratedView::list_children(const std::string& key) {
  return apply_changes(key, /*name_prefix=*/"", GuardedStore::list_children(key));
}

std::vector<std::string> MigratedView::list_prefixed_children(const std::string& key,
                                                              const std::string& name_prefix) {
  return apply_changes(key, name_prefix, GuardedStore::list_prefixed_children(key, name_prefix));
}

std::set<std::string> MigratedView::find_absent_objects(const std::set<std::string>& keys) {
  std::set<std::string> absent_keys = GuardedStore::find_absent_objects(keys);
  const std::scoped_lock lock(changes_mutex_);
  for (const std::string& key : keys) {
    if (!changes_.contains(key)) continue;
    absent_keys.erase(key);
    if (!changes_.at(key)) absent_keys.insert(key);
  }
  return absent_keys;
}

std::vector<std::string> MigratedView::apply_changes(const std::string& key, const std::string& name_prefix,
                                                     const std::vector<std::string>& stored_names) {
  std::set<std::string> names(stored_names.begin(), stored_names.end());
  const std::string key_prefix = key + '/' + name_prefix;
  const std::scoped_lock lock(changes_mutex_);
  for (auto change = changes_.lower_bound(key_prefix);
       change != changes_.end() && change->first.starts_with(key_prefix); ++change) {
    const std::string path = change->first.substr(key.size() + 1);
    if (change->second) {
      names.insert(path.substr(0, path.find('/')));
    } else {
      names.erase(path);
    }
  }
  return {names.begin(), names.end()};
}

}  // namespace obt
