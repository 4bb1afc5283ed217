#include "custody/store/journal/journal_files.h"

#include <charconv>

#include "custody/store/quarantine.h"

namespace obt {
namespace {

constexpr std::size_t kSnapshotFrameBytes = 256 * kKibibyte;
constexpr std::size_t kMaximumRestatementBytes = 32 * kKibibyte;

void replay_log(FrameFile log, const EntryVisitor& visitor, JournalFiles::ReplaySummary& summary) {
  summary.last_frame.reset();
  for (std::optional<Frame> frame = log.find_frame(0), next; frame; frame = next) {
    next = log.find_frame(frame->extent.end);
    // A header is written only once the frame before it is synced. So only the last frame can be torn.
    const std::uint64_t synced_sequence = frame->header.sequence - (frame->is_seal() ? 0 : 1);
    summary.has_lost_commits |= synced_sequence > summary.sequence;
    summary.sequence = std::max(summary.sequence, synced_sequence);
    if (frame->is_seal() || (!next && !log.has_recoverable_blobs(*frame))) continue;
    if (const std::optional<Buffer> entries = log.read_entries(*frame)) {
      visit_encoded_entries(entries->get_view(), visitor);
      summary.sequence = frame->header.sequence;
      summary.last_frame = frame;
    }
  }
}

void write_snapshot(File& file, std::uint64_t number, DiskReserve& reserve,
                    const std::function<std::uint64_t(const EntryVisitor&)>& source) {
  Encoder encoder;
  std::uint64_t offset = 0;
  std::size_t buffered_bytes = 0;
  const auto flush_frame = [&](std::uint64_t sequence) {
    const Buffer frame =
        encode_frame({number, offset}, sequence, std::exchange(encoder, {}).take_bytes(), {});
    reserve.run_write([&] { file.write_at(offset, frame.get_view()); });
    offset += frame.size();
    buffered_bytes = 0;
  };
  flush_frame(source([&](JournalEntry& entry) {
    encoder.write(entry);
    buffered_bytes += entry.count_bytes();
    if (buffered_bytes >= kSnapshotFrameBytes) flush_frame(0);
  }));
  file.sync_data();
}

}  // namespace

Path JournalFiles::get_log_path(std::uint64_t number) const {
  return directory_ / fmt::format("{:012}.log", number);
}

Path JournalFiles::get_snapshot_path(std::uint64_t number) const {
  return directory_ / fmt::format("{:012}.snapshot", number);
}

Path JournalFiles::get_read_failure_path(std::uint64_t minute) const {
  return directory_ / fmt::format("{:012}.unreadable", minute);
}

JournalFiles::Listing JournalFiles::list_files() const {
  Listing listing;
  for (const std::string& name : file_system_.list_directory(directory_)) {
    std::uint64_t number = 0;
    const std::string_view suffix = std::from_chars(name.data(), name.data() + name.size(), number).ptr;
    if (suffix == ".log") listing.log_numbers.push_back(number);
    if (suffix == ".snapshot.tmp") listing.obsolete_paths.push_back(directory_ / name);
    if (suffix == ".unreadable") listing.read_failure_paths.push_back(directory_ / name);
    if (suffix == ".snapshot") {
      const std::uint64_t older_number = std::exchange(listing.snapshot_number, number);
      if (older_number != 0) listing.obsolete_paths.push_back(get_snapshot_path(older_number));
    }
  }
  return listing;
}

JournalFiles::ReplaySummary JournalFiles::replay_records(const Listing& listing,
                                                         const EntryVisitor& visitor) const {
  UpdateCounter updates;
  ReplaySummary summary;
  replay_logs(
      listing, [&](JournalEntry& entry) { updates.add_update(entry); }, summary);

  summary = {.log_entries = std::vector<JournalEntry>()};
  std::size_t log_entry_bytes = 0;
  const auto visit_entry = [&](JournalEntry& entry, bool is_latest) {
    if (is_latest && entry.value) return visitor(entry);
    summary.obsolete_bytes += entry.count_bytes();
  };
  const auto visit_snapshot_entry = [&](JournalEntry& entry) {
    visit_entry(entry, !updates.has_update(entry));
  };
  const auto visit_log_entry = [&](JournalEntry& entry) {
    const bool is_latest = updates.remove_update(entry);
    if (is_latest) log_entry_bytes += entry.count_bytes();
    if (log_entry_bytes > kMaximumRestatementBytes) summary.log_entries.reset();
    if (is_latest && summary.log_entries) summary.log_entries->push_back(entry);
    visit_entry(entry, is_latest);
  };
  if (listing.snapshot_number != 0) replay_snapshot(listing.snapshot_number, visit_snapshot_entry, summary);
  try {
    replay_logs(listing, visit_log_entry, summary);
  } catch (const UnreadableFileError& error) {
    throw Error(ErrorCode::kIo, "two reads of {} differ: {}", error.path.string(), error.what());
  }
  if (!updates.are_passes_equal()) {
    throw Error(ErrorCode::kIo, "two reads of the logs in {} differ", directory_.string());
  }
  return summary;
}

// Only a snapshot's last frame has a sequence.
void JournalFiles::replay_snapshot(std::uint64_t number, const EntryVisitor& visitor,
                                   ReplaySummary& summary) const {
  FrameFile snapshot(file_system_, get_snapshot_path(number), number, OpenMode::kRead, CacheMode::kBuffered);
  std::uint64_t end_offset = 0;
  while (const std::optional<Frame> frame = snapshot.find_frame(end_offset)) {
    const std::optional<Buffer> entries = snapshot.read_entries(*frame);
    if (entries) visit_encoded_entries(entries->get_view(), visitor);
    summary.has_lost_commits |= !entries || frame->extent.begin != end_offset;
    summary.sequence = frame->header.sequence;
    end_offset = frame->extent.end;
  }
  summary.has_lost_commits |= summary.sequence == 0;
}

void JournalFiles::replay_logs(const Listing& listing, const EntryVisitor& visitor,
                               ReplaySummary& summary) const {
  std::optional<UnreadableFileError> read_error;
  const auto visit_entry = [&, has_damaged_snapshot = summary.has_lost_commits](JournalEntry& entry) {
    if (entry.table != kRestatementTable) return visitor(entry);
    summary.has_lost_commits = has_damaged_snapshot;
    read_error.reset();
  };
  for (const std::uint64_t number : listing.log_numbers) {
    if (number < listing.snapshot_number) continue;
    try {
      replay_log({file_system_, get_log_path(number), number, OpenMode::kRead, CacheMode::kBuffered},
                 visit_entry, summary);
    } catch (const UnreadableFileError& error) {
      read_error = error;
    }
  }
  if (read_error) throw *std::move(read_error);
}

void JournalFiles::replace_snapshot(std::uint64_t number, DiskReserve& reserve,
                                    const std::function<std::uint64_t(const EntryVisitor&)>& source) const {
  const Path temporary_path = get_snapshot_path(number).concat(".tmp");
  try {
    write_snapshot(*file_system_.open_file(temporary_path, OpenMode::kCreateExclusive, CacheMode::kBuffered),
                   number, reserve, source);
    file_system_.rename_path(temporary_path, get_snapshot_path(number), RenameMode::kReplace);
    file_system_.sync_directory(directory_);
    for (const Path& path : list_files().obsolete_paths) file_system_.remove_path(path);
  } catch (const Error&) {
    file_system_.remove_path(temporary_path);
    throw;
  }
}

void JournalFiles::quarantine_files(const Listing& listing) const {
  std::vector<Path> paths;
  if (listing.snapshot_number != 0) paths.push_back(get_snapshot_path(listing.snapshot_number));
  for (const std::uint64_t number : listing.log_numbers) paths.push_back(get_log_path(number));
  Quarantine(file_system_, directory_.parent_path()).link_files(paths);
}

bool JournalFiles::read_repaired_blob(JournalPosition position, MutableByteView bytes) const {
  FrameFile log(file_system_, get_log_path(position.log_number), position.log_number, OpenMode::kReadWrite,
                CacheMode::kBuffered);
  std::optional<Frame> frame = log.find_frame(0);
  while (frame && frame->extent.end < position.offset + bytes.size())
    frame = log.find_frame(frame->extent.end);
  if (!frame || frame->extent.begin > position.offset) return false;
  const std::optional<Buffer> repaired = log.repair_frame(*frame);
  if (repaired)
    std::copy_n(repaired->data() + (position.offset - frame->extent.begin), bytes.size(), bytes.data());
  return repaired.has_value();
}

}  // namespace obt
