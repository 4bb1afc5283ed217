// Encoded journal entries in memory. Compaction reads these, so no fault of the old files can lose a record.
#pragma once

#include "custody/store/journal/journal_entry.h"

namespace obt {

class EntryBuffer {
 public:
  void append_entry(const JournalEntry& entry);
  void append_encoded_entries(ByteView entries);
  // Requires one entry for each key, with a value. That still holds afterwards.
  void apply_updates(const EntryBuffer& updates);
  void visit_entries(const EntryVisitor& visitor) const;
  std::uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  std::vector<Bytes> blocks_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace obt
