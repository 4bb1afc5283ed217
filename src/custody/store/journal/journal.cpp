#include "custody/store/journal/journal.h"

#include <spdlog/spdlog.h>

#include "base/core/file_operations.h"
#include "custody/store/disk_space.h"
#include "custody/store/journal/unreadable_files.h"

namespace obt {
namespace {

constexpr std::uint64_t kMinimumCompactionBytes = 512 * kKibibyte;
// What each log counts toward compaction, so that logs with few records are deleted too.
constexpr std::uint64_t kLogCompactionWeightBytes = 192 * kKibibyte;
// On a full disk, a compaction is due after frames of this size plus the snapshot's share.
constexpr std::uint64_t kFullDiskFrameBytes = 256 * kKibibyte;
constexpr std::uint64_t kFullDiskSnapshotDivisor = 4;
constexpr std::uint64_t kMinimumReserveBytes = 4 * kMebibyte;
// A snapshot has two copies of each entry. The rest is for the frames until it is due.
constexpr std::uint64_t kReserveBytesPerEntryByte = 3;
constexpr Duration kFirstRetryDelay = 10ms;
constexpr Duration kMaximumRetryDelay = 1s;

// Writes and syncs a frame, then writes a seal that the next commit overwrites. The seal tells recovery that
// a checksum error in the frame is corruption at rest and not a torn write.
void write_sealed_frame(File& file, JournalPosition position, std::uint64_t sequence, const Buffer& frame) {
  file.write_at(position.offset, frame.get_view());
  file.sync_data();
  position.offset += frame.size();
  try {
    file.write_at(position.offset, encode_seal(position, sequence).get_view());
  } catch (const Error& error) {
    spdlog::debug("a durable journal frame stays unsealed: {}", error.what());
  }
}

}  // namespace

Journal::Journal(const Path& data_directory, FileCache& file_cache, EventLoop& loop, DiskProblems& problems)
    : file_cache_(file_cache),
      file_system_(file_cache.get_file_system()),
      loop_(loop),
      problems_(problems),
      files_(file_system_, data_directory),
      reserve_(file_system_, files_.get_reserve_path()) {}

JournalFiles::ReplaySummary Journal::recover_records(const EntryVisitor& visitor) {
  create_directories_durably(file_system_, files_.get_directory());
  const JournalFiles::Listing listing = files_.list_files();
  JournalFiles::ReplaySummary summary;
  const auto visit_record = [&](JournalEntry& entry) {
    snapshot_entries_.append_entry(entry);
    visitor(entry);
  };
  const bool has_lost_file = replay_or_quarantine(file_system_, files_, reserve_, loop_.get_wall_time(), [&] {
    summary = files_.replay_records(listing, visit_record);
  });
  summary.has_lost_commits |= has_lost_file;
  if (summary.has_lost_commits) reserve_.run_write([&] { files_.quarantine_files(listing); });
  if (summary.last_frame) rewrite_frame(listing.log_numbers.back(), *summary.last_frame);
  file_system_.sync_directory(files_.get_directory());
  for (const Path& path : listing.obsolete_paths) file_system_.remove_path(path);

  snapshot_number_ = listing.snapshot_number;
  snapshot_bytes_ = snapshot_entries_.get_size_bytes();
  sequence_ = summary.sequence;
  // A compaction with the first commit keeps later starts from finding the same loss again.
  has_damaged_file_ = summary.has_lost_commits;
  uncompacted_bytes_ = summary.obsolete_bytes;
  // Each process starts a new log, so that no frame follows a torn one.
  next_position_.log_number = snapshot_number_ + 1;
  for (const std::uint64_t number : listing.log_numbers) {
    log_reference_counts_.try_emplace(number);
    next_position_.log_number = std::max(next_position_.log_number, number + 1);
    if (number < snapshot_number_) continue;
    uncompacted_bytes_ += kLogCompactionWeightBytes;
    frame_bytes_ += file_system_.get_status(files_.get_log_path(number)).value_or(FileStatus{}).size_bytes;
  }
  committed_position_ = next_position_;
  // A short run leaves a log of a few blocks, which one fault can destroy. The first commit makes it
  // redundant.
  if (!summary.has_lost_commits && summary.log_entries && !summary.log_entries->empty()) {
    for (const JournalEntry& entry : *summary.log_entries) append_entry(entry);
    append_entry({kRestatementTable});
  }
  remove_obsolete_logs();
  return summary;
}

// The previous process may have died before its last sync, or after that sync failed.
void Journal::rewrite_frame(std::uint64_t log_number, const Frame& frame) {
  const Path path = files_.get_log_path(log_number);
  const std::optional<Buffer> bytes =
      FrameFile(file_system_, path, log_number, OpenMode::kReadWrite, CacheMode::kBuffered)
          .repair_frame(frame);
  const auto file = file_system_.open_file(path, OpenMode::kReadWrite, CacheMode::kBuffered);
  // A frame that cannot be repaired counts only if it is sealed, so it was synced.
  if (!bytes) return file->sync_data();
  try {
    reserve_.run_write([&] {
      write_sealed_frame(*file, {log_number, frame.extent.begin}, frame.header.sequence, *bytes);
    });
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kStorageExhausted) throw;
    // The full disk has cut the frame after its primary part, which suffices.
    file->write_at(frame.extent.begin,
                   bytes->get_view().first(std::min(bytes->size(), file->get_size() - frame.extent.begin)));
  }
  file->sync_data();  // No later commit to this log will sync the seal.
}

std::vector<Journal::CommittedFile> Journal::list_committed_files() const {
  std::vector<CommittedFile> files;
  if (snapshot_number_ != 0) files.push_back({files_.get_snapshot_path(snapshot_number_), snapshot_number_});
  for (const auto& [number, reference_count] : log_reference_counts_) {
    if (number > committed_position_.log_number) break;
    files.push_back({files_.get_log_path(number), number});
    if (number == committed_position_.log_number) files.back().end_offset = committed_position_.offset;
  }
  return files;
}

void Journal::append_entry(const JournalEntry& entry) { next_entries_.write(entry); }

JournalPosition Journal::append_blob(ByteView bytes) {
  const std::uint64_t offset = next_position_.offset + sizeof(FrameHeader) + next_blobs_.size();
  next_blobs_.insert(next_blobs_.end(), bytes.begin(), bytes.end());
  return {next_position_.log_number, offset};
}

void Journal::start_commit(std::function<void()> callback) {
  Bytes entries = std::exchange(next_entries_, {}).take_bytes();
  if (entries.empty() && (!has_damaged_file_ || is_compacting_)) return callback();
  uncompacted_entries_.append_encoded_entries(entries);
  const auto commit = std::make_shared<Commit>(
      Commit{next_position_, sequence_, std::move(entries), std::exchange(next_blobs_, {})});
  log_reference_counts_.try_emplace(next_position_.log_number);
  commit->sequence = ++sequence_;
  const std::uint64_t frame_bytes = compute_frame_bytes(commit->entries.size(), commit->blobs.size());
  next_position_.offset += frame_bytes;
  frame_bytes_ += frame_bytes;
  uncompacted_bytes_ += commit->entries.size();

  const bool should_compact = is_compaction_due();
  if (should_compact || next_position_.offset >= kLogRotationBytes) rotate_log();
  commit->callback = [this, should_compact, callback = std::move(callback)] {
    committed_position_ = next_position_;
    if (should_compact) start_compaction();
    callback();
  };
  submit_commit(commit, kFirstRetryDelay);
}

// A retry writes the same frame again, because a failed sync may have discarded it.
void Journal::submit_commit(const std::shared_ptr<Commit>& commit, Duration retry_delay) {
  loop_.submit_work(
      WorkLane::kSync,
      [this, commit, is_compacting = is_compacting_, reserve_bytes = compute_reserve_bytes()] {
        commit->is_disk_full = measure_payload_space(file_system_, files_.get_directory()) == 0;
        // Only a compaction refills the reserve, so a running one has all of it.
        if (is_compacting) return write_commit(*commit);
        reserve_.resize_file(reserve_bytes, /*margin_bytes=*/0);
        reserve_.run_write([&] { write_commit(*commit); });
      },
      [this, commit, retry_delay](const std::optional<Error>& error) {
        problems_.record_outcome("journal commit", error);
        is_disk_full_ = commit->is_disk_full;
        if (!error) return commit->callback();
        loop_.schedule_callback(loop_.get_time() + retry_delay, [this, commit, retry_delay] {
          submit_commit(commit, std::min(2 * retry_delay, kMaximumRetryDelay));
        });
      });
}

void Journal::write_commit(const Commit& commit) {
  const auto file = file_cache_.open_file(files_.get_log_path(commit.position.log_number),
                                          OpenMode::kCreateIfMissing, CacheMode::kBuffered);
  if (commit.position.offset == 0) file_system_.sync_directory(files_.get_directory());
  write_sealed_frame(*file, commit.position, commit.sequence,
                     encode_frame(commit.position, commit.sequence, commit.entries, commit.blobs));
  // Without its seal, a frame with damaged blobs would count as torn, and its pushes vanish silently.
  if (!commit.blobs.empty()) file->sync_data();
}

// The space in which commits and compactions can alternate without end on a full disk.
std::uint64_t Journal::compute_reserve_bytes() const {
  const std::uint64_t entry_bytes = snapshot_bytes_ + compacting_bytes_ + uncompacted_bytes_;
  return std::max(kMinimumReserveBytes, kFullDiskFrameBytes + kReserveBytesPerEntryByte * entry_bytes);
}

void Journal::rotate_log() {
  next_position_ = {next_position_.log_number + 1, 0};
  uncompacted_bytes_ += kLogCompactionWeightBytes;
}

bool Journal::is_compaction_due() const {
  return !is_compacting_ &&
         (has_damaged_file_ || uncompacted_bytes_ >= std::max(kMinimumCompactionBytes, snapshot_bytes_) ||
          (is_disk_full_ &&
           frame_bytes_ >= kFullDiskFrameBytes + snapshot_bytes_ / kFullDiskSnapshotDivisor));
}

// Requires that all logs before next_position_ are complete.
void Journal::start_compaction() {
  is_compacting_ = true;
  compacting_bytes_ += std::exchange(uncompacted_bytes_, 0);
  frame_bytes_ = 0;
  has_damaged_file_ = false;
  const std::uint64_t number = next_position_.log_number;
  loop_.submit_work(
      WorkLane::kArchive,
      [this, number, sequence = sequence_, updates = std::exchange(uncompacted_entries_, {}),
       reserve_bytes = compute_reserve_bytes()] {
        snapshot_entries_.apply_updates(updates);
        files_.replace_snapshot(number, reserve_, [&](const EntryVisitor& visitor) {
          snapshot_entries_.visit_entries(visitor);
          return sequence;
        });
        reserve_.resize_file(reserve_bytes, /*margin_bytes=*/0);
      },
      [this, number](const std::optional<Error>& error) {
        is_compacting_ = false;
        problems_.record_outcome("journal compaction", error);
        if (error) return;
        compacting_bytes_ = 0;
        snapshot_number_ = number;
        snapshot_bytes_ = snapshot_entries_.get_size_bytes();
        remove_obsolete_logs();
      });
}

bool Journal::replace_damaged_file(const CommittedFile& file) {
  if (file.number < snapshot_number_) return false;
  spdlog::warn("event=journal_file_damaged path={}", file.path.string());
  has_damaged_file_ = true;
  return true;
}

void Journal::release_log(std::uint64_t number) {
  if (--log_reference_counts_.at(number) == 0) remove_obsolete_logs();
}

void Journal::remove_obsolete_logs() {
  std::erase_if(log_reference_counts_, [&](const auto& log) {
    if (log.first >= snapshot_number_ || log.second > 0) return false;
    problems_.submit_removal([this, number = log.first, reserve_bytes = compute_reserve_bytes()] {
      file_cache_.remove_file(files_.get_log_path(number));
      reserve_.resize_file(reserve_bytes, /*margin_bytes=*/0);
    });
    return true;
  });
}

}  // namespace obt
