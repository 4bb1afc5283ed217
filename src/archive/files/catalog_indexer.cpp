#include "archive/files/catalog_indexer.h"

#include "archive/publication/commit_packs.h"
#include "archive/publication/node_publisher.h"
#include "archive/shards/shard_records.h"
#include "archive/status/status_text.h"

namespace obt {
namespace {

constexpr ProblemKind kFileMissing{"file_missing", Severity::kCritical};
constexpr ProblemKind kCatalogIncomplete{"catalog_incomplete", Severity::kWarning};
constexpr const char* kCompletionSource = "is_complete";
constexpr Duration kScanInterval = 6h;
constexpr Duration kBatchDelay = 2s;  // The batches of this time share a transaction.
constexpr Duration kLogWaitInterval = 20ms;
constexpr Duration kTickInterval = 1s;
constexpr Duration kFileCheckInterval = 5s;
// A file that stays wrong is hashed again at this average rate.
constexpr BitRate kRehashingRate = BitRate::from_mbps(800);
constexpr std::size_t kPageSize = 256;

std::string format_log_source(const std::string& node_name, std::uint64_t epoch) {
  return epoch == 0 ? "log/" + node_name : fmt::format("log/{}/{}", node_name, epoch);
}

// The log does not record that a missing file has returned, so an older record of its loss must not replace
// the stored status.
void keep_returned_files(ObjectStore& store, std::vector<CatalogRow>& rows) {
  std::set<std::string> keys;
  for (const CatalogRow& row : rows) {
    if (row.status.is_missing) keys.insert(format_file_key(row.status));
  }
  if (keys.empty()) return;
  const std::set<std::string> absent_keys = store.find_absent_objects(keys);
  for (CatalogRow& row : rows) {
    if (row.status.is_missing && !absent_keys.contains(format_file_key(row.status)) &&
        confirm_returned_file(store, row.status))
      row.is_amendment = row.ends_loss = false;
  }
}

void add_rows(const CommitRecord& commit, const std::string& node_name, const ObjectStore& store,
              std::vector<CatalogRow>& rows) {
  for (const Decision& decision : commit.decisions) {
    const std::optional<PublicationOutcome> outcome = to_outcome(decision, node_name, store);
    if (!outcome) continue;
    const bool is_amendment = outcome->is_missing || outcome->state == TransferState::kRecovered;
    rows.push_back({.status = describe_outcome(*outcome), .is_amendment = is_amendment, .ends_loss = true});
  }
}

// The database selects the page. An amendment that has not reached it takes precedence in the statuses.
std::vector<TransferStatus> read_next_statuses(const Catalog& catalog, CatalogQuery& query) {
  query.limit = kPageSize;
  CatalogPage page = catalog.list_statuses(query);
  query.before = page.is_truncated ? std::optional(page.statuses.front().id) : std::nullopt;
  for (TransferStatus& status : page.statuses) status = catalog.read_status(status.id).value_or(status);
  std::erase_if(page.statuses, [](const TransferStatus& status) { return !is_final(status.state); });
  return std::move(page.statuses);
}

RetryOptions create_retry_options(std::string subject, std::string action) {
  return {.problem_kind = kCatalogIncomplete,
          .subject = std::move(subject),
          .action = std::move(action),
          .remedy = "Check the store and the data directory."};
}

}  // namespace

std::uint64_t read_indexed_end(const Catalog& catalog, ObjectStore& store, const std::string& node_name) {
  return catalog.read_position(format_log_source(node_name, store.find_log_registry()->get_epoch()->number));
}

void index_log(Catalog& catalog, ObjectStore& store, const std::string& node_name, Range indices,
               const Catalog::Visitor& visitor) {
  const RecordLog log = open_log(store, format_log_key(Direction::kPush, node_name));
  LogPosition position{.next_index = indices.begin, .epoch = store.find_log_registry()->get_epoch()->number};
  for (bool is_at_end = false; !is_at_end && position.next_index < indices.end;) {
    LogSegment<CommitRecord> segment;
    segment.records = read_packed_commits(store, node_name, {position.next_index, indices.end});
    segment.end = {.next_index = position.next_index + segment.records.size(), .epoch = position.epoch};
    if (segment.records.empty()) segment = log.read_records<CommitRecord>(position);
    is_at_end = segment.is_at_end;
    if (is_at_end && segment.end == position) return;
    position = {segment.snapshot_index.value_or(segment.end.next_index), std::nullopt, segment.end.epoch};
    // The next read starts at a pack.
    const std::uint64_t surplus_count = position.next_index % kPackBatchCount;
    const bool can_align = !is_at_end && !segment.snapshot_index && segment.records.size() > surplus_count;
    const std::uint64_t end_index =
        std::min(indices.end, position.next_index - (can_align ? surplus_count : 0));
    for (; position.next_index > end_index && !segment.records.empty(); --position.next_index)
      segment.records.pop_back();
    CatalogChange change{.positions = {{format_log_source(node_name, position.epoch), position.next_index}}};
    for (const CommitRecord& commit : segment.records) add_rows(commit, node_name, store, change.rows);
    for (const CatalogRow& row : change.rows) visitor(row.status);
    keep_returned_files(store, change.rows);
    catalog.apply_change(change);
  }
}

void index_new_records(Catalog& catalog, ObjectStore& store, const std::string& node_name) {
  index_log(catalog, store, node_name, {read_indexed_end(catalog, store, node_name), UINT64_MAX},
            [](const TransferStatus&) {});
}

std::vector<TransferStatus> list_next_page(const Catalog& catalog, CatalogQuery& query) {
  std::vector<TransferStatus> statuses = read_next_statuses(catalog, query);
  std::erase_if(statuses, [&](const TransferStatus& status) {
    return !query.states.contains(get_reported_state(status));
  });
  return statuses;
}

bool has_deleted_pushes(const Catalog& catalog, const std::string& node_name) {
  const CatalogQuery query{.node_name = node_name,
                           .direction = Direction::kPush,
                           .states = {TransferState::kVisible},
                           .is_deleted = true,
                           .limit = 1};
  return !catalog.list_statuses(query).statuses.empty();
}

CatalogIndexer::CatalogIndexer(EventLoop& loop, ProblemRegistry& problems, Catalog& catalog,
                               std::shared_ptr<ObjectStore> store, Publisher& publisher,
                               const ClusterConfig& cluster, std::string gateway_name,
                               OutcomeHandler handle_outcome)
    : loop_(loop),
      problems_(problems),
      catalog_(catalog),
      store_(std::move(store)),
      publisher_(publisher),
      cluster_(cluster),
      gateway_name_(std::move(gateway_name)),
      handle_outcome_(std::move(handle_outcome)),
      index_job_(loop, problems, create_retry_options(kPublicationLogsKey, "index the publication logs"),
                 [this] { return prepare_indexing(); }),
      removal_job_(loop, problems,
                   {.subject = "removals",
                    .action = "remove deleted files",
                    .maximum_retry_delay = kFileCheckInterval},
                   std::bind_front(&CatalogIndexer::prepare_removal, this)),
      check_job_(loop, problems, create_retry_options(kDeletionLogKey, "check deleted and missing files"),
                 [this] { return prepare_file_check(); }) {
  index_job_.schedule_attempt();
  tick_timer_.arm_after(kTickInterval);
}

void CatalogIndexer::index_logs(std::function<void()> callback) {
  callbacks_.push_back(std::move(callback));
  index_job_.schedule_attempt();
}

void CatalogIndexer::add_batches(const std::string& node_name, const LogPosition& end,
                                 std::vector<CommitRecord> commits) {
  LogTask& task = tasks_[node_name];
  task.end_index = std::max(task.end_index, end.next_index);
  // If the job stalls, the queue must not grow.
  const bool has_gap = requested_ends_[node_name].next_index < end.next_index - commits.size();
  if (is_complete() && !index_job_.get_last_error()) task.batches.push_back({end, std::move(commits)});
  requested_ends_[node_name] = end;
  index_job_.schedule_attempt(has_gap ? 0s : kBatchDelay);
}

void CatalogIndexer::index_up_to(const std::string& node_name, const LogPosition& end) {
  LogPosition& requested_end = requested_ends_[node_name];
  if (requested_end.epoch == end.epoch && requested_end.next_index >= end.next_index) return;
  requested_end = end;
  request_read(node_name);
}

void CatalogIndexer::request_read(const std::string& node_name) {
  tasks_[node_name].end_index = UINT64_MAX;
  index_job_.schedule_attempt();
}

void CatalogIndexer::run_tasks(const LogTasks& tasks, const Catalog::Visitor& visitor) const {
  const std::uint64_t epoch = store_->find_log_registry()->get_epoch()->number;
  CatalogChange change;
  std::vector<BlockingJob> reads;
  for (const auto& [name, task] : tasks) {
    std::uint64_t index = read_indexed_end(catalog_, *store_, name);
    for (const auto& [end, commits] : task.batches) {
      if (end.epoch != epoch || end.next_index <= index || end.next_index - index > commits.size()) continue;
      for (const CommitRecord& commit : std::span(commits).last(end.next_index - index))
        add_rows(commit, name, *store_, change.rows);
      change.positions[format_log_source(name, epoch)] = index = end.next_index;
    }
    if (index >= task.end_index) continue;
    reads.emplace_back([&, node_name = name, indices = Range{index, task.end_index}] {
      index_log(catalog_, *store_, node_name, indices, visitor);
    });
  }
  keep_returned_files(*store_, change.rows);
  if (!change.positions.empty()) catalog_.apply_change(change);
  store_->run_jobs(reads);
}

// It stays behind the publisher, which must be the first to report the outcome of a pending transfer. A new
// disk has no such transfer.
JobAttempt CatalogIndexer::prepare_indexing() {
  const bool is_new_disk = !is_complete() && catalog_.get_last_serial() == 0 &&
                           catalog_.get_counts().by_state[TransferState::kQueued] == 0;
  if (!is_new_disk && !publisher_.has_read_logs()) {
    index_job_.schedule_attempt(kLogWaitInterval);
    return {};
  }
  const std::uint64_t rebuild_count = catalog_.get_rebuild_count();
  const bool is_scan = !is_complete() || loop_.get_time() >= next_scan_time_;
  const bool lists_logs = is_scan || !callbacks_.empty();
  const auto tasks = std::make_shared<LogTasks>(std::exchange(tasks_, {}));
  std::set<std::string> followed_names;  // The publisher or the notices of other gateways cover them.
  if (lists_logs && !is_new_disk) {
    for (const NodeConfig& node : cluster_.nodes) {
      if (!is_scan) followed_names.insert(node.name);
    }
    for (const auto& [name, end_index] : publisher_.list_log_ends()) {
      followed_names.insert(name);
      if (end_index > 0) (*tasks)[name].end_index = end_index;
    }
  }
  const auto pending_ids = std::make_shared<std::vector<TransferId>>();
  const auto index_all_logs = [=, this] {
    for (const std::string& name :
         lists_logs ? store_->list_children(kPublicationLogsKey) : std::vector<std::string>()) {
      if (!followed_names.contains(name)) (*tasks)[name].end_index = UINT64_MAX;
    }
    std::mutex mutex;
    run_tasks(*tasks, [&](const TransferStatus& status) {
      if (catalog_.has_final_status(status.id) || !catalog_.find_status(status.id)) return;
      const std::scoped_lock lock(mutex);
      pending_ids->push_back(status.id);
    });
    if (!is_scan || catalog_.read_position(kCompletionSource) != 0) return;
    files_.apply_new_deletions();
    catalog_.check_rebuild_count(rebuild_count);
    catalog_.apply_change({.positions = {{kCompletionSource, 1}}});
  };
  const auto handle_success = [=, this, callback_count = std::ssize(callbacks_)] {
    if (is_scan) {
      indexed_rebuild_count_ = rebuild_count;
      next_scan_time_ = loop_.get_time() + kScanInterval;
    }
    if (lists_logs) {
      check_job_.schedule_attempt(kFileCheckInterval);
      removal_job_.schedule_attempt();
    }
    const std::vector callbacks(callbacks_.begin(), callbacks_.begin() + callback_count);
    callbacks_.erase(callbacks_.begin(), callbacks_.begin() + callback_count);
    const auto run_callbacks = [this, callbacks, pending_ids] {
      for (const TransferId& id : *pending_ids) handle_outcome_(id);
      for (const auto& callback : callbacks) callback();
    };
    pending_ids->empty() ? run_callbacks() : catalog_.load_statuses(*pending_ids, run_callbacks);
  };
  const auto handle_failure = [this, tasks](const Error&) {
    for (const auto& [name, task] : *tasks)
      tasks_[name].end_index = std::max(tasks_[name].end_index, task.end_index);
  };
  return {index_all_logs, handle_success, handle_failure};
}

void CatalogIndexer::handle_tick() {
  tick_timer_.arm_after(kTickInterval);
  if (!is_complete()) return index_job_.schedule_attempt();
  if (loop_.get_time() >= next_scan_time_) index_job_.schedule_attempt();
  for (const NodeId node : catalog_.take_outdated_nodes()) {
    const NodeConfig* config = cluster_.find_node(node);
    if (config != nullptr && config->role == Role::kOrbital) publisher_.get_node(node).refresh_outcomes();
  }
  if (catalog_.get_missing_count() != checked_missing_count_) check_job_.schedule_attempt();
}

// It is a job of its own, because a store may deny some removals for good.
JobAttempt CatalogIndexer::prepare_removal() {
  const auto finished_count = std::make_shared<std::ptrdiff_t>();
  const auto erase_finished_files = [this, finished_count] {
    republished_files_.erase(republished_files_.begin(), republished_files_.begin() + *finished_count);
  };
  return {[this, republished_files = republished_files_, finished_count] {
            for (; *finished_count < std::ssize(republished_files); ++*finished_count)
              files_.finish_republication(republished_files[*finished_count]);
            files_.finish_deletions();
          },
          [this, erase_finished_files] {
            erase_finished_files();
            removal_job_.schedule_attempt(kFileCheckInterval);
          },
          [erase_finished_files](const Error&) { erase_finished_files(); }};
}

void CatalogIndexer::finish_republication(TransferStatus file) {
  republished_files_.push_back(std::move(file));
  removal_job_.schedule_attempt();
}

JobAttempt CatalogIndexer::prepare_file_check() {
  checked_missing_count_ = catalog_.get_missing_count();
  const auto files = std::make_shared<std::vector<TransferStatus>>();
  const auto query = std::make_shared<CatalogQuery>(missing_query_);
  const auto displaced_ids = std::make_shared<std::set<TransferId>>();
  return {[this, files, query, displaced_ids, now = loop_.get_time()] {
            files_.apply_new_deletions();
            if (catalog_.get_missing_count() == 0) return query->before.reset();
            // A file that returns during index_log() is missing only in the database, and is amended again.
            *files = read_next_statuses(catalog_, *query);
            std::erase_if(*files,
                          [](const TransferStatus& file) { return file.is_deleted || file.path.empty(); });
            files_.mark_absent_files(*files);
            std::erase_if(*files,
                          [](const TransferStatus& file) { return file.is_deleted && !file.is_missing; });
            check_returned_files(*files, now);
            for (const TransferStatus& file : *files) {
              if (!files_.list_other_pushes_at_path(file).empty()) displaced_ids->insert(file.id);
            }
          },
          [this, files, query, displaced_ids] {
            missing_query_ = *query;
            check_job_.schedule_attempt(query->before ? kTickInterval : kFileCheckInterval);
            report_missing_files(*files, *displaced_ids, !query->before);
          }};
}

// Sets is_deleted for those that have something other than their content at their paths.
void CatalogIndexer::check_returned_files(std::span<TransferStatus> files, MonotonicTime now) {
  std::erase_if(rehashing_times_, [&](const auto& item) { return item.second <= now; });
  for (TransferStatus& file : files) {
    if (file.is_deleted || !file.is_missing) continue;
    files_.mark_incomplete_files({&file, 1});
    file.is_deleted |= rehashing_times_.contains(file.id);
    if (file.is_deleted || confirm_returned_file(*store_, file)) continue;
    file.is_deleted = true;
    rehashing_times_[file.id] = now + *compute_transmission_time(file.content->size_bytes, kRehashingRate);
  }
}

// is_deleted marks those of `files` that are still missing. Another push has the path of each of
// displaced_ids.
void CatalogIndexer::report_missing_files(const std::vector<TransferStatus>& files,
                                          const std::set<TransferId>& displaced_ids, bool is_last_page) {
  for (const TransferStatus& file : files) {
    if (!file.is_deleted) {
      if (catalog_.find_status(file.id).value_or(file).path == file.path)
        catalog_.amend_status(copy_with_missing_flag(file, false));
      continue;
    }
    unchecked_paths_.erase(file.path);
    missing_paths_.insert(file.path);
    problems_.report_problem(
        kFileMissing,
        {.subject = file.path,
         .node = file.orbital_node,
         .message = fmt::format("{} was published, but the store has lost it", file.path),
         .remedy = fmt::format("{} run: obt abandon {} --node {}",
                               displaced_ids.contains(file.id)
                                   ? "Do not overwrite that path, which has the file of another push, but"
                                   : "Copy the file to that path, or",
                               to_string(file.id), gateway_name_)});
  }
  if (!is_last_page) return;
  for (const std::string& path : unchecked_paths_) {
    problems_.clear_problem(kFileMissing, path);
    missing_paths_.erase(path);
  }
  unchecked_paths_ = missing_paths_;
}

}  // namespace obt
