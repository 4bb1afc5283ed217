// The statuses in memory, and the queries that merge them with the database's.
#include "archive/status/catalog.h"

#include <ranges>

#include "archive/status/status_text.h"

namespace obt {
namespace {

constexpr std::size_t kScanBatchSize = 256;  // A scan releases the lock after this many entries.
constexpr std::size_t kVisitedPageSize = 4096;
constexpr std::size_t kMaximumCachedCount = 16'384;

// Release 0.2.0 stored the name only in the path, which ends with NODE/STREAM/SEQUENCE/NAME.
std::string infer_node_name(const ClusterConfig& cluster, const TransferStatus& status) {
  if (status.direction == Direction::kPush && !status.path.empty())
    return Path(status.path).parent_path().parent_path().parent_path().filename();
  const NodeConfig* node = cluster.find_node(status.orbital_node);
  return node ? node->name : std::to_string(status.orbital_node);
}

}  // namespace

std::unique_lock<std::mutex> Catalog::acquire_lock() const {
  const std::lock_guard admission(admission_mutex_);
  return std::unique_lock(mutex_);
}

// The store or the data directory may have moved since the status was stored.
void Catalog::complete_status(TransferStatus& status) const {
  if (status.node_name.empty()) status.node_name = infer_node_name(initial_cluster_, status);
  if (status.state == TransferState::kVisible && !status.path.empty())
    status.path = format_visible_path(initial_cluster_, status);
}

Catalog::UncommittedChange& Catalog::record_uncommitted_change(const TransferId& id) {
  const auto [change, is_new] = uncommitted_changes_.try_emplace(id);
  if (is_new) change->second.committed_status = find_unlocked_status(id);
  return change->second;
}

void Catalog::set_status(TransferStatus status, bool is_tentative) {
  if (has_final_status(status.id)) return;
  // A refusal comes from its orbital node, which must not name another.
  if (status.node_name.empty() || status.state == TransferState::kRefused)
    status.node_name = infer_node_name(cluster_, {.orbital_node = status.orbital_node});
  const auto lock = acquire_lock();
  if (is_final(status.state)) {
    published_ids_.erase(status.id);
    record_uncommitted_change(status.id).serial = recent_statuses_.get_last_serial() + 1;
  } else if (is_tentative) {
    ++record_uncommitted_change(status.id).commit_count;
    store_.request_commit([this, id = status.id] {
      const auto commit_lock = acquire_lock();
      UncommittedChange& change = uncommitted_changes_.at(id);
      if (--change.commit_count == 0 && change.serial <= durable_serial_) uncommitted_changes_.erase(id);
      event_condition_.notify_all();
    });
  }
  erase_pending_status(status.id);
  if (has_outcome(status.state)) {
    for (auto [waiter, end] = waiters_.equal_range(status.id); waiter != end; ++waiter)
      waiter->second->notify_one();
  }
  if (is_final(status.state)) {
    count_unwritten_status(recent_statuses_.get_last_serial() + 1, status);
    recent_statuses_.add_status(std::move(status), /*is_amendment=*/false);
    return commit_records();
  }

  pending_index_.add_status(status);
  if (holds_idempotency_key(status)) pending_ids_by_idempotency_key_[status.idempotency_key] = status.id;
  const TransferId id = status.id;
  pending_statuses_.emplace(id, std::move(status));
}

void Catalog::amend_status(TransferStatus status) {
  OBT_CHECK(is_final(status.state));
  complete_status(status);
  const auto lock = acquire_lock();
  erase_pending_status(status.id);
  if (cached_statuses_.contains(status.id)) cache_status(status);
  recent_statuses_.add_status(std::move(status), /*is_amendment=*/true);
  commit_records();
}

void Catalog::count_unwritten_status(std::uint64_t serial, const TransferStatus& status) const {
  ++unwritten_counts_.by_state[unwritten_states_[serial] = get_reported_state(status)];
}

void Catalog::record_inbox_deletions(std::span<const TransferStatus> files) {
  const auto lock = acquire_lock();
  for (const TransferStatus& file : files) recent_statuses_.mark_deleted(file.id);
  store_.request_commit([] {});
}

void Catalog::erase_status(const TransferId& id) {
  const auto lock = acquire_lock();
  erase_pending_status(id);
}

void Catalog::erase_pending_status(const TransferId& id) {
  const auto entry = pending_statuses_.extract(id);
  if (!entry) return;

  pending_index_.remove_status(entry.mapped());
  const auto key = pending_ids_by_idempotency_key_.find(entry.mapped().idempotency_key);
  if (key != pending_ids_by_idempotency_key_.end() && key->second == id)
    pending_ids_by_idempotency_key_.erase(key);
}

void Catalog::cache_status(TransferStatus status) const {
  const TransferId id = status.id;
  cached_ids_by_idempotency_key_.erase(status.idempotency_key);
  if (holds_idempotency_key(status)) cached_ids_by_idempotency_key_[status.idempotency_key] = id;
  if (cached_statuses_.insert_or_assign(id, std::move(status)).second) cached_ids_.push_back(id);
  if (cached_ids_.size() <= kMaximumCachedCount) return;
  cached_ids_by_idempotency_key_.erase(
      cached_statuses_.extract(cached_ids_.front()).mapped().idempotency_key);
  cached_ids_.pop_front();
}

std::optional<TransferStatus> Catalog::find_unlocked_status(const TransferId& id) const {
  if (const auto entry = pending_statuses_.find(id); entry != pending_statuses_.end()) return entry->second;
  std::optional<TransferStatus> status = recent_statuses_.find_status(id);
  if (!status && cached_statuses_.contains(id)) status = cached_statuses_.at(id);
  if (status) complete_status(*status);
  return status;
}

std::optional<TransferStatus> Catalog::find_status(const TransferId& id) const {
  const auto lock = acquire_lock();
  return find_unlocked_status(id);
}

std::optional<TransferStatus> Catalog::find_by_idempotency_key(const std::string& key) const {
  const auto lock = acquire_lock();
  if (const auto status = recent_statuses_.find_by_idempotency_key(key))
    return find_unlocked_status(status->id);
  for (const auto* ids : {&pending_ids_by_idempotency_key_, &std::as_const(cached_ids_by_idempotency_key_)}) {
    if (const auto id = ids->find(key); id != ids->end()) return find_unlocked_status(id->second);
  }
  return std::nullopt;
}

bool Catalog::has_final_status(const TransferId& id) const {
  const auto lock = acquire_lock();
  return recent_statuses_.has_status(id) || cached_statuses_.contains(id);
}

void Catalog::visit_statuses(const Visitor& visitor, CatalogQuery query) const {
  for (query.limit = kVisitedPageSize;;) {
    const CatalogPage page = list_statuses(query);
    for (const TransferStatus& status : page.statuses) visitor(status);
    if (!page.is_truncated) return;
    query.before = page.statuses.front().id;
  }
}

void Catalog::visit_pending_statuses(const Visitor& visitor) const {
  for (TransferId next_id;;) {
    const auto lock = acquire_lock();
    auto entry = pending_statuses_.lower_bound(next_id);
    for (std::size_t count = 0; count < kScanBatchSize && entry != pending_statuses_.end(); ++count, ++entry)
      visitor(entry->second);
    if (entry == pending_statuses_.end()) return;
    next_id = entry->first;
  }
}

PendingDigest Catalog::create_pending_digest(std::size_t limit, const NodeNameFilter& filter) const {
  const auto lock = acquire_lock();
  return pending_index_.create_digest(pending_statuses_, limit, filter);
}

std::vector<TransferStatus> Catalog::list_newest_pushes() const {
  std::vector<TransferStatus> pushes;
  run_on_current_database([&](CatalogDatabase& database) { pushes = database.list_newest_pushes(); },
                          Freshness::kAny);
  for (TransferStatus& push : pushes) complete_status(push);
  return pushes;
}

std::vector<StatusRecord> Catalog::list_recent_events(std::uint64_t after_serial, std::size_t limit) const {
  const auto lock = acquire_lock();
  std::vector<StatusRecord> records;
  recent_statuses_.visit_records(after_serial, [&](StatusRecord record) {
    if (record.serial > durable_serial_) return false;
    complete_status(record.status);
    records.push_back(std::move(record));
    return records.size() < limit;
  });
  return records;
}

std::uint64_t Catalog::get_last_serial() const {
  const auto lock = acquire_lock();
  return durable_serial_;
}

// A status moves from the pending ones to the recent ones to the database, so they are read in that order.
std::map<TransferId, TransferStatus> Catalog::list_unwritten_matches(const CatalogQuery& query) const {
  std::map<TransferId, TransferStatus> matches;
  bool has_more = query.states.empty() || !is_final(*query.states.begin());
  for (std::optional<TransferId> before = query.before; has_more && matches.size() <= query.limit;) {
    const auto lock = acquire_lock();
    auto entry = before ? pending_statuses_.lower_bound(*before) : pending_statuses_.end();
    for (std::size_t count = 0; count < kScanBatchSize && entry != pending_statuses_.begin(); ++count) {
      before = (--entry)->first;
      if (matches_query(entry->second, query) && !published_ids_.contains(entry->first))
        matches.insert(*entry);
    }
    has_more = entry != pending_statuses_.begin();
  }
  for (std::uint64_t serial = 0;;) {
    const auto lock = acquire_lock();
    serial = std::max(serial, written_serial_);
    if (serial >= recent_statuses_.get_last_serial()) return matches;
    std::size_t count = 0;
    recent_statuses_.visit_records(serial, [&](StatusRecord record) {
      serial = record.serial;
      complete_status(record.status);
      if (matches_query(record.status, query)) matches[record.status.id] = record.status;
      return ++count < kScanBatchSize;
    });
  }
}

CatalogPage Catalog::list_statuses(const CatalogQuery& query) const {
  std::map<TransferId, TransferStatus> matches = list_unwritten_matches(query);
  std::set<TransferId> decided_ids;
  CatalogQuery stored_query = query;
  stored_query.limit = std::max(query.limit, query.limit + 1);
  run_on_database([&](CatalogDatabase& database) {
    std::erase_if(matches, [&](const auto& item) {
      const std::optional<TransferStatus> stored_status = read_newer_status(database, item.second);
      if (stored_status && !is_final(item.second.state)) decided_ids.insert(item.first);
      return stored_status && stored_status->is_deleted;
    });
    for (TransferStatus& status : database.list_statuses(stored_query)) {
      complete_status(status);
      TransferStatus& match = matches[status.id];
      match = std::move(status);
    }
  });
  if (!decided_ids.empty()) {  // They have displaced other matches from the page.
    auto lock = acquire_lock();
    std::erase_if(decided_ids, [this](const TransferId& id) { return !pending_statuses_.contains(id); });
    published_ids_.merge(decided_ids);
    lock.unlock();
    return list_statuses(query);
  }
  CatalogPage page{.is_truncated = matches.size() > query.limit};
  while (matches.size() > query.limit) matches.erase(matches.begin());
  page.statuses.reserve(matches.size());
  std::ranges::move(std::views::values(matches), std::back_inserter(page.statuses));
  return page;
}

std::set<NodeId> Catalog::take_outdated_nodes() {
  const auto lock = acquire_lock();
  std::set<NodeId> nodes = std::exchange(amended_nodes_, {});
  for (const TransferId& id : published_ids_) {
    if (pending_statuses_.contains(id)) nodes.insert(pending_statuses_.at(id).orbital_node);
  }
  return nodes;
}

CatalogCounts Catalog::count_pending_statuses(const NodeNameFilter& filter) const {
  CatalogCounts counts;
  pending_index_.add_counts(counts, filter);
  for (const TransferId& id : published_ids_) {
    const auto pending = pending_statuses_.find(id);
    if (pending != pending_statuses_.end() && (!filter || filter(pending->second.node_name)))
      --counts.by_state[pending->second.state];
  }
  return counts;
}

CatalogCounts Catalog::get_counts() const {
  const auto lock = acquire_lock();
  CatalogCounts total = count_pending_statuses(nullptr);
  total.deleted_count = written_counts_.deleted_count;
  for (const CatalogCounts* counts : {&unwritten_counts_, &written_counts_}) {
    for (const auto& [state, count] : counts->by_state) total.by_state[state] += count;
  }
  return total;
}

std::uint64_t Catalog::get_unmirrored_count() const {
  const auto lock = acquire_lock();
  return written_counts_.by_state[TransferState::kQueued];
}

std::vector<TransferStatus> Catalog::list_unmirrored_pushes(CatalogQuery query) const {
  std::vector<TransferStatus> pushes;
  if (get_unmirrored_count() == 0) return pushes;
  query.states = {TransferState::kQueued};  // The database has no pending status.
  run_on_current_database([&](CatalogDatabase& database) { pushes = database.list_statuses(query); },
                          Freshness::kAny);
  for (TransferStatus& push : pushes) complete_status(push);
  return pushes;
}

std::optional<TransferStatus> Catalog::wait_for_outcome(const TransferId& id, Duration timeout) const {
  {
    auto lock = acquire_lock();
    std::condition_variable condition;
    const auto waiter = waiters_.emplace(id, &condition);
    condition.wait_for(lock, timeout, [&] {
      const auto entry = pending_statuses_.find(id);
      return entry == pending_statuses_.end() || has_outcome(entry->second.state) ||
             published_ids_.contains(id);
    });
    waiters_.erase(waiter);
  }
  return read_status(id);
}

}  // namespace obt
