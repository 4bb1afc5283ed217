// The files that transfers have left in the archive or in an inbox: which still exist, and their deletion.
#pragma once

#include "archive/files/deletion_record.h"
#include "archive/files/file_state.h"
#include "archive/object_store/record_log.h"
#include "archive/shards/shard_deletion.h"
#include "archive/status/catalog.h"
#include "format/manifest/restore_path.h"

namespace obt {

enum class DeletionKind {
  kRemoval,   // Removes the files from the store, and from each backup at its next copy.
  kVanished,  // Only records that the files are absent. Backups keep their copies.
};

struct FilePage : CatalogPage {
  std::size_t absent_count = 0;  // Files that the page omits although no deletion is recorded.
};

// What a policy's deletion depends on.
struct DeletionCondition {
  // It may throw. It is called after the end of the deletion log has been read, so it sees whatever preceded
  // a fence_deletions().
  BlockingJob confirm_deletion = [] {};
  std::vector<CheckpointFile> successors;  // They have just been hashed.
};

// A pending pull of each file, by its digest and key. The key is empty if release 0.5.0 has not recorded it.
using PulledFiles = std::map<std::pair<Sha256Digest, std::string>, TransferId>;
std::optional<TransferId> find_pull(const TransferStatus& file, const PulledFiles& pulled_files);

CheckpointFile describe_checkpoint_file(const TransferStatus& file);
inline ObjectDescriptor describe_object(const CheckpointFile& file) {
  return {file.key, file.sha256, file.is_directory};
}

struct HistoryRuns {
  RunGraph graph;
  std::vector<std::string> keys;                 // The run with the newest step is first.
  std::vector<GroupStep> newest_complete_steps;  // Of each run that has one, the newest first.
};
std::string format_run_key(const GroupStep& step);

// One member for each rank that `step` has.
std::vector<TransferStatus> select_rank_files(const GroupStep& step);
// Returns nullopt if `steps`, which are from select_group_steps() and not empty, are one whole checkpoint.
std::optional<std::string> explain_unusable_steps(std::span<const GroupStep> steps);

// Methods block and throw Error. The store decides which files exist, because users may delete them there.
class PublishedFiles {
 public:
  using BatchVisitor = std::function<void(std::vector<TransferStatus>)>;

  PublishedFiles(Catalog& catalog, std::shared_ptr<ObjectStore> store)
      : catalog_(catalog), store_(std::move(store)) {}

  // Archive only. A decided push is released, published again or removed only after this has read the store
  // for that action. It verifies this process's receipts, brings the catalog up to the ends of the pushes'
  // logs and of the deletion log, and inspects each object. It writes nothing to the store.
  std::vector<StoredFileState> read_file_states(std::span<const TransferStatus> pushes,
                                                HashPolicy policy = HashPolicy::kHashChangedObject) const;

  // Only the inspection of the objects.
  std::vector<StoredFileState> inspect_objects(std::span<const TransferStatus> pushes,
                                               HashPolicy policy) const;

  void mark_absent_files(std::span<TransferStatus> files) const;  // Sets is_deleted.
  // Also of those that are too short, or whose path has the file of another push.
  void mark_incomplete_files(std::span<TransferStatus> files) const;
  // The visible, undeleted pushes that got the path of `file` too, as during an unnoticed restore.
  std::vector<TransferStatus> list_other_pushes_at_path(const TransferStatus& file) const;
  // The matches that exist, or with query.is_deleted the others.
  FilePage list_files(CatalogQuery query) const;
  // Sequence numbers are comparable only within one of these, because each node name has its own log.
  std::vector<CatalogStream> list_streams(const CatalogQuery& query) const;
  // One for each stream. Throws kNotFound if the newest push of a stream has vanished from the store, or if
  // no log proves which push is the newest.
  std::vector<TransferStatus> list_latest_files(const CatalogQuery& query) const;
  // The newest push whose deletion is not recorded. Its is_deleted is set if it has vanished or is missing.
  std::optional<TransferStatus> find_newest_push(const CatalogStream& stream) const;
  std::vector<TransferStatus> list_newest_stored_pushes() const;  // Of each stream, the last that exists.
  // The push that has or had `path`, or else a pending one that may get it. Reads the newest records first.
  std::optional<TransferStatus> find_push(RestorePath path) const;
  // Whether no push has `path` or may get it. False while the log of its node is closed.
  bool is_unknown_push(const RestorePath& path) const;
  // Returns `name` if a log has exactly that name, and otherwise default_name, which is another spelling of
  // it.
  std::string resolve_node_spelling(const std::string& name, const std::string& default_name) const;
  // Visits the files that are absent although no deletion is recorded.
  void visit_vanished_files(CatalogQuery query, const BatchVisitor& visitor) const;
  // Visits the files that are missing, and are neither abandoned nor unmirrored. It omits those that are
  // being copied back.
  void visit_lost_files(const BatchVisitor& visitor) const;
  // The deleted pushes that have an object at their paths again, as after a restore from a plain copy.
  FilePage list_reappeared_files(CatalogQuery query) const;
  // Visits batches of the catalog's undeleted files by descending sequence number, while `visitor` returns
  // true.
  void visit_indexed_files(const CatalogStream& stream, Catalog::Freshness freshness,
                           const std::function<bool(std::vector<TransferStatus>)>& visitor) const;
  // Streams the stored bytes, without verifying them. For a directory these are its tar archive's.
  void read_file(const TransferStatus& file, Range range, const ByteSink& sink) const;
  // Hashes the stored bytes. Returns why they are not intact, or an empty string. check_cancellation() is
  // called for each block, by one thread at a time, and may throw kUnavailable.
  // The archive remembers a failure until the file passes again.
  std::string verify_file(const TransferStatus& file, const std::function<void()>& check_cancellation) const;
  std::set<std::string> list_failed_verifications() const;  // The transfer ids, as text.

  // In group_files.cpp. Archive only.
  void read_all_logs() const;  // Of publications and deletions. A group's members can be in any of them.
  GroupListing list_groups(const GroupQuery& query) const { return catalog_.list_groups(query); }
  // Visits the catalog's steps, or those with `number`, from the newest while `visitor` returns true. The
  // runs that have one attempt and number are visited together.
  void visit_group_steps(const GroupHistory& history, std::optional<std::uint64_t> number,
                         const std::function<bool(std::vector<GroupStep>)>& visitor) const;
  HistoryRuns list_runs(const GroupHistory& history) const;
  // Reads all logs, and returns the newest complete match of each history, and for `latest` of each run that
  // has diverged. If there is none, it returns the unusable steps with selector.number. is_deleted marks the
  // members that the store lacks.
  std::vector<GroupStep> select_group_steps(const std::string& group, const StepSelector& selector) const;
  // A path that selects no other step, even if a run id was used again.
  std::string format_unique_step_path(const GroupMember& label) const;
  // Reads the logs of their members. Returns whether each is still complete, with those members.
  bool confirm_group_steps(std::span<const GroupStep> steps) const;

  // In file_deletion.cpp.
  PulledFiles list_pulled_files() const;
  // Throws kAlreadyExists if a pending pull reads one of them.
  void delete_files(std::span<const TransferStatus> files, DeletionKind kind = DeletionKind::kRemoval,
                    const DeletionCondition& condition = {}) const;
  // Erases the files that a pull reads from `files` instead.
  void delete_unpulled_files(std::vector<TransferStatus>& files, DeletionKind kind = DeletionKind::kRemoval,
                             const DeletionCondition& condition = {}) const;
  // Archive only. The deletion log orders it among the others: confirm_deletion() sees the effect of each
  // earlier deletion of shards, and may throw.
  void delete_shards(
      const Retirement& deletion, const ShardUsageReader& get_usage,
      const BlockingJob& confirm_deletion = [] {}) const;
  // Archive only. On return, each deletion is either in the catalog, or will see the existing restore
  // references.
  void fence_deletions() const;
  // Archive only. Applies every gateway's deletions to the catalog, and finishes the interrupted ones.
  void finish_deletions() const;
  // Archive only. Removes the object that this process has just published again, if the push was deleted
  // meanwhile.
  void finish_republication(const TransferStatus& file) const;
  LogPosition apply_new_deletions() const;  // Returns the end of the deletion log.

 private:
  // Another file of the stream of `newest_file` that may have been accepted after it.
  std::optional<TransferStatus> find_unordered_file(const TransferStatus& newest_file) const;
  std::vector<GroupStep> select_indexed_steps(const std::string& group, const StepSelector& selector) const;
  std::optional<TransferStatus> find_group_file(const RestorePath& path) const;
  void read_push_logs(std::span<const TransferStatus> pushes) const;
  void read_deletion_log() const;
  void apply_deletions(const LogSegment<DeletionRecord>& segment) const;
  // The keys of `pushes` that another undeleted push needs. It reads their logs and the deletions first.
  std::set<std::string> list_needed_keys(std::span<const TransferStatus> pushes) const;
  DeletionRecord create_deletion_record(std::span<const TransferStatus> pushes, DeletionKind kind,
                                        const DeletionCondition& condition) const;
  // Returns the record's index. It updates `record` if other deletions precede it.
  std::uint64_t append_deletion_record(std::span<const TransferStatus> pushes, DeletionKind kind,
                                       DeletionRecord& record, const DeletionCondition& condition) const;
  void remove_returned_file(const TransferStatus& file) const;
  void finish_last_shard_deletion(std::uint64_t end_index) const;
  DeletionRecord omit_needed_paths(DeletionRecord record) const;
  void delete_inbox_files(std::span<const TransferStatus> files, DeletionKind kind) const;
  // A restore needs every rank, so for a policy the pull of one member protects its whole step.
  std::map<TransferId, TransferId> find_pulls(std::span<const TransferStatus> files,
                                              const DeletionCondition& condition) const;
  void require_unpulled_files(std::span<const TransferStatus> files,
                              const DeletionCondition& condition) const;
  std::string find_content_damage(const TransferStatus& file,
                                  const std::function<void()>& check_cancellation) const;
  // Visits the matches for which the store contradicts query.is_deleted.
  void visit_contradicted_files(CatalogQuery query, const BatchVisitor& visitor) const;

  Catalog& catalog_;
  std::shared_ptr<ObjectStore> store_;
  std::shared_ptr<ObjectInspector> inspector_ = std::make_shared<ObjectInspector>(*store_);
  std::shared_ptr<const RecordLog> deletions_ = std::make_shared<RecordLog>(*store_, kDeletionLogKey);
};

}  // namespace obt
