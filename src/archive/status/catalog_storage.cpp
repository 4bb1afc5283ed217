// Copies final statuses to the database, reads it, and replaces it when it is corrupt.
#include <spdlog/spdlog.h>

#include "archive/status/catalog.h"

namespace obt {
namespace {

constexpr ProblemKind kCatalogUnreadable{"catalog_unreadable", Severity::kWarning};
constexpr ProblemKind kCatalogUnwritable{"catalog_unwritable", Severity::kWarning};
constexpr Duration kWriteDelay = 200ms;  // A reader that needs the records sooner writes them itself.
constexpr Duration kRetryDelay = 1s;
constexpr Duration kCommitTimeout = 1s;
constexpr std::size_t kRecordsPerLock = 256;
constexpr std::size_t kRecordsPerTransaction = 8192;
// The last record that was copied. Its checksum differs if the journal and the database are of different
// ages.
constexpr const char* kSerialSource = "journal_serial";
constexpr const char* kChecksumSource = "journal_checksum";
constexpr const char* kGapSource = "journal_gap";

// SQLite recovers a damaged write-ahead log by dropping its last transactions, without an error.
void check_stored_serial(CatalogDatabase& database, std::uint64_t written_serial) {
  if (const std::uint64_t serial = database.read_position(kSerialSource); serial < written_serial) {
    throw Error(ErrorCode::kMalformedData, "the catalog has lost transactions: {}={}, expected at least {}",
                kSerialSource, serial, written_serial);
  }
}

// An orbital node lists only its own transfers.
ClusterConfig select_listed_nodes(const ClusterConfig& cluster, NodeId self) {
  const NodeConfig* node = cluster.find_node(self);
  if (node == nullptr || node->role != Role::kOrbital) return cluster;
  return {.archive = cluster.archive, .nodes = {*node}};
}

}  // namespace

Catalog::Catalog(CustodyStore& store, const ClusterConfig& cluster, EventLoop& loop,
                 ProblemRegistry& problems, CatalogOptions options, NodeId self)
    : store_(store),
      cluster_(cluster),
      initial_cluster_(select_listed_nodes(cluster, self)),
      loop_(loop),
      problems_(problems),
      options_(std::move(options)) {
  try {
    run_on_database([](CatalogDatabase&) {});
  } catch (const Error& error) {
    spdlog::warn("opening the catalog will be retried: {}", error.what());
  }
  if (!database_ || written_serial_ < durable_serial_) write_timer_.arm_after(0s);
}

void Catalog::run_on_database(const std::function<void(CatalogDatabase&)>& operation) const {
  std::optional<Error> corruption;
  const std::uint64_t rebuild_count = rebuild_count_;
  try {
    if (const std::shared_lock lock(database_mutex_); database_) {
      auto serial_lock = acquire_lock();
      const std::uint64_t written_serial = written_serial_;
      serial_lock.unlock();
      check_stored_serial(*database_, written_serial);
      return operation(*database_);
    }
    const std::scoped_lock lock(database_mutex_);
    if (!database_) open_database();
    return operation(*database_);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
    corruption = error;
  }
  const std::scoped_lock lock(database_mutex_);
  if (rebuild_count == rebuild_count_) discard_database(*corruption);
  if (!database_) open_database();
  write_records(*database_);
  operation(*database_);
}

void Catalog::open_database() const {
  auto database = std::make_unique<CatalogDatabase>(options_.database_path);
  const std::uint64_t serial = database->read_position(kSerialSource);
  const std::uint64_t checksum = database->read_position(kChecksumSource);
  const std::uint64_t gap_serial = database->read_position(kGapSource);
  CatalogCounts counts = database->read_counts();
  database_ = std::move(database);
  const auto lock = acquire_lock();
  written_serial_ = recent_statuses_.compute_checksum(serial) == checksum ? serial : 0;
  recent_statuses_.visit_records(0, [&](const StatusRecord& oldest) {
    gap_serial_ = std::max(gap_serial, oldest.serial - 1 > written_serial_ ? oldest.serial - 1 : 0);
    return false;
  });
  written_counts_ = std::move(counts);
  unwritten_counts_ = {};
  unwritten_states_.clear();
  recent_statuses_.visit_records(written_serial_, [&](const StatusRecord& record) {
    if (!record.is_amendment) count_unwritten_status(record.serial, record.status);
    return true;
  });
}

void Catalog::discard_database(const Error& error) const {
  const std::string path = options_.database_path;
  spdlog::error("event=catalog_rebuilt saved_copy={}.corrupt cause={}", path, error.what());
  database_.reset();
  ++rebuild_count_;
  if (path.empty()) return;
  std::error_code ignored_error;  // If a file remains, opening it reports the cause.
  for (const char* suffix : {"-wal", "-shm", ""})
    std::filesystem::rename(path + suffix, path + ".corrupt" + suffix, ignored_error);
}

// The database never gets ahead of the journal, where the transfer would otherwise be pending again.
void Catalog::commit_records() {
  if (is_committing_ || durable_serial_ == recent_statuses_.get_last_serial()) return;
  is_committing_ = true;
  store_.request_commit([this, serial = recent_statuses_.get_last_serial()] {
    const auto lock = acquire_lock();
    is_committing_ = false;
    durable_serial_ = serial;
    std::erase_if(uncommitted_changes_, [&](const auto& item) {
      return item.second.commit_count == 0 && item.second.serial <= serial;
    });
    event_condition_.notify_all();
    write_timer_.arm_after(kWriteDelay);
    commit_records();
  });
}

void Catalog::start_write() {
  if (std::exchange(is_writing_, true)) return;
  loop_.submit_work(
      WorkLane::kRequest, [this] { write_records(); },
      [this](const std::optional<Error>& error) {
        is_writing_ = false;
        if (error) {
          problems_.report_problem(kCatalogUnwritable, {.message = error->what(),
                                                        .remedy = "Check the disk of the data directory."});
          return write_timer_.arm_after(kRetryDelay);
        }
        problems_.clear_problem(kCatalogUnwritable);
        const auto lock = acquire_lock();
        recent_statuses_.remove_oldest_records(options_.recent_count, written_serial_);
        if (written_serial_ < durable_serial_) write_timer_.arm_after(kWriteDelay);
      });
}

void Catalog::write_records() const {
  run_on_database([this](CatalogDatabase& database) { write_records(database); });
}

void Catalog::write_records(CatalogDatabase& database) const {
  const std::scoped_lock write_lock(write_mutex_);
  const std::uint64_t last_serial = get_last_serial();
  for (std::uint64_t serial = written_serial_; serial < last_serial;) {
    CatalogChange change;
    while (serial < last_serial && change.rows.size() < kRecordsPerTransaction) {
      std::vector<StatusRecord> records = list_recent_events(serial, kRecordsPerLock);
      serial = records.empty() ? last_serial : records.back().serial;
      for (StatusRecord& record : records) {
        const bool is_version_1 = record.serial <= recent_statuses_.get_last_version_1_serial();
        if (record.status.direction == Direction::kPull && record.status.is_deleted)
          change.deleted_ids.push_back(record.status.id);
        change.rows.push_back(
            {std::move(record.status), record.is_amendment, is_version_1 ? record.serial : 0});
      }
    }
    auto lock = acquire_lock();
    change.positions = {{kSerialSource, serial},
                        {kGapSource, gap_serial_},
                        {kChecksumSource, recent_statuses_.compute_checksum(serial)}};
    lock.unlock();
    database.apply_change(change);
    CatalogCounts counts = database.read_counts();
    lock = acquire_lock();
    written_serial_ = serial;
    written_counts_ = std::move(counts);
    // An amendment may have replaced a record that was counted.
    while (!unwritten_states_.empty() && unwritten_states_.begin()->first <= serial)
      --unwritten_counts_.by_state[unwritten_states_.extract(unwritten_states_.begin()).mapped()];
  }
}

void Catalog::apply_change(const CatalogChange& change) {
  const std::uint64_t rebuild_count = rebuild_count_;
  run_on_database([&](CatalogDatabase& database) {
    check_rebuild_count(rebuild_count);
    write_records(database);  // They have idempotency keys, which the archive's records lack.
    const std::scoped_lock write_lock(write_mutex_);
    // A loss that is in memory too must end through amend_status(), which changes both. One that the memory
    // learns after this check is written after this change.
    CatalogChange checked_change = change;
    for (CatalogRow& row : checked_change.rows)
      row.ends_loss = row.ends_loss && !find_status(row.status.id).value_or(TransferStatus()).is_missing;
    database.apply_change(checked_change);
    deletion_count_ += change.deleted_ids.size();
    CatalogCounts counts = database.read_counts();
    const auto lock = acquire_lock();
    written_counts_ = std::move(counts);
    for (const CatalogRow& row : change.rows) {
      if (row.status.direction == Direction::kPush && pending_statuses_.contains(row.status.id))
        published_ids_.insert(row.status.id);
      if (row.is_amendment &&
          (recent_statuses_.has_status(row.status.id) || cached_statuses_.contains(row.status.id)))
        amended_nodes_.insert(row.status.orbital_node);
    }
  });
}

bool Catalog::has_older_statuses() const {
  const auto lock = acquire_lock();
  std::uint64_t final_count = 0;
  for (const CatalogCounts* counts : {&unwritten_counts_, &written_counts_}) {
    for (const auto& [state, count] : counts->by_state) final_count += count;
  }
  return final_count != recent_statuses_.get_size();
}

void Catalog::load_statuses(std::vector<TransferId> ids, std::function<void()> callback) {
  if (!has_older_statuses()) return callback();
  std::erase_if(ids, [this](const TransferId& id) { return has_final_status(id); });
  if (ids.empty()) return callback();
  const auto statuses = std::make_shared<std::vector<TransferStatus>>();
  const auto read_statuses = [ids, statuses](CatalogDatabase& database) {
    for (const TransferId& id : ids) {
      if (auto status = database.read_status(id)) statuses->push_back(*std::move(status));
    }
  };
  loop_.submit_work(
      WorkLane::kRequest, [this, read_statuses] { run_on_database(read_statuses); },
      [this, ids, statuses, callback = std::move(callback)](const std::optional<Error>& error) {
        if (error) {
          problems_.report_problem(kCatalogUnreadable, {.message = error->what(),
                                                        .remedy = "Check the disk of the data directory."});
          return loop_.schedule_callback(loop_.get_time() + kRetryDelay,
                                         [=, this] { load_statuses(ids, callback); });
        }
        problems_.clear_problem(kCatalogUnreadable);
        for (TransferStatus& status : *statuses) {
          const auto lock = acquire_lock();
          erase_pending_status(status.id);
          cache_status(std::move(status));
        }
        callback();
      });
}

void Catalog::load_idempotency_key(const std::string& key) const {
  if (key.empty() || !has_older_statuses()) return;
  run_on_database([&](CatalogDatabase& database) {
    std::optional<TransferStatus> status = database.read_by_idempotency_key(key);
    const auto lock = acquire_lock();
    if (status) cache_status(*std::move(status));
  });
}

// The database's status, if it takes precedence over the one in memory. Only the database knows of all
// deletions, and a reader of a publication log can store an outcome, and so its event, before the loop learns
// of it.
std::optional<TransferStatus> Catalog::read_newer_status(CatalogDatabase& database,
                                                         const TransferStatus& status) const {
  const bool is_pending = !is_final(status.state);
  if (is_pending && status.direction == Direction::kPull) return std::nullopt;
  std::optional<TransferStatus> stored_status = database.read_status(status.id);
  if (!stored_status || !(is_pending || status.is_deleted || stored_status->is_deleted)) return std::nullopt;
  complete_status(*stored_status);
  return stored_status;
}

void Catalog::merge_stored_status(TransferStatus& status) const {
  try {
    run_on_database([&](CatalogDatabase& database) {
      status = read_newer_status(database, status).value_or(status);
      // Another gateway can delete a file before this one has committed its outcome.
      if (is_final(status.state) && !status.is_deleted) status.is_deleted = database.has_deletion(status.id);
    });
  } catch (const Error&) {
    if (is_final(status.state)) throw;
  }
}

std::optional<TransferStatus> Catalog::read_status(const TransferId& id) const {
  std::optional<TransferStatus> status = find_status(id);
  if (status) {
    merge_stored_status(*status);
    return status;
  }
  run_on_database([&](CatalogDatabase& database) { status = database.read_status(id); });
  if (status) complete_status(*status);
  return status;
}

std::vector<CatalogEvent> Catalog::wait_for_events(std::uint64_t after_cursor, std::size_t limit,
                                                   Duration timeout) const {
  const std::uint64_t serial = get_last_serial();
  std::optional<std::vector<CatalogEvent>> events;
  run_on_current_database(
      [&](CatalogDatabase& database) { events = database.list_events(after_cursor, limit); });
  if (!events) {
    throw Error(ErrorCode::kInvalidArgument,
                "cursor {} is from another node or another disk, where other events preceded it: start again "
                "from cursor 0, and skip the ids that you have processed",
                after_cursor);
  }
  for (CatalogEvent& event : *events) complete_status(event.status);
  auto lock = acquire_lock();
  const auto has_new_commit = [&] { return durable_serial_ > serial; };
  // With timeout=0, wait_for() would still sleep for the kernel's timer slack.
  if (!events->empty() ||
      !(timeout > 0s ? event_condition_.wait_for(lock, timeout, has_new_commit) : has_new_commit()))
    return *std::move(events);
  lock.unlock();
  return wait_for_events(after_cursor, limit, 0s);
}

bool Catalog::wait_until_durable() const {
  auto lock = acquire_lock();
  return event_condition_.wait_for(lock, kCommitTimeout, [&, serial = recent_statuses_.get_last_serial()] {
    return durable_serial_ >= serial;
  });
}

void Catalog::remove_uncommitted_changes(std::vector<TransferStatus>& statuses) const {
  auto lock = acquire_lock();
  if (uncommitted_changes_.empty()) return;
  std::set<TransferId> ids;
  for (const TransferStatus& status : statuses) {
    if (uncommitted_changes_.contains(status.id)) ids.insert(status.id);
  }
  event_condition_.wait_for(lock, kCommitTimeout, [&] {
    std::erase_if(ids, [this](const TransferId& id) { return !uncommitted_changes_.contains(id); });
    return ids.empty();
  });
  std::erase_if(statuses, [&](const TransferStatus& status) {
    return ids.contains(status.id) && !uncommitted_changes_.at(status.id).committed_status;
  });
  for (TransferStatus& status : statuses) {
    if (ids.contains(status.id)) status = *uncommitted_changes_.at(status.id).committed_status;
  }
  lock.unlock();
  for (TransferStatus& status : statuses) {
    if (ids.contains(status.id)) merge_stored_status(status);
  }
}

void Catalog::check_rebuild_count(std::uint64_t expected_count) const {
  if (rebuild_count_ != expected_count)
    throw Error(ErrorCode::kUnavailable, "the catalog was damaged, and is being rebuilt");
}

void Catalog::run_on_current_database(const std::function<void(CatalogDatabase&)>& operation,
                                      Freshness freshness) const {
  try {
    write_records();
  } catch (const Error&) {
    if (freshness == Freshness::kCurrent) throw;
  }
  run_on_database(operation);
}

std::vector<CatalogStream> Catalog::list_streams(const CatalogQuery& query) const {
  std::vector<CatalogStream> streams;
  run_on_current_database([&](CatalogDatabase& database) { streams = database.list_streams(query); },
                          Freshness::kAny);
  std::erase_if(streams, [&](const CatalogStream& stream) {
    return is_supply_stream(stream.name) || !query.matches_stream(stream.name);
  });
  return streams;
}

std::vector<TransferStatus> Catalog::list_files(const CatalogStream& stream, std::uint64_t before_sequence,
                                                std::size_t limit, Freshness freshness) const {
  std::vector<TransferStatus> files;
  run_on_current_database(
      [&](CatalogDatabase& database) { files = database.list_files(stream, before_sequence, limit); },
      freshness);
  for (TransferStatus& file : files) complete_status(file);
  return files;
}

GroupListing Catalog::list_groups(const GroupQuery& query) const {
  GroupListing listing;
  run_on_current_database([&](CatalogDatabase& database) { listing = database.list_groups(query); },
                          Freshness::kAny);
  return listing;
}

std::vector<TransferStatus> Catalog::list_group_members(const GroupHistory& history, StepPosition end,
                                                        std::optional<std::uint64_t> number) const {
  std::vector<TransferStatus> members;
  run_on_current_database(
      [&](CatalogDatabase& database) { members = database.list_group_members(history, end, number); },
      Freshness::kAny);
  for (TransferStatus& member : members) complete_status(member);
  return members;
}

bool Catalog::has_deletion(const TransferId& id) const {
  bool is_deleted = false;
  run_on_database([&](CatalogDatabase& database) { is_deleted = database.has_deletion(id); });
  return is_deleted;
}

std::uint64_t Catalog::sum_single_copy_bytes(const CatalogQuery& query) const {
  const auto lock = acquire_lock();
  std::uint64_t size_bytes = 0;
  for (const auto& [id, status] : pending_statuses_) {
    if (status.single_copy_bytes > 0 && matches_query(status, query)) size_bytes += status.single_copy_bytes;
  }
  return size_bytes;
}

CatalogCounts Catalog::count_statuses(const CatalogQuery& query) const {
  std::pair<CatalogCounts, std::uint64_t> stored;
  try {
    run_on_database([&](CatalogDatabase& database) { stored = database.read_counts(query, kSerialSource); });
  } catch (const Error&) {  // Monitoring must work while the disk fails, which is a listed problem.
    stored = {};
  }
  CatalogCounts& counts = stored.first;
  const auto lock = acquire_lock();
  if (query.stream_prefixes.empty()) {
    for (const auto& [state, count] : count_pending_statuses(query.node_filter).by_state)
      counts.by_state[state] += count;
  } else {  // The index of pending statuses is by node.
    for (const auto& [id, status] : pending_statuses_) {
      if (matches_query(status, query) && !published_ids_.contains(id)) ++counts.by_state[status.state];
    }
  }
  recent_statuses_.visit_records(stored.second, [&](const StatusRecord& record) {
    if (!record.is_amendment && matches_query(record.status, query))
      ++counts.by_state[get_reported_state(record.status)];
    return true;
  });
  return counts;
}

std::uint64_t Catalog::get_missing_count() const {
  const auto lock = acquire_lock();
  return written_counts_.by_state[TransferState::kFailed];
}

std::vector<TransferStatus> Catalog::list_missing_files(std::size_t limit,
                                                        const std::string& node_name) const {
  std::vector<TransferStatus> files;
  run_on_current_database([&](CatalogDatabase& database) {
    files =
        database.list_statuses({.node_name = node_name, .states = {TransferState::kFailed}, .limit = limit});
  });
  for (TransferStatus& file : files) complete_status(file);
  return files;
}

std::uint64_t Catalog::read_position(const std::string& source) const {
  std::uint64_t position = 0;
  run_on_database([&](CatalogDatabase& database) { position = database.read_position(source); });
  return position;
}

}  // namespace obt
