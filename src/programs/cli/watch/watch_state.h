// The state file of obt watch: which checkpoints are pending, pushed and skipped.
#pragma once

#include <set>

#include "programs/cli/watch/checkpoint_scan.h"

namespace obt {

inline constexpr std::string_view kUnknownDigest = "-";

// One version of a checkpoint.
struct SaveRecord {
  enum class Kind {
    kWaiting,  // Declared finished, but not whole.
    kPending,  // Whole, and not pushed yet.
    kPushed,
    kLate,  // Pushed to the stream of late checkpoints.
    kCopy,  // Its content was pushed as another checkpoint.
  };

  Kind kind = Kind::kWaiting;
  std::string name;  // Escaped.
  std::string identity;
  std::string version;
  std::string run;
  std::string layout{kUnknownDigest};   // Of its committed state files.
  std::string content{kUnknownDigest};  // CheckpointTree::compute_content_digest().
  std::string sidecars = ",";           // CheckpointTree::compute_sidecar_digests().
  FileTime save_time;
  FileTime write_time;         // Of its state files.
  FileTime sidecar_time;       // The last write to any of its files.
  std::size_t file_count = 0;  // Without scratch files.
  std::size_t state_file_count = 0;
  std::uint64_t size_bytes = 0;  // Of its state files.
  bool is_certainly_whole = true;
  std::uint64_t world_size = 0;
  std::size_t uncounted_rank_file_count = 0;  // Set if its files do not record how many ranks there are.

  bool operator==(const SaveRecord&) const = default;
  bool has_location_of(const Checkpoint& checkpoint) const;  // The same inode, or the same name.
};

// Describes the files of `checkpoint` that were written by end_time.
SaveRecord create_record(SaveRecord::Kind kind, const Checkpoint& checkpoint,
                         FileTime end_time = FileTime::max());

// Every change is durable on return. If the watcher crashes between a push and its record, the node
// recognizes the idempotency key.
class WatchState {
 public:
  // `rule` identifies the options that select checkpoints. What other options selected is no longer pending.
  WatchState(Path path, std::string stream, std::string_view rule);

  const std::vector<SaveRecord>& get_archived() const { return archived_; }  // In the order of their pushes.
  const std::vector<SaveRecord>& get_unpushed() const { return unpushed_; }
  void add_archived(const SaveRecord& record);
  void set_unpushed(std::vector<SaveRecord> records);

  bool is_skipped(const SaveRecord& record) const;
  void mark_skipped(const SaveRecord& record, std::string_view cause);
  // `file` was still being written when the checkpoint was pushed.
  bool was_unfinished(const SaveRecord& record, const Path& file) const;
  void mark_unfinished(const SaveRecord& record, const Path& file);
  // `file` seemed to be from an earlier save when `record` was created.
  bool was_stale(const SaveRecord& record, const Path& file) const;
  bool was_stale_in_save(const SaveRecord& record, const Path& file) const;  // In any record of its save.
  void mark_stale(const SaveRecord& record, const std::vector<Path>& files);
  // `files` were unfinished or stale, but have kept their content, so the archived `record` is still current.
  // For a stale file, that holds only while it has its write time in `tree`.
  void mark_unchanged(const SaveRecord& record, const CheckpointTree& tree, const std::vector<Path>& files);
  bool is_unchanged(const SaveRecord& record, const Path& file, FileTime write_time) const;
  bool add_note(std::string_view text);  // Returns false if it was added before.
  bool has_note(std::string_view text) const { return notes_.contains(compute_digest(text)); }

  // Versions 1 and 2 of the file have only keys. This creates the records of the checkpoints that they cover.
  void convert_old_keys(const std::vector<Checkpoint>& checkpoints);
  // Version 3 counted more files as state. The first call converts the records of unchanged checkpoints.
  void convert_version_3_records(const std::vector<Checkpoint>& checkpoints);
  FileTime get_old_write_time(const Checkpoint& checkpoint) const;  // Or FileTime::min().
  // The idempotency key under which an earlier version may have pushed `checkpoint` without recording that.
  std::optional<std::string> find_old_pending_key(const Checkpoint& checkpoint) const;

 private:
  std::array<std::string, 2> compute_old_keys(const Checkpoint& checkpoint) const;
  void load_line(std::string_view line, std::size_t line_number);
  void save_file() const;

  Path path_;
  std::string stream_;
  std::string rule_digest_;
  bool has_size_fields_ = false;  // Of the file that is being loaded.
  bool are_records_converted_ = false;
  std::vector<SaveRecord> archived_;
  std::vector<SaveRecord> unpushed_;
  std::set<std::string> notes_;  // Digests of what was reported once.
  std::vector<std::string> skip_lines_;
  std::set<std::string> old_keys_;
  std::set<std::string> old_pending_keys_;
  std::map<std::string, FileTime> old_write_times_;  // Of directories, by escaped name.
};

}  // namespace obt
