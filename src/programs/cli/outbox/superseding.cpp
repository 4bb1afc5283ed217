// The part of CheckpointOutbox that applies --keep-latest.
#include "format/manifest/succession.h"
#include "programs/cli/outbox/outbox.h"
#include "programs/cli/source_version.h"

namespace obt {
namespace {

CheckpointFile describe_outbox_file(const OutboxEntry& entry) {
  return {.key = std::to_string(entry.index), .sequence = entry.index, .member = entry.record.group_member};
}

}  // namespace

std::vector<OutboxEntry> CheckpointOutbox::supersede_entries(std::uint32_t keep_latest,
                                                             std::uint64_t sealed_index) {
  if (keep_latest == 0) return {};
  std::map<std::uint64_t, OutboxEntry> entries;
  Succession succession;
  for (OutboxEntry& entry : list_entries()) {
    if (!is_committed(entry) || has_other_ranks(entry.record.group_member)) continue;
    if (entry.state == OutboxState::kCommitted) succession.add_queued_file(describe_outbox_file(entry));
    entries[entry.index] = std::move(entry);
  }
  std::map<std::uint64_t, bool> verifications;
  std::vector<OutboxEntry> superseded_entries;
  std::size_t newer_count = std::ranges::count(entries, OutboxState::kCommitted,
                                               [](const auto& item) { return item.second.state; });
  for (const auto& [index, candidate] : entries) {
    newer_count -= candidate.state == OutboxState::kCommitted;
    if (newer_count < keep_latest) break;
    const auto is_intact = [&, &predecessor = candidate](const CheckpointFile& file) {
      const OutboxEntry& successor = entries.at(file.sequence);
      if (successor.index < predecessor.index ||
          (is_resumable_name(predecessor.record.name) && !is_resumable_name(successor.record.name)))
        return false;
      if (!verifications.contains(successor.index))
        verifications[successor.index] = confirm_successor(successor, successor.index != sealed_index);
      return verifications.at(successor.index);
    };
    // An entry that is being pushed has its lock, and must not cost a read of its successor.
    const std::optional<FileDescriptor> entry_lock = try_lock_entry(index);
    if (!entry_lock || !succession.has_successor(describe_outbox_file(candidate), is_intact)) continue;
    std::optional<OutboxEntry> entry = read_entry(index, /*has_other_owner=*/false);
    if (!entry || !is_committed(*entry)) continue;
    entry->record.is_superseded = true;
    write_record(*entry);
    file_system_.remove_path(get_data_path(index));
    superseded_entries.push_back(*std::move(entry));
  }
  return superseded_entries;
}

bool CheckpointOutbox::confirm_successor(const OutboxEntry& successor, bool should_read) {
  try {
    // Its process may not have synced its record yet.
    file_system_.sync_directory(get_entry_path(successor.index));
    if (should_read) compute_source_crc64(open_verified_data(successor).source);
    return read_entry(successor.index, /*has_other_owner=*/false).value_or(OutboxEntry()).state ==
           OutboxState::kCommitted;
  } catch (const DamagedEntryError& error) {
    // As a blocked entry, it is listed, and is not read again before its turn.
    const std::optional<FileDescriptor> entry_lock = try_lock_entry(successor.index);
    std::optional<OutboxEntry> entry = read_entry(successor.index, !entry_lock);
    if (entry_lock && entry && entry->state == OutboxState::kCommitted) {
      entry->record.failure = error.what();
      write_record(*entry);
    }
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kNotFound) throw;  // Otherwise it was pushed or discarded.
  }
  return false;
}

}  // namespace obt
