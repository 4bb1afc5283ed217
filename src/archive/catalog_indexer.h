// Completes a gateway's catalog from the store: with the batches that the publisher skips, the logs of
// removed nodes, deletions, and missing files that an operator has put back.
#pragma once

#include "archive/published_files.h"

namespace obt {

// Adds the outcomes of the node's log, from batch `index` on, to the catalog. Blocks and throws Error.
void index_log(Catalog& catalog, ObjectStore& store, const std::string& node_name, std::uint64_t index,
               const std::function<void(const TransferId&)>& visitor);
void index_new_records(Catalog& catalog, ObjectStore& store, const std::string& node_name);  // Blocks.

class CatalogIndexer {
 public:
  CatalogIndexer(EventLoop& loop, ProblemRegistry& problems, Catalog& catalog,
                 std::shared_ptr<ObjectStore> store);

  // False until a new or rebuilt catalog has every file.
  bool is_complete() const { return indexed_rebuild_count_ == catalog_.get_rebuild_count(); }
  void index_logs(
      std::function<void()> callback);  // Calls back once the catalog has every outcome logged so far.
  void handle_store_change();           // What was read before may have been an empty mount point.

 private:
  void start_indexing();
  void handle_tick();
  void start_file_check();
  void report_missing_files(const std::vector<TransferStatus>& files);

  EventLoop& loop_;
  ProblemRegistry& problems_;
  Catalog& catalog_;
  const std::shared_ptr<ObjectStore> store_;
  const PublishedFiles files_{catalog_, store_};
  std::optional<std::uint64_t> indexed_rebuild_count_;
  std::vector<std::function<void()>> callbacks_;
  std::set<std::string> missing_paths_;
  std::uint64_t checked_missing_count_ = 0;
  MonotonicTime next_check_time_;
  bool is_indexing_ = false;
  bool is_checking_ = false;
  Timer index_timer_{loop_, [this] { start_indexing(); }};
  Timer tick_timer_{loop_, [this] { handle_tick(); }};
};

}  // namespace obt
