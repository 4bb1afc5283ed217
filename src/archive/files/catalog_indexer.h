// Completes a gateway's catalog from the store: with the batches that no publisher of this gateway has
// reported, deletions, and files that an operator has put back.
#pragma once

#include "archive/files/published_files.h"
#include "archive/publication/publication_log.h"
#include "base/core/retried_job.h"

namespace obt {

// Adds the outcomes of the node's batches in `indices` to the catalog. Blocks and throws Error.
void index_log(Catalog& catalog, ObjectStore& store, const std::string& node_name, Range indices,
               const Catalog::Visitor& visitor);
void index_new_records(Catalog& catalog, ObjectStore& store, const std::string& node_name);  // Blocks.
std::uint64_t read_indexed_end(const Catalog& catalog, ObjectStore& store, const std::string& node_name);

class CatalogIndexer {
 public:
  // The transfer was pending, and the catalog now has its outcome, which no publisher may report.
  using OutcomeHandler = std::function<void(const TransferId&)>;

  CatalogIndexer(EventLoop& loop, ProblemRegistry& problems, Catalog& catalog,
                 std::shared_ptr<ObjectStore> store, Publisher& publisher, const ClusterConfig& cluster,
                 std::string gateway_name, OutcomeHandler handle_outcome);

  // False until a new or rebuilt catalog has every file.
  bool is_complete() const { return indexed_rebuild_count_ == catalog_.get_rebuild_count(); }
  // Calls back once the catalog has the outcomes of every batch before the publisher's positions.
  void index_logs(std::function<void()> callback);
  // Takes the batches before `end`, so that they need not be read from the store.
  void add_batches(const std::string& node_name, const LogPosition& end, std::vector<CommitRecord> commits);
  void index_up_to(const std::string& node_name, const LogPosition& end);
  void request_read(const std::string& node_name);  // Of the log to its end.
  // This process has published a missing file again, which a user may have deleted meanwhile.
  void finish_republication(TransferStatus file);

 private:
  struct Batches {
    LogPosition end;
    std::vector<CommitRecord> commits;
  };
  struct LogTask {
    std::vector<Batches> batches;
    std::uint64_t end_index = 0;  // The store supplies what `batches` lack up to it.
  };
  using LogTasks = std::map<std::string, LogTask>;  // By node name.

  void run_tasks(const LogTasks& tasks, const Catalog::Visitor& visitor) const;  // Blocks.
  JobAttempt prepare_indexing();
  JobAttempt prepare_removal();
  JobAttempt prepare_file_check();
  void handle_tick();
  void check_returned_files(std::span<TransferStatus> files, MonotonicTime now);  // Blocks.
  void report_missing_files(const std::vector<TransferStatus>& files,
                            const std::set<TransferId>& displaced_ids, bool is_last_page);

  EventLoop& loop_;
  ProblemRegistry& problems_;
  Catalog& catalog_;
  const std::shared_ptr<ObjectStore> store_;
  Publisher& publisher_;
  const ClusterConfig& cluster_;
  const std::string gateway_name_;
  const OutcomeHandler handle_outcome_;
  const PublishedFiles files_{catalog_, store_};
  std::optional<std::uint64_t> indexed_rebuild_count_;
  std::vector<std::function<void()>> callbacks_;
  LogTasks tasks_;
  std::map<std::string, LogPosition> requested_ends_;  // By node name. No task is needed up to them.
  MonotonicTime next_scan_time_;  // A scan also reads the logs that the publisher has not loaded.
  std::vector<TransferStatus> republished_files_;
  // Missing files are checked a page at a time.
  CatalogQuery missing_query_{.states = {TransferState::kFailed}};
  std::set<std::string> missing_paths_;
  std::set<std::string> unchecked_paths_;  // Those of missing_paths_ that no page of this round has had.
  std::uint64_t checked_missing_count_ = 0;
  std::map<TransferId, MonotonicTime> rehashing_times_;  // Only for check_returned_files().
  RetriedJob index_job_;
  RetriedJob removal_job_;
  RetriedJob check_job_;
  Timer tick_timer_{loop_, [this] { handle_tick(); }};
};

// Returns the page of final statuses that `query` selects, and moves the query to the next page, or after the
// last to the first. Blocks and throws Error.
std::vector<TransferStatus> list_next_page(const Catalog& catalog, CatalogQuery& query);
bool has_deleted_pushes(const Catalog& catalog, const std::string& node_name);  // Of any node, if empty.

}  // namespace obt
