// Finds the visible pulls that an orbital node has lost with its disk. After each boot it asks the node about
// the latest ones, and goes back through the log until the node knows all of a batch. It then does the same
// with the catalog, which keeps the outcomes that a restored store has lost.
//
// Outcomes that were logged since the last report may come from any of the node's disks, so a search asks
// about all of those. The outcome of a pull that is older than the boot starts a search of only those.
//
// A search that finds a change leaves a marker in the store. After a restart, any gateway repeats that
// search, which newer pulls would otherwise hide. A repetition without a change removes the marker.
#pragma once

#include <deque>

#include "archive/status/catalog.h"
#include "custody/messaging/message_router.h"
#include "custody/order/ticket_book.h"
#include "custody/store/node_records.h"
#include "roles/common/pull/messages.h"
#include "roles/gateway/pull/pull_log.h"
#include "roles/gateway/pull/pull_log_locator.h"

namespace obt {

class InboxLossDetector {
 public:
  InboxLossDetector(EventLoop& loop, MessageRouter& router, const Catalog& catalog, const RecordLog& log,
                    const TicketBook& book, CustodyStore& local_store, const PullLogLocator& locator,
                    const NodeConfig& orbital_node)
      : loop_(loop),
        router_(router),
        catalog_(catalog),
        log_(log),
        book_(book),
        local_store_(local_store),
        locator_(locator),
        orbital_node_(orbital_node.id),
        node_name_(orbital_node.name) {}

  void restore_state() {
    checked_index_ = read_node_record<std::uint64_t>(local_store_, record_name_);
  }  // At start-up.
  bool is_reading() const { return is_reading_; }

  // Each one gets a search: the node's process, and whether its history is known.
  using SearchKey = std::pair<BootId, bool>;

  // Call it regularly while the node is in contact. The log ends before end_index.
  void check_inbox(const SearchKey& key, std::uint64_t end_index, std::uint64_t last_ticket_number);
  void handle_visible_outcome(std::uint64_t ticket_number);  // It has been logged. 0: the ticket is unknown.
  // Returns the pulls for which the node's answer differs from the catalog.
  std::map<TransferId, InboxSequence> handle_answer(const InboxCheck& answer);

 private:
  struct SearchPosition {
    std::uint64_t log_end_index = 0;  // 0 once the search has moved on to the catalog.
    std::optional<TransferId> catalog_end_id;
    bool is_at_end = false;
  };
  struct Search {
    std::uint64_t start_index = 0;
    bool is_repetition = false;
    bool is_incremental = false;  // Unless it finds a difference, it ends at checked_index_.
    bool has_changes = false;
    bool has_marker = false;
    bool has_differences = false;  // The node lacks a pull, or has one that is listed as lost.
  };
  struct OutcomeBatch {
    SearchPosition position;  // After the batch.
    std::vector<TransferId> visible_ids;
    std::vector<std::uint64_t> sequences;  // One for each of visible_ids.
    std::set<TransferId> lost_ids;         // Those of visible_ids that are listed as lost.
    bool is_from_log = false;
    std::uint64_t last_record_index = 0;  // Of the newest outcome in visible_ids, if is_from_log.

    void add_status(const TransferStatus& status);
  };

  void send_last_requests();
  void continue_search();
  void read_earlier_outcomes();
  void finish_search();
  void set_checked_index(std::uint64_t index);
  std::string format_marker_key() const;
  // Both run on a worker thread.
  void read_log_batch(OutcomeBatch& batch) const;
  void read_catalog_batch(OutcomeBatch& batch) const;

  EventLoop& loop_;
  MessageRouter& router_;
  const Catalog& catalog_;
  const RecordLog& log_;
  const TicketBook& book_;
  CustodyStore& local_store_;
  const PullLogLocator& locator_;
  NodeId orbital_node_;
  std::string node_name_;
  SearchKey key_{};
  std::optional<std::string>
      next_stream_;  // The node has confirmed the last requests of the streams before it.
  const std::string markers_key_ = fmt::format("inbox_searches/{}", orbital_node_);
  const std::string record_name_ = fmt::format("inbox_checked_index/{}", orbital_node_);
  // Each outcome before this record was checked, or came from the process that was reporting.
  std::uint64_t checked_index_ = 0;
  std::uint64_t last_inherited_ticket_ = 0;  // An earlier process may have published the tickets up to it.
  bool has_inherited_outcome_ = false;       // Of such a ticket, and no search covers it yet.
  std::deque<Search> searches_;              // The first one runs.
  std::uint64_t log_end_index_ = 0;
  bool has_search_started_ = false;
  OutcomeBatch queried_batch_{.position = {.is_at_end = true}};
  bool is_reading_ = false;
};

}  // namespace obt
