// The statuses of all transfers that a node knows, and the feed of their final states.
#pragma once

#include <condition_variable>
#include <deque>
#include <shared_mutex>

#include "archive/status/pending_index.h"
#include "archive/status/recent_statuses.h"
#include "base/config/cluster_config.h"
#include "base/core/problem.h"

namespace obt {

inline constexpr std::size_t kRecentStatusCount = 100'000;

struct CatalogOptions {
  Path database_path;  // Or an SQLite URI. If it is empty, the database is in memory.
  std::size_t recent_count = kRecentStatusCount;
};

// Pending statuses are in memory only, and their owners set them again after a restart. A final status is
// committed with the node's other records and then copied to the database. The newest stay in memory too.
class Catalog {
 public:
  enum class Freshness { kCurrent, kAny };  // kAny may omit the newest changes while the disk is full.

  using Visitor = std::function<void(const TransferStatus&)>;

  Catalog(CustodyStore& store, const ClusterConfig& cluster, EventLoop& loop, ProblemRegistry& problems,
          CatalogOptions options = {}, NodeId self = kNoNode);

  // For the loop's thread only. They do not block.
  // Ignored if the transfer is final. A final status is an event. A tentative one awaits the next commit.
  void set_status(TransferStatus status, bool is_tentative = false);
  void amend_status(TransferStatus status);  // Replaces a final status, without another event.
  void erase_status(const TransferId& id);   // Ignored if the transfer is final.
  // Adds the deletion of inbox files to the journal, for a rebuild of the database.
  void record_inbox_deletions(std::span<const TransferStatus> files);
  // Calls back, possibly at once, when the final statuses of `ids` are in memory, however old they are.
  void load_statuses(std::vector<TransferId> ids, std::function<void()> callback);

  // For any thread. They do not block, and cover the statuses in memory.
  std::optional<TransferStatus> find_status(const TransferId& id) const;
  std::optional<TransferStatus> find_by_idempotency_key(const std::string& key) const;
  bool has_final_status(const TransferId& id) const;
  // Visits the statuses that are not final in ascending order of id. `visitor` must not call the catalog.
  void visit_pending_statuses(const Visitor& visitor) const;
  PendingDigest create_pending_digest(std::size_t limit, const NodeNameFilter& filter) const;
  std::vector<StatusRecord> list_recent_events(std::uint64_t after_serial, std::size_t limit) const;
  std::uint64_t get_last_serial() const;  // Of the newest durable record.
  CatalogCounts get_counts() const;       // Of all statuses.
  std::uint64_t get_missing_count() const;
  std::uint64_t get_unmirrored_count() const;  // See is_unmirrored().
  // The nodes with a push whose status in memory differs from an outcome that apply_change() has stored.
  std::set<NodeId> take_outdated_nodes();
  std::uint64_t get_deletion_count() const { return deletion_count_; }  // That this process has applied.
  // The database was older than the journal's oldest record, and may lack final statuses up to this serial.
  std::uint64_t get_gap_serial() const { return gap_serial_; }
  // How often a corrupt database was replaced by one that has only the recent statuses.
  std::uint64_t get_rebuild_count() const { return rebuild_count_; }

  // For other threads, and for start-up. They block, cover every status, and throw Error.
  std::optional<TransferStatus> read_status(const TransferId& id) const;
  bool has_deletion(const TransferId& id) const;
  // These two use only query.node_filter and query.stream_prefixes.
  CatalogCounts count_statuses(const CatalogQuery& query) const;
  std::uint64_t sum_single_copy_bytes(const CatalogQuery& query) const;
  void load_idempotency_key(const std::string& key) const;  // For find_by_idempotency_key().
  void visit_statuses(const Visitor& visitor,
                      CatalogQuery query = {}) const;  // `visitor` may call the catalog.
  CatalogPage list_statuses(const CatalogQuery& query) const;
  // Waits briefly until the final statuses so far are durable, and thus covered by events, streams and files.
  // Returns whether they are.
  bool wait_until_durable() const;
  // Waits briefly for the commit of `statuses`. Those that a power loss could still undo are then replaced by
  // their last committed status, or removed if they have none.
  void remove_uncommitted_changes(std::vector<TransferStatus>& statuses) const;
  // Throws kUnavailable if the database was rebuilt since, because it may have answered from a part of its
  // rows.
  void check_rebuild_count(std::uint64_t expected_count) const;
  // Returns once the transfer is final or failed; at once, with nullopt, if it is unknown.
  std::optional<TransferStatus> wait_for_outcome(const TransferId& id, Duration timeout) const;
  // Returns durable events only. Throws kInvalidArgument for a cursor that follows other events than here.
  std::vector<CatalogEvent> wait_for_events(std::uint64_t after_cursor, std::size_t limit,
                                            Duration timeout) const;
  // The newest that are not abandoned, of one node or of all.
  std::vector<TransferStatus> list_missing_files(std::size_t limit, const std::string& node_name = "") const;
  std::vector<TransferStatus> list_unmirrored_pushes(CatalogQuery query) const;  // It ignores query.states.
  // See CatalogDatabase.
  std::vector<CatalogStream> list_streams(const CatalogQuery& query) const;
  std::vector<TransferStatus> list_files(const CatalogStream& stream, std::uint64_t before_sequence,
                                         std::size_t limit, Freshness freshness = Freshness::kCurrent) const;
  std::vector<TransferStatus> list_newest_pushes() const;
  // These two have Freshness::kAny.
  GroupListing list_groups(const GroupQuery& query) const;
  std::vector<TransferStatus> list_group_members(const GroupHistory& history, StepPosition end,
                                                 std::optional<std::uint64_t> number = std::nullopt) const;
  std::uint64_t read_position(const std::string& source) const;
  void apply_change(const CatalogChange& change);  // For what the archive's records can repeat.

 private:
  struct UncommittedChange {
    std::optional<TransferStatus> committed_status;
    std::size_t commit_count = 0;  // Of tentative statuses.
    std::uint64_t serial = 0;      // Of the final status.
  };

  UncommittedChange& record_uncommitted_change(const TransferId& id);
  std::unique_lock<std::mutex> acquire_lock() const;
  void complete_status(TransferStatus& status) const;
  std::optional<TransferStatus> find_unlocked_status(const TransferId& id) const;
  void count_unwritten_status(std::uint64_t serial, const TransferStatus& status) const;
  void erase_pending_status(const TransferId& id);
  void cache_status(TransferStatus status) const;
  bool has_older_statuses() const;
  CatalogCounts count_pending_statuses(const NodeNameFilter& filter) const;
  std::map<TransferId, TransferStatus> list_unwritten_matches(const CatalogQuery& query) const;
  void commit_records();

  // In catalog_storage.cpp.
  void run_on_database(const std::function<void(CatalogDatabase&)>& operation) const;
  void run_on_current_database(const std::function<void(CatalogDatabase&)>& operation,
                               Freshness freshness = Freshness::kCurrent) const;
  std::optional<TransferStatus> read_newer_status(CatalogDatabase& database,
                                                  const TransferStatus& status) const;
  void merge_stored_status(TransferStatus& status) const;
  void open_database() const;
  void discard_database(const Error& error) const;
  void start_write();
  void write_records() const;
  void write_records(CatalogDatabase& database) const;

  CustodyStore& store_;
  const ClusterConfig& cluster_;
  const ClusterConfig initial_cluster_;  // For other threads than the loop's.
  EventLoop& loop_;
  ProblemRegistry& problems_;
  const CatalogOptions options_;
  bool is_committing_ = false;
  bool is_writing_ = false;
  Timer write_timer_{loop_, [this] { start_write(); }};

  mutable std::shared_mutex database_mutex_;  // Exclusive while database_ is replaced.
  mutable std::unique_ptr<CatalogDatabase> database_;
  mutable std::atomic<std::uint64_t> rebuild_count_ = 0;
  mutable std::atomic<std::uint64_t> gap_serial_ = 0;
  std::atomic<std::uint64_t> deletion_count_ = 0;
  mutable std::mutex write_mutex_;  // Orders the changes of the database and of written_counts_.

  mutable std::mutex admission_mutex_;  // Makes mutex_ fair, so that a long scan cannot starve the loop.
  mutable std::mutex mutex_;            // Guards the remaining members. It is never held during I/O.
  mutable std::condition_variable event_condition_;
  mutable std::multimap<TransferId, std::condition_variable*> waiters_;
  std::map<TransferId, TransferStatus> pending_statuses_;
  std::unordered_map<std::string, TransferId> pending_ids_by_idempotency_key_;
  std::map<TransferId, UncommittedChange> uncommitted_changes_;
  RecentStatuses recent_statuses_{store_};
  mutable std::unordered_map<TransferId, TransferStatus> cached_statuses_;  // Loaded from the database.
  mutable std::unordered_map<std::string, TransferId> cached_ids_by_idempotency_key_;
  mutable std::deque<TransferId> cached_ids_;   // The oldest first.
  mutable std::set<TransferId> published_ids_;  // Pending in memory, although the database has their outcome.
  std::set<NodeId> amended_nodes_;              // For take_outdated_nodes().

  PendingIndex pending_index_;
  mutable CatalogCounts unwritten_counts_;
  mutable std::map<std::uint64_t, TransferState> unwritten_states_;  // What those count, by serial.
  mutable CatalogCounts written_counts_;
  std::uint64_t durable_serial_ = recent_statuses_.get_last_serial();
  mutable std::uint64_t written_serial_ = 0;  // The records up to it are in the database.
};

constexpr bool has_outcome(TransferState state) { return is_final(state) || state == TransferState::kFailed; }

}  // namespace obt
