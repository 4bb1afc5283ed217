#include "archive/catalog_indexer.h"

#include "publication/publication_log.h"
#include "status/status_text.h"

namespace obt {
namespace {

constexpr ProblemKind kFileMissing{"file_missing", Severity::kCritical};
constexpr ProblemKind kCatalogIncomplete{"catalog_incomplete", Severity::kWarning};
constexpr const char* kCompletionSource = "is_complete";
constexpr Duration kIndexInterval = 1h;
constexpr Duration kRetryDelay = 250ms;
constexpr Duration kTickInterval = 1s;
constexpr Duration kFileCheckInterval = 5s;
constexpr std::size_t kMaximumCheckedFileCount = 1000;

std::string format_log_source(const std::string& node_name) { return "log/" + node_name; }

// ArchiveMonitor reports a store that is unavailable.
void report_error(ProblemRegistry& problems, const std::string& subject, const std::optional<Error>& error) {
  if (!error || error->get_code() == ErrorCode::kUnavailable)
    return problems.clear_problem(kCatalogIncomplete, subject);
  problems.report_problem(
      kCatalogIncomplete,
      {.subject = subject, .message = error->what(), .remedy = "Check the store and the data directory."});
}

}  // namespace

void index_log(Catalog& catalog, ObjectStore& store, const std::string& node_name, std::uint64_t index,
               const std::function<void(const TransferId&)>& visitor) {
  const PublicationLog log(store, node_name, kNoNode);
  const IntervalSet stored_batches = index == 0 ? log.list_batches() : IntervalSet();
  for (std::vector<CommitRecord> commits;;) {
    index = skip_lost_batches(stored_batches, index);
    commits = log.read_commits(index);
    if (commits.empty()) return;
    index += commits.size();
    CatalogChange change{.positions = {{format_log_source(node_name), index}}};
    for (const CommitRecord& commit : commits) {
      for (const Decision& decision : commit.decisions) {
        const std::optional<PublicationOutcome> outcome = to_outcome(decision, node_name, store);
        if (!outcome) continue;
        const bool is_amendment = outcome->is_missing || outcome->state == TransferState::kRecovered;
        change.rows.push_back({describe_outcome(*outcome), is_amendment});
        visitor(decision.manifest.id);
      }
    }
    catalog.apply_change(change);
  }
}

void index_new_records(Catalog& catalog, ObjectStore& store, const std::string& node_name) {
  index_log(catalog, store, node_name, catalog.read_position(format_log_source(node_name)),
            [](const TransferId&) {});
}

CatalogIndexer::CatalogIndexer(EventLoop& loop, ProblemRegistry& problems, Catalog& catalog,
                               std::shared_ptr<ObjectStore> store)
    : loop_(loop), problems_(problems), catalog_(catalog), store_(std::move(store)) {
  try {
    if (catalog_.read_position(kCompletionSource) != 0) indexed_rebuild_count_ = catalog_.get_rebuild_count();
  } catch (const Error& error) {
    report_error(problems_, kRecordsKey, error);
  }
  index_timer_.arm_after(0s);
  tick_timer_.arm_after(0s);
}

void CatalogIndexer::index_logs(std::function<void()> callback) {
  callbacks_.push_back(std::move(callback));
  index_timer_.arm_after(0s);
}

void CatalogIndexer::handle_store_change() {
  indexed_rebuild_count_.reset();
  index_logs([] {});
}

void CatalogIndexer::start_indexing() {
  if (std::exchange(is_indexing_, true)) return;
  const auto index_all_logs = [this, rebuild_count = catalog_.get_rebuild_count(),
                               was_complete = is_complete()] {
    for (const std::string& name : store_->list_children(kRecordsKey))
      index_new_records(catalog_, *store_, name);
    if (was_complete || rebuild_count != catalog_.get_rebuild_count()) return;
    files_.finish_deletions();
    catalog_.apply_change({.positions = {{kCompletionSource, 1}}});
  };
  loop_.submit_work(WorkLane::kRequest, index_all_logs,
                    [this, rebuild_count = catalog_.get_rebuild_count(),
                     callbacks = std::exchange(callbacks_, {})](const std::optional<Error>& error) {
                      is_indexing_ = false;
                      report_error(problems_, kRecordsKey, error);
                      if (error || rebuild_count != catalog_.get_rebuild_count()) {
                        callbacks_.insert(callbacks_.end(), callbacks.begin(), callbacks.end());
                        return index_timer_.arm_after(kRetryDelay);
                      }
                      indexed_rebuild_count_ = rebuild_count;
                      index_timer_.arm_after(callbacks_.empty() ? kIndexInterval : 0s);
                      for (const auto& callback : callbacks) callback();
                    });
}

void CatalogIndexer::handle_tick() {
  tick_timer_.arm_after(kTickInterval);
  if (!is_complete()) return index_timer_.arm_after(0s);
  if (catalog_.get_missing_count() != checked_missing_count_ || loop_.get_time() >= next_check_time_)
    start_file_check();
}

void CatalogIndexer::start_file_check() {
  if (std::exchange(is_checking_, true)) return;
  checked_missing_count_ = catalog_.get_missing_count();
  const auto files = std::make_shared<std::vector<TransferStatus>>();
  loop_.submit_work(
      WorkLane::kRequest,
      [this, files] {
        files_.finish_deletions();
        if (catalog_.get_missing_count() == 0) return;
        *files = catalog_.list_missing_files(kMaximumCheckedFileCount);
        files_.mark_absent_files(*files);
      },
      [this, files](const std::optional<Error>& error) {
        is_checking_ = false;
        next_check_time_ = loop_.get_time() + kFileCheckInterval;
        report_error(problems_, "deletions", error);
        if (!error) report_missing_files(*files);
      });
}

// is_deleted marks those of `files` that are still absent.
void CatalogIndexer::report_missing_files(const std::vector<TransferStatus>& files) {
  std::set<std::string> resolved_paths = std::exchange(missing_paths_, {});
  for (const TransferStatus& file : files) {
    if (!file.is_deleted) {
      catalog_.amend_status(copy_with_missing_flag(file, false));
      continue;
    }
    resolved_paths.erase(file.path);
    missing_paths_.insert(file.path);
    problems_.report_problem(
        kFileMissing,
        {.subject = file.path,
         .message = fmt::format("{} was published, but the store has lost it", file.path),
         .remedy = fmt::format("Copy the file to that path, or run `obt abandon {}`.", to_string(file.id))});
  }
  for (const std::string& path : resolved_paths) problems_.clear_problem(kFileMissing, path);
}

}  // namespace obt
