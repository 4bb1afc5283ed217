// Finds the pulls in a ledger that have the same payload or the same object name.
#pragma once

#include "custody/ledger/ledger.h"

namespace obt {

template <typename Key>
class PullIndex {
 public:
  using KeyFinder = std::optional<Key> (*)(const CustodyEntry&);

  PullIndex(Ledger& ledger, KeyFinder find_key) : find_key_(find_key) {
    ledger.subscribe({EntryEvent::kManifestChanged}, std::bind_front(&PullIndex::update_entry, this));
    ledger.erase_observers.add_observer(std::bind_front(&PullIndex::remove_entry, this));
  }
  PullIndex(const PullIndex&) = delete;
  PullIndex& operator=(const PullIndex&) = delete;

  // The other pulls with the key of `entry`, in ascending order of id.
  std::vector<CustodyEntry*> list_matches(const CustodyEntry& entry) const {
    const std::optional<Key> key = find_key_(entry);
    const auto group = key ? groups_.find(*key) : groups_.end();
    std::vector<CustodyEntry*> matches;
    if (group == groups_.end()) return matches;
    for (const auto& [id, other] : group->second) {
      if (id != entry.id && find_key_(*other) == key) matches.push_back(other);  // Ledger events are delayed.
    }
    return matches;
  }

 private:
  using GroupMap = std::map<Key, std::map<TransferId, CustodyEntry*>>;

  void update_entry(CustodyEntry& entry) {
    if (entry.direction != Direction::kPull) return;
    remove_entry(entry);
    if (const std::optional<Key> key = find_key_(entry))
      (entry_groups_[entry.id] = groups_.try_emplace(*key).first)->second.emplace(entry.id, &entry);
  }

  void remove_entry(const CustodyEntry& entry) {
    const auto group = entry_groups_.extract(entry.id);
    if (!group) return;
    group.mapped()->second.erase(entry.id);
    if (group.mapped()->second.empty()) groups_.erase(group.mapped());
  }

  const KeyFinder find_key_;
  GroupMap groups_;
  std::unordered_map<TransferId, typename GroupMap::iterator> entry_groups_;
};

inline std::optional<Sha256Digest> find_payload_digest(const CustodyEntry& entry) {
  const Content* content = entry.find_content();
  if (content == nullptr || !entry.descriptor) return std::nullopt;
  return identify_payload(*content, entry.find_encryption());
}

inline std::optional<std::string> find_object_name(const CustodyEntry& entry) {
  return entry.manifest ? std::optional(entry.manifest->name) : std::nullopt;
}

}  // namespace obt
