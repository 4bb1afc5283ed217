// The unit of change in the journal, and the selection of each key's last entry.
#pragma once

#include <functional>
#include <unordered_map>

#include "base/wire/serialization.h"

namespace obt {

// A frame's entries are a concatenation of these.
struct JournalEntry {
  std::uint32_t table = 0;
  Bytes key;
  std::optional<Bytes> value;  // nullopt erases the key.

  std::size_t count_bytes() const { return key.size() + (value ? value->size() : 0); }

  OBT_FIELDS(table, key, value)
};
using EntryVisitor = std::function<void(JournalEntry&)>;

inline void visit_encoded_entries(ByteView entries, const EntryVisitor& visitor) {
  for (Decoder decoder(entries); !decoder.get_remaining().empty();) {
    auto entry = decoder.read_value<JournalEntry>();
    visitor(entry);
  }
}

// Finds each key's last update in two passes over the same updates. It stores no values.
class UpdateCounter {
 public:
  void add_update(const JournalEntry& entry) { ++counts_[get_qualified_key(entry)]; }  // The first pass.
  bool has_update(const JournalEntry& entry) const { return counts_.contains(get_qualified_key(entry)); }
  // The second pass. Returns whether `entry` is the last update of its key.
  bool remove_update(const JournalEntry& entry) { return --counts_[get_qualified_key(entry)] == 0; }
  bool are_passes_equal() const {
    return std::ranges::all_of(counts_, [](const auto& item) { return item.second == 0; });
  }

 private:
  static std::string get_qualified_key(const JournalEntry& entry) {
    return std::string(1, static_cast<char>(entry.table)).append(as_text(entry.key));
  }

  std::unordered_map<std::string, std::uint64_t> counts_;
};

}  // namespace obt
