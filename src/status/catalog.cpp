#include "status/catalog.h"

#include "object_store/object_store.h"
#include "status/status_text.h"

namespace obt {
namespace {

// A scan releases the lock after this many entries.
constexpr std::size_t kScanBatchSize = 256;

std::size_t hash_stream(const std::string& stream) { return std::hash<std::string>{}(stream); }

}  // namespace

Catalog::Catalog(CustodyStore& store, const ClusterConfig& cluster, std::size_t history_limit)
    : store_(store), history_limit_(history_limit) {
  std::vector<std::pair<std::uint64_t, EntryMap::iterator>> entries_by_cursor;
  store_.visit_records(RecordTable::kCatalog, [&](ByteView, ByteView value) {
    const auto event = decode_stored_value<CatalogEvent>(value);
    const auto entry = index_status(event.status);
    entry->second.encoded_event.assign(value.begin(), value.end());
    entries_by_cursor.emplace_back(event.cursor, entry);
    const std::pair key(event.status.orbital_node, event.status.direction);
    if (!path_prefixes_.contains(key) && cluster.find_node(key.first) != nullptr)
      path_prefixes_[key] = format_visible_prefix(cluster, key.first, key.second);
  });
  std::ranges::sort(entries_by_cursor, {}, [](const auto& item) { return item.first; });
  for (const auto& [cursor, entry] : entries_by_cursor) {
    history_.push_back(entry);
    last_cursor_ = durable_cursor_ = cursor;
  }
}

// The store or the data directory may have moved since the event was stored.
CatalogEvent Catalog::decode_event(const Entry& entry) const {
  auto event = decode_stored_value<CatalogEvent>(entry.encoded_event);
  const auto prefix = path_prefixes_.find({entry.orbital_node, entry.direction});
  if (entry.state == TransferState::kVisible && prefix != path_prefixes_.end())
    event.status.path =
        format_object_key(prefix->second, event.status.stream, entry.sequence, event.status.name);
  return event;
}

TransferStatus Catalog::get_status(const Entry& entry) const {
  return entry.pending_status ? *entry.pending_status : decode_event(entry).status;
}

std::unique_lock<std::mutex> Catalog::acquire_lock() const {
  const std::lock_guard admission(admission_mutex_);
  return std::unique_lock(mutex_);
}

void Catalog::set_status(TransferStatus status) {
  if (has_final_status(status.id)) return;
  const auto lock = acquire_lock();
  const auto entry = index_status(status);
  if (has_outcome(status.state)) {
    for (auto [waiter, end] = waiters_.equal_range(status.id); waiter != end; ++waiter) {
      waiter->second->notify_one();
    }
  }
  if (is_final(status.state)) {
    append_event(entry, std::move(status));
  } else {
    entry->second.pending_status = std::make_unique<TransferStatus>(std::move(status));
  }
}

Catalog::EntryMap::iterator Catalog::index_status(const TransferStatus& status) {
  const auto [entry, is_new] = entries_.try_emplace(status.id);
  if (!is_new) --state_counts_[entry->second.state];
  if (entry->second.pending_status) release_idempotency_key(*entry->second.pending_status);
  ++state_counts_[status.state];
  entry->second = {status.orbital_node, status.direction, status.state, hash_stream(status.stream),
                   status.sequence};
  if (!status.idempotency_key.empty() && status.state != TransferState::kRefused) {
    ids_by_idempotency_key_[status.idempotency_key] = status.id;
  }
  return entry;
}

void Catalog::release_idempotency_key(const TransferStatus& status) {
  const auto found = ids_by_idempotency_key_.find(status.idempotency_key);
  if (found != ids_by_idempotency_key_.end() && found->second == status.id)
    ids_by_idempotency_key_.erase(found);
}

void Catalog::erase_entry(EntryMap::iterator entry) {
  release_idempotency_key(get_status(entry->second));
  --state_counts_[entry->second.state];
  entries_.erase(entry);
}

void Catalog::append_event(EntryMap::iterator entry, TransferStatus status) {
  Bytes encoded_event = encode_stored_value(CatalogEvent{++last_cursor_, std::move(status)});
  entry->second.encoded_event = encoded_event;  // The copy has no spare capacity.
  store_.put_record(RecordTable::kCatalog, encode_value(entry->first), std::move(encoded_event));
  history_.push_back(entry);
  while (history_.size() > history_limit_) {
    store_.erase_record(RecordTable::kCatalog, encode_value(history_.front()->first));
    erase_entry(history_.front());
    history_.pop_front();
  }
  commit_events();
}

void Catalog::commit_events() {
  if (is_committing_ || durable_cursor_ == last_cursor_) return;
  is_committing_ = true;
  store_.request_commit([this, cursor = last_cursor_] {
    const auto lock = acquire_lock();
    is_committing_ = false;
    durable_cursor_ = cursor;
    event_condition_.notify_all();
    commit_events();
  });
}

void Catalog::erase_status(const TransferId& id) {
  const auto lock = acquire_lock();
  const auto entry = entries_.find(id);
  if (entry != entries_.end() && !is_final(entry->second.state)) erase_entry(entry);
}

std::optional<TransferStatus> Catalog::find_status(const TransferId& id) const {
  const auto lock = acquire_lock();
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return std::nullopt;
  return get_status(entry->second);
}

std::optional<TransferStatus> Catalog::find_by_idempotency_key(const std::string& key) const {
  const auto lock = acquire_lock();
  const auto found = ids_by_idempotency_key_.find(key);
  if (found == ids_by_idempotency_key_.end()) return std::nullopt;
  return get_status(entries_.at(found->second));
}

bool Catalog::has_final_status(const TransferId& id) const {
  const auto lock = acquire_lock();
  const auto entry = entries_.find(id);
  return entry != entries_.end() && is_final(entry->second.state);
}

void Catalog::visit_statuses(const Visitor& visitor) const {
  for (CatalogQuery query{.limit = kScanBatchSize};;) {
    const CatalogPage page = list_statuses(query);
    for (const TransferStatus& status : page.statuses) visitor(status);
    if (!page.is_truncated) return;
    query.before = page.statuses.front().id;
  }
}

void Catalog::visit_pending_statuses(const Visitor& visitor) const {
  for (TransferId next_id;;) {
    const auto lock = acquire_lock();
    auto entry = entries_.lower_bound(next_id);
    for (std::size_t count = 0; count < kScanBatchSize && entry != entries_.end(); ++count, ++entry) {
      if (entry->second.pending_status) visitor(*entry->second.pending_status);
    }
    if (entry == entries_.end()) return;
    next_id = entry->first;
  }
}

CatalogPage Catalog::list_statuses(const CatalogQuery& query) const {
  const auto is_candidate = [&query, stream_hash = hash_stream(query.stream)](const Entry& entry) {
    return (query.orbital_node == kNoNode || query.orbital_node == entry.orbital_node) &&
           (!query.direction || query.direction == entry.direction) &&
           (query.stream.empty() || stream_hash == entry.stream_hash) &&
           (query.sequence == 0 || query.sequence == entry.sequence) &&
           (query.states.empty() || query.states.contains(entry.state));
  };
  CatalogPage page;
  for (std::optional<TransferId> before = query.before; !page.is_truncated;) {
    const auto lock = acquire_lock();
    auto entry = before ? entries_.lower_bound(*before) : entries_.end();
    if (entry == entries_.begin()) break;
    for (std::size_t count = 0; count < kScanBatchSize && entry != entries_.begin(); ++count) {
      before = (--entry)->first;
      if (!is_candidate(entry->second)) continue;
      TransferStatus status = get_status(entry->second);
      if (!query.stream.empty() && status.stream != query.stream) continue;
      page.is_truncated = page.statuses.size() == query.limit;
      if (page.is_truncated) break;
      page.statuses.push_back(std::move(status));
    }
  }
  std::ranges::reverse(page.statuses);
  return page;
}

CatalogCounts Catalog::get_counts() const {
  const auto lock = acquire_lock();
  return {state_counts_, last_cursor_ - history_.size(), durable_cursor_};
}

std::optional<TransferStatus> Catalog::wait_for_outcome(const TransferId& id, Duration timeout) const {
  {
    auto lock = acquire_lock();
    std::condition_variable condition;
    const auto waiter = waiters_.emplace(id, &condition);
    condition.wait_for(lock, timeout, [&] {
      const auto entry = entries_.find(id);
      return entry == entries_.end() || has_outcome(entry->second.state);
    });
    waiters_.erase(waiter);
  }
  return find_status(id);
}

std::vector<CatalogEvent> Catalog::wait_for_events(std::uint64_t after_cursor, std::size_t limit,
                                                   Duration timeout) const {
  auto lock = acquire_lock();
  event_condition_.wait_for(lock, timeout, [&] { return durable_cursor_ > after_cursor; });
  const std::uint64_t expired_count = last_cursor_ - history_.size();
  std::vector<CatalogEvent> events;
  for (std::uint64_t cursor = std::max(after_cursor, expired_count);
       cursor < durable_cursor_ && events.size() < limit; ++cursor) {
    events.push_back(decode_event(history_[cursor - expired_count]->second));
  }
  return events;
}

}  // namespace obt
