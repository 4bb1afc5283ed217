// A store that keeps its changes to records in memory. After migrate_archive() it shows a store of any
// earlier release in the current format, so `archive copy` neither changes its source nor knows the earlier
// formats.
#pragma once

#include "archive/object_store/guarded_store.h"

namespace obt {

// No migration changes the keys of which a copy lists descendants or later children.
class MigratedView final : public GuardedStore {
 public:
  using GuardedStore::GuardedStore;

  bool create_record(const std::string& key, ByteView bytes) override;
  bool create_records(const std::vector<std::pair<std::string, Bytes>>& records) override {
    return ObjectStore::create_records(records);  // NOLINT(bugprone-parent-virtual-call)
  }
  void replace_record(const std::string& key, ByteView bytes) override;
  std::optional<Bytes> read_record(const std::string& key) override;
  void sync_records(const std::string& key) override;
  void remove_record(const std::string& key) override;
  std::vector<std::string> list_children(const std::string& key) override;
  std::vector<std::string> list_prefixed_children(const std::string& key,
                                                  const std::string& name_prefix) override;
  std::set<std::string> find_absent_objects(const std::set<std::string>& keys) override;

 private:
  std::vector<std::string> apply_changes(const std::string& key, const std::string& name_prefix,
                                         const std::vector<std::string>& stored_names);

  std::mutex changes_mutex_;
  std::map<std::string, std::optional<Bytes>> changes_;  // By key. nullopt is a removal.
};

}  // namespace obt
