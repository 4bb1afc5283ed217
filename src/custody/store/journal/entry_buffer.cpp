#include "custody/store/journal/entry_buffer.h"

#include "base/core/units.h"

namespace obt {
namespace {

// No append copies more than one block, and apply_updates() frees each block that it has read.
constexpr std::size_t kEntryBlockBytes = 4 * kKibibyte;

}  // namespace

void EntryBuffer::append_entry(const JournalEntry& entry) {
  Encoder encoder;
  encoder.write(entry);
  append_encoded_entries(std::move(encoder).take_bytes());
}

void EntryBuffer::append_encoded_entries(ByteView entries) {
  if (blocks_.empty() || blocks_.back().size() + entries.size() > kEntryBlockBytes) {
    if (!blocks_.empty()) blocks_.back().shrink_to_fit();
    blocks_.emplace_back();
  }
  blocks_.back().insert(blocks_.back().end(), entries.begin(), entries.end());
  size_bytes_ += entries.size();
}

void EntryBuffer::apply_updates(const EntryBuffer& updates) {
  UpdateCounter counter;
  updates.visit_entries([&](const JournalEntry& entry) { counter.add_update(entry); });
  size_bytes_ = 0;
  for (Bytes& block : std::exchange(blocks_, {})) {
    visit_encoded_entries(std::exchange(block, {}), [&](const JournalEntry& entry) {
      if (!counter.has_update(entry)) append_entry(entry);
    });
  }
  updates.visit_entries([&](const JournalEntry& entry) {
    if (counter.remove_update(entry) && entry.value) append_entry(entry);
  });
}

void EntryBuffer::visit_entries(const EntryVisitor& visitor) const {
  for (const Bytes& block : blocks_) visit_encoded_entries(block, visitor);
}

}  // namespace obt
