// The statuses of all transfers that a node knows, and the feed of their final states.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <set>
#include <unordered_map>

#include "config/cluster_config.h"
#include "status/transfer_status.h"
#include "store/custody_store.h"

namespace obt {

// An empty or absent member matches every transfer.
struct CatalogQuery {
  NodeId orbital_node = kNoNode;
  std::optional<Direction> direction;
  std::string stream;
  std::uint64_t sequence = 0;
  std::set<TransferState> states;
  std::optional<TransferId> before;  // Only lower ids.
  std::size_t limit = SIZE_MAX;
};

struct CatalogPage {
  std::vector<TransferStatus> statuses;  // The matches with the highest ids, in ascending order.
  bool is_truncated = false;             // Matches with lower ids exist.
};

struct CatalogEvent {
  std::uint64_t cursor = 0;  // Consecutive, from 1.
  TransferStatus status;

  OBT_FIELDS(cursor, status)
};

struct CatalogCounts {
  std::map<TransferState, std::uint64_t> by_state;
  std::uint64_t expired_count = 0;  // Final statuses that have left the history.
  std::uint64_t last_cursor = 0;    // Of the newest durable event.
};

// The loop's thread writes; any thread reads. Final statuses and their events are stored durably, up to a
// bounded history. Other statuses are in memory only, and their owners set them again after a restart.
class Catalog {
 public:
  using Visitor = std::function<void(const TransferStatus&)>;
  static constexpr std::size_t kDefaultHistoryLimit = 200'000;

  Catalog(CustodyStore& store, const ClusterConfig& cluster,
          std::size_t history_limit = kDefaultHistoryLimit);

  // Ignored if the transfer is already final. A final status appends one event.
  void set_status(TransferStatus status);
  void erase_status(const TransferId& id);  // Ignored if the transfer is final.

  std::optional<TransferStatus> find_status(const TransferId& id) const;
  // A refused transfer releases its key, so that the submission can be tried again.
  std::optional<TransferStatus> find_by_idempotency_key(const std::string& key) const;
  bool has_final_status(const TransferId& id) const;
  // Visits copies of all statuses, so `visitor` may call the catalog.
  void visit_statuses(const Visitor& visitor) const;
  // Visits the statuses that are not final in ascending order of id. `visitor` must not call the catalog.
  void visit_pending_statuses(const Visitor& visitor) const;
  CatalogPage list_statuses(const CatalogQuery& query) const;
  CatalogCounts get_counts() const;

  // These block for up to `timeout` of real time, so the loop's thread must pass 0.
  // Returns once the transfer is final or failed; at once, with nullopt, if it is unknown.
  std::optional<TransferStatus> wait_for_outcome(const TransferId& id, Duration timeout) const;
  // Returns durable events only, so a cursor names the same event after a crash.
  std::vector<CatalogEvent> wait_for_events(std::uint64_t after_cursor, std::size_t limit,
                                            Duration timeout) const;

 private:
  // The members that queries filter on, and the status in one of two forms.
  struct Entry {
    NodeId orbital_node = kNoNode;
    Direction direction = Direction::kPush;
    TransferState state = TransferState::kQueued;
    std::size_t stream_hash = 0;
    std::uint64_t sequence = 0;
    std::unique_ptr<TransferStatus> pending_status;
    Bytes encoded_event;
  };
  using EntryMap = std::map<TransferId, Entry>;

  CatalogEvent decode_event(const Entry& entry) const;
  TransferStatus get_status(const Entry& entry) const;
  std::unique_lock<std::mutex> acquire_lock() const;
  EntryMap::iterator index_status(const TransferStatus& status);
  void erase_entry(EntryMap::iterator entry);
  void release_idempotency_key(const TransferStatus& status);
  void append_event(EntryMap::iterator entry, TransferStatus status);
  void commit_events();

  CustodyStore& store_;
  std::map<std::pair<NodeId, Direction>, std::string> path_prefixes_;  // Constant after construction.
  std::size_t history_limit_;
  bool is_committing_ = false;

  mutable std::mutex admission_mutex_;  // Makes mutex_ fair, so that a long scan cannot starve the loop.
  mutable std::mutex mutex_;
  mutable std::condition_variable event_condition_;
  mutable std::multimap<TransferId, std::condition_variable*> waiters_;
  EntryMap entries_;
  std::deque<EntryMap::iterator> history_;  // In cursor order; the last has last_cursor_.
  std::unordered_map<std::string, TransferId> ids_by_idempotency_key_;
  std::map<TransferState, std::uint64_t> state_counts_;
  std::uint64_t last_cursor_ = 0;
  std::uint64_t durable_cursor_ = 0;
};

constexpr bool has_outcome(TransferState state) { return is_final(state) || state == TransferState::kFailed; }

}  // namespace obt
