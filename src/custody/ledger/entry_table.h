// State that a component keeps for each custody entry, and that ends with the entry.
#pragma once

#include <unordered_map>

#include "custody/ledger/ledger.h"

namespace obt {

template <typename Value>
class EntryTable {
 public:
  explicit EntryTable(Ledger& ledger) {
    ledger.erase_observers.add_observer([this](const CustodyEntry& entry) { erase(entry.id); });
  }
  EntryTable(const EntryTable&) = delete;
  EntryTable& operator=(const EntryTable&) = delete;

  bool contains(const TransferId& id) const { return values_.contains(id); }
  // Returns a default value if `id` has none.
  const Value& get(const TransferId& id) const {
    static const Value kDefaultValue{};
    const auto value = values_.find(id);
    return value == values_.end() ? kDefaultValue : value->second;
  }
  Value& edit(const CustodyEntry& entry) { return values_[entry.id]; }
  void erase(const TransferId& id) { values_.erase(id); }

 private:
  std::unordered_map<TransferId, Value> values_;
};

// Each value is stored as a section of its entry's record, and so in the same commit.
template <typename Value>
class StoredEntryTable {
 public:
  StoredEntryTable(Ledger& ledger, RecordSection section) : ledger_(ledger), table_(ledger) {
    for (auto& [id, entry] : ledger.get_entries()) {
      if (const auto stored = entry.sections.extract(section))
        table_.edit(entry) = decode_tagged<Value>(stored.mapped());
    }
    ledger.checkpoint_observers.add_observer([this, section](CustodyEntry& entry) {
      if (table_.contains(entry.id)) entry.sections[section] = encode_tagged(get(entry.id));
    });
  }

  bool contains(const TransferId& id) const { return table_.contains(id); }
  const Value& get(const TransferId& id) const { return table_.get(id); }
  Value& edit(const CustodyEntry& entry) {
    ledger_.save_entry(entry);
    return table_.edit(entry);
  }
  void erase(const CustodyEntry& entry) {
    ledger_.save_entry(entry);
    table_.erase(entry.id);
  }

 private:
  Ledger& ledger_;
  EntryTable<Value> table_;
};

}  // namespace obt
