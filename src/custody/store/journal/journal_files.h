// The files of the journal: logs and snapshots, both sequences of frames. See docs/disk-format.md.
#pragma once

#include "custody/store/disk_reserve.h"
#include "custody/store/journal/frame_file.h"
#include "custody/store/journal/journal_entry.h"

namespace obt {

inline constexpr std::uint64_t kLogRotationBytes = 4 * kMebibyte;
// An erasure in this table marks a commit that restates the entries of all logs since the snapshot.
inline constexpr std::uint32_t kRestatementTable = 128;

// Blocking access to a journal's directory. Snapshot N holds the records that result from the logs before N.
class JournalFiles {
 public:
  struct Listing {
    std::uint64_t snapshot_number = 0;       // 0 if there is no snapshot.
    std::vector<std::uint64_t> log_numbers;  // Ascending. Those below snapshot_number matter for blobs only.
    std::vector<Path> obsolete_paths;
    std::vector<Path> read_failure_paths;
  };
  struct ReplaySummary {
    std::uint64_t obsolete_bytes = 0;  // Keys and values that were superseded.
    std::uint64_t sequence = 0;        // Of the last commit.
    bool has_lost_commits = false;
    std::optional<Frame> last_frame;  // The last complete commit in the last log.
    // The last entry of each key in the logs, unless they exceed the size of a small commit.
    std::optional<std::vector<JournalEntry>> log_entries;
  };

  JournalFiles(FileSystem& file_system, const Path& data_directory)
      : file_system_(file_system), directory_(data_directory / "journal") {}

  const Path& get_directory() const { return directory_; }
  Path get_log_path(std::uint64_t number) const;
  Path get_snapshot_path(std::uint64_t number) const;
  Path get_reserve_path() const { return directory_ / "reserve"; }
  Path get_read_failure_path(std::uint64_t minute) const;
  Listing list_files() const;

  // Visits the current value of each key. Memory follows the number of keys in the logs, not their values.
  // Throws kMalformedData for a newer format version, and UnreadableFileError only before the first visit.
  ReplaySummary replay_records(const Listing& listing, const EntryVisitor& visitor) const;
  // Durably replaces the current snapshot by snapshot `number`, with the entries that `source` passes to its
  // argument. `source` returns the sequence of their last commit.
  void replace_snapshot(std::uint64_t number, DiskReserve& reserve,
                        const std::function<std::uint64_t(const EntryVisitor&)>& source) const;
  // After lost commits, any of the files may hold blobs and records that nothing refers to.
  void quarantine_files(const Listing& listing) const;

  // Reads a part of a frame's blobs after repairing the frame. Returns false if it cannot be repaired.
  bool read_repaired_blob(JournalPosition position, MutableByteView bytes) const;

 private:
  void replay_snapshot(std::uint64_t number, const EntryVisitor& visitor, ReplaySummary& summary) const;
  void replay_logs(const Listing& listing, const EntryVisitor& visitor, ReplaySummary& summary) const;

  FileSystem& file_system_;
  Path directory_;
};

}  // namespace obt
