// The write-ahead journal: commits records and blobs atomically with one sync, and compacts itself.
#pragma once

#include "base/core/event_loop.h"
#include "custody/store/disk_problems.h"
#include "custody/store/file_cache.h"
#include "custody/store/journal/entry_buffer.h"
#include "custody/store/journal/journal_files.h"

namespace obt {

// Call it on the loop's thread only.
class Journal {
 public:
  // The frames of a log or a snapshot that no commit will change.
  struct CommittedFile {
    Path path;
    std::uint64_t number = 0;
    std::uint64_t end_offset = UINT64_MAX;
  };

  Journal(const Path& data_directory, FileCache& file_cache, EventLoop& loop, DiskProblems& problems);

  // Blocks. Call it once, first. Every record that it visits is durable on return.
  JournalFiles::ReplaySummary recover_records(const EntryVisitor& visitor);

  // These add to the next commit.
  void append_entry(const JournalEntry& entry);
  JournalPosition append_blob(ByteView bytes);

  // Commits what was appended, retrying until it succeeds. Only one commit may run at a time. With nothing to
  // commit, it calls back from within the call.
  void start_commit(std::function<void()> callback);

  // For a file that has damage beyond repair. Returns true if a start would need its records. The next commit
  // then starts a compaction, which writes them again.
  bool replace_damaged_file(const CommittedFile& file);

  // A log stays on disk, for its blobs, while it has references.
  void retain_log(std::uint64_t number) { ++log_reference_counts_[number]; }
  void release_log(std::uint64_t number);

  const JournalFiles& get_files() const { return files_; }
  std::uint64_t get_sequence() const { return sequence_; }  // Of the last commit that has started.
  std::vector<CommittedFile> list_committed_files() const;

 private:
  struct Commit {
    JournalPosition position;
    std::uint64_t sequence = 0;
    Bytes entries;
    Bytes blobs;
    std::function<void()> callback;
    bool is_disk_full = false;
  };

  void rewrite_frame(std::uint64_t log_number, const Frame& frame);
  void submit_commit(const std::shared_ptr<Commit>& commit, Duration retry_delay);
  void write_commit(const Commit& commit);
  std::uint64_t compute_reserve_bytes() const;
  void rotate_log();
  bool is_compaction_due() const;
  void start_compaction();
  void remove_obsolete_logs();

  FileCache& file_cache_;
  FileSystem& file_system_;
  EventLoop& loop_;
  DiskProblems& problems_;
  const JournalFiles files_;
  DiskReserve reserve_;

  JournalPosition committed_position_;
  JournalPosition next_position_;
  std::uint64_t sequence_ = 0;
  Encoder next_entries_;
  Bytes next_blobs_;
  EntryBuffer snapshot_entries_;     // Only the worker uses it while is_compacting_.
  EntryBuffer uncompacted_entries_;  // Of the commits that snapshot_entries_ lacks.
  std::map<std::uint64_t, std::size_t> log_reference_counts_;  // Has every log that is on disk.
  std::uint64_t snapshot_number_ = 0;
  std::uint64_t snapshot_bytes_ = 0;
  std::uint64_t uncompacted_bytes_ = 0;
  std::uint64_t compacting_bytes_ = 0;  // The uncompacted_bytes_ of compactions that have not succeeded.
  std::uint64_t frame_bytes_ = 0;       // In the logs, since the last compaction started.
  bool is_compacting_ = false;
  bool has_damaged_file_ = false;  // Found since the last compaction started.
  bool is_disk_full_ = false;      // For payloads, at the last commit.
};

}  // namespace obt
