// One gateway's access to the attached mirror. See journal/mirror.md.
//
// The end of each log in the mirror is that log's cursor: a record is written only after its predecessors
// and after what it names. Any gateways may copy the same records at once.
#pragma once

#include <semaphore>
#include <shared_mutex>

#include "archive/backup/archive_copy.h"
#include "archive/backup/copy_cursor.h"
#include "archive/backup/log_follower.h"
#include "archive/files/published_files.h"
#include "archive/mirror/mirror_state.h"

namespace obt {

// What a record of a pull log names outside that log.
struct PullReferences {
  KeyList shard_list_keys;
  std::map<Sha256Digest, std::string> shard_names;  // By the digest of the payload.
  bool has_restore = false;
};

struct MirrorEnvironment {
  ArchiveConfig config;  // It has a mirror.
  std::uint64_t attachment_id = 0;
  std::string gateway_name;
  std::shared_ptr<GuardedStore> primary;
  Catalog& catalog;
  FileSystem& file_system;
  RandomSource& random;  // Only the constructor uses it.
  StoreMigration migrate_store;
  std::function<PullReferences(const std::string& key, ByteView record)> list_pull_references;
  bool uses_threads = true;
};

struct LogCopyTask {
  std::string log_key;
  std::uint64_t end_index = 0;  // The primary has the records before it.
  bool may_copy = true;         // Otherwise another gateway copies the log, and the task only finds its end.
};

struct LogCopyProgress {
  std::uint64_t end_index = 0;        // Of the log in the mirror.
  std::set<std::string> copied_keys;  // Of the files that this call has exposed.
  // The next deletion waits for these publication logs to reach these indices in the mirror.
  std::map<std::string, std::uint64_t> awaited_ends;
};

// Methods block, are thread-safe and throw Error. What they have copied counts as confirmed only after a
// later check_state() has succeeded.
class StoreMirror {
 public:
  explicit StoreMirror(MirrorEnvironment environment);  // It sends no request.

  MirrorState read_state() { return states_.read_state(mirror_); }
  MirrorState check_state();  // Throws unless the mirror follows this primary. It includes check_history().
  // Throws kAlreadyExists if the mirror has a foreign record. It compares the stores only at first, after an
  // interruption, and after expire_foreign_record() or expire_history_check().
  void check_history();
  void record_primary_inode(const MirrorState& state);  // If the attachment has not.
  void change_role(const MirrorState& state, MirrorRole role);
  // Records in the mirror that the primary confirms without it, if so. primary_states are the primary's.
  void detach_unused_mirror(MirrorStateLog& primary_states);
  bool is_promoted() { return was_promoted(mirror_, environment_.attachment_id); }
  bool lacks_epoch();  // Only copy_store() brings a new epoch.

  LogCopyProgress copy_records(const LogCopyTask& task);  // Copies a bounded number of them.
  // The mirror's log has `pushes`. Copies the files that it lacks, and returns those that the primary lacks
  // too.
  std::set<TransferId> ensure_files(const std::vector<TransferStatus>& pushes);
  bool has_file(const TransferStatus& push);  // With its last byte.
  // Gives those names the versions that they have in the primary, and then calls check_state().
  void confirm_shard_names(const std::vector<std::string>& objects);
  void confirm_shard_prefix(const std::string& prefix);  // The same for its names that the primary lacks.

  // Copies the log to its end, and the earlier records and files that the mirror has lost. Returns false if
  // the log waits for another.
  bool repair_log(const std::string& log_key);
  void copy_returned_files();  // The log records a file's loss, but not its return.
  void repair_shards();        // It includes copy_unlogged_state().

  void copy_store();  // As `obt archive copy` does. Throws the first error of an object.
  // Copies the plan and the results of recompression and collection. It lists the shards only if they have
  // changed, or if is_forced.
  void copy_unlogged_state(bool is_forced);
  // Discards what this gateway's failed copies have staged. Returns false, at once, while it is copying.
  bool try_discard_staging();

  // These do not block.
  void cancel_copies();      // Running and later calls throw.
  bool has_missing_files();  // Whether copy_returned_files() has any to look for.
  void expire_foreign_record() { is_foreign_record_expired_ = true; }
  void expire_history_check() { is_history_checked_ = false; }
  // How often the mirror has been unreadable or behind an earlier position, and so may have lost anything.
  std::uint64_t get_interruption_count() const { return interruption_count_; }
  const ArchiveConfig& get_config() const { return environment_.config; }
  std::uint64_t get_attachment_id() const { return environment_.attachment_id; }

 private:
  struct LogState {
    std::mutex mutex;                        // Guards the other members, and lets one call copy the log.
    std::optional<std::uint64_t> end_index;  // As last seen.
    std::uint64_t window_size = 1;           // A record that keeps failing must not repeat much other work.
    std::uint64_t awaiting_end_index = 0;    // awaited_ends covers the deletions before it.
    std::map<std::string, std::uint64_t> awaited_ends;
    std::vector<CheckpointFile> successors;  // Their commits precede awaited_ends.
  };

  struct DamagedFile {
    std::uint64_t fingerprint = 0;
    Error error;
    std::uint64_t request_count = 0;  // Since the damage was found.
  };

  static void throw_first_error(const ArchiveCopyResult& result);
  // By key. It adds those that `commits` record as lost to missing_files_ instead.
  std::map<std::string, Manifest> list_published_files(const std::string& node_name,
                                                       const UnwrittenRecords& commits);
  MirrorState check_role();
  void check_primary_endpoint(const std::string& endpoint);
  void record_interruption();
  StoreCopier create_copier();
  LogState& get_log_state(const std::string& log_key);
  LogCopyProgress copy_next_records(const LogCopyTask& task);
  std::uint64_t get_first_index(const std::string& log_key, bool should_reload);
  std::uint64_t find_mirror_end(const std::string& log_key, std::optional<std::uint64_t> known_index,
                                std::uint64_t primary_end_index);
  UnwrittenRecords read_primary_records(const std::string& log_key, Range indices);
  void copy_snapshots(const std::string& log_key, Range indices);
  std::set<std::string> copy_batches(const std::string& log_key, UnwrittenRecords records);
  std::optional<StagedCopy> stage_file(StoreCopier& copier, const std::string& key, const Content& content);
  bool is_deleted(const std::string& node_name, const TransferId& id);
  void copy_pull_references(const UnwrittenRecords& records);
  // In mirror_repair.cpp.
  void repair_files(const std::string& node_name, const UnwrittenRecords& commits);
  bool repair_file(const std::string& node_name, const std::string& key, const Manifest& manifest);
  // In deletion_mirroring.cpp.
  std::uint64_t copy_deletions(LogState& log, std::uint64_t first_index, const UnwrittenRecords& records);
  std::map<std::string, std::uint64_t> list_ends_to_await(const UnwrittenRecords& records,
                                                          std::span<const CheckpointFile> successors);
  bool add_current_successors(std::span<const CheckpointFile> deleted_files,
                              std::vector<CheckpointFile>& successors);
  std::set<std::string> list_unreplaced_keys(const DeletionRecord& record,
                                             std::span<const CheckpointFile> successors);
  void remove_deleted_files(const std::string& key, const Bytes& bytes);
  void remove_deleted_files(const std::string& key, DeletionRecord record,
                            const std::set<std::string>& kept_keys);
  bool free_deleted_files();

  const MirrorEnvironment environment_;
  GuardedStore& primary_ = *environment_.primary;
  const PublishedFiles files_{environment_.catalog, environment_.primary};
  GuardedStore mirror_;
  // copy_archive() replaces the write checks of its stores, and discards the staging of their owner.
  GuardedStore copy_source_;
  GuardedStore copy_destination_;
  MirrorStateLog states_;
  std::atomic<bool> is_cancelled_ = false;
  std::shared_mutex staging_mutex_;  // Shared by whatever writes to mirror_.
  std::counting_semaphore<> small_file_slots_;
  std::counting_semaphore<> large_file_slots_;

  std::atomic<std::uint64_t> interruption_count_ = 0;
  std::atomic<bool> is_history_checked_ = false;  // Since the last interruption.
  std::atomic<bool> is_foreign_record_expired_ = false;
  std::mutex history_mutex_;
  std::optional<std::string> foreign_key_;

  std::mutex freeing_mutex_;
  std::uint64_t freed_end_index_ = 0;  // free_deleted_files() has finished the deletions before it.

  std::mutex mutex_;  // Guards the remaining members.
  std::map<std::string, LogState> logs_;
  std::string verified_endpoint_ = environment_.config.endpoint;  // It serves the primary.
  std::optional<CopyCursor> cursor_;                              // Of the last copy_store(), by any gateway.
  std::uint64_t copied_epoch_ = 0;
  std::set<Sha256Digest> copied_payload_digests_;
  std::map<std::string, std::pair<std::string, Manifest>> missing_files_;  // With their node names, by key.
  std::map<std::string, DamagedFile> damaged_files_;                       // Of the primary, by key.
  std::optional<KeyList> shard_change_keys_;  // When the shards were last copied.
  bool are_shards_settled_ = false;           // Those keys were the same at the copy before that.
};

// The first index from `index` on that has no record. It probes keys, because the time to list a log grows
// with its length.
std::uint64_t probe_log_end(ObjectStore& store, const std::string& log_key, std::uint64_t index);

}  // namespace obt
