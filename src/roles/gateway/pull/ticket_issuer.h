// Proposes the tickets and outcomes of one orbital node's pulls, and applies those that the log has decided.
#pragma once

#include "archive/object_store/log_follower.h"
#include "archive/status/source_tracker.h"
#include "custody/order/ticket_book.h"
#include "roles/common/pull/messages.h"
#include "roles/gateway/log_notice.h"
#include "roles/gateway/pull/data_set_queue.h"
#include "roles/gateway/pull/ground_requests.h"
#include "roles/gateway/pull/pull_history_reader.h"
#include "roles/gateway/pull/pull_log_locator.h"
#include "roles/gateway/pull/pull_snapshot.h"
#include "roles/gateway/pull/shard_server.h"

namespace obt {

// A key of RecordTable::kPull. The value is the stream's last request, or without a stream the log position.
struct PullLogRecordKey {
  NodeId orbital_node = kNoNode;
  std::string stream;

  OBT_FIELDS(orbital_node, stream)
};

class TicketListener {
 public:
  virtual ~TicketListener() = default;
  // Whether this gateway may now decide which of the node's own requests comes next.
  virtual bool may_order_requests(NodeId orbital_node, const std::string& stream) const = 0;
  virtual bool is_owner(NodeId orbital_node) const = 0;
  virtual void handle_awaited_request(const CustodyEntry& entry) = 0;  // A ground request must follow it.
  virtual void handle_ticket(CustodyEntry& entry) = 0;
  // idempotency_key is only needed for a pull whose ticket was not applied.
  virtual void handle_outcome(const PullOutcome& outcome, const std::string& idempotency_key) = 0;
  virtual void handle_refusal(const TransferStatus& refusal) = 0;
  virtual void handle_presence_change(const TransferId& id, InboxSequence sequence) = 0;
  virtual void handle_log_advance(NodeId orbital_node, bool is_own_record) = 0;
  virtual void handle_log_end(NodeId orbital_node) = 0;
  virtual void announce_log_end(LogEnd log) = 0;  // To the log's other followers.
};

class TicketIssuer final : private LogClient<PullRecord> {
 public:
  TicketIssuer(NodeContext& context, Ledger& ledger, StatusPublisher& statuses, Catalog& catalog,
               const SourceTracker& sources, ShardServer& shards, TicketListener& listener,
               PullLogLocator& locator, ShardListStore& shard_lists, NodeId orbital_node);

  void restore_record(const std::string& stream, ByteView value);
  void restore_ticket(const CustodyEntry& entry, std::uint64_t number);

  void restore_data_sets() { data_sets_.restore_state(); }
  // Whether the log has everything that this gateway knows, and no job is running.
  bool is_idle() const;
  // Whether the catalog has every pull that has ended in the applied records. Until then, a request may
  // repeat a finished pull, so nothing decides by idempotency keys or refuses a request.
  bool has_history() const { return snapshot_index_ == 0; }
  void erase_state();  // From the local store.

  void submit_ground_request(GroundRequest request);
  void review_data_sets();                    // Some of their pulls may have become due.
  bool request_ticket(const TransferId& id);  // See DataSetQueue.
  const DataSetQueue& get_data_sets() const { return data_sets_; }
  // Ground requests follow the pull until add_request() or add_outcome().
  void expect_request(const TransferId& id) { expected_ids_.insert(id); }
  void add_request(const CustodyEntry& entry);  // Call it again when the node turns out to have lost it.
  void add_outcome(Manifest request, TransferState state, std::uint64_t sequence, WallTime time);
  void add_refusal(const TransferStatus& refusal);
  bool has_unlogged_refusal(const TransferId& id) const { return refusals_.contains(id); }
  void add_presence_change(const TransferId& id, InboxSequence sequence);
  void finalize_content(const TransferId& id);  // It is provisional, or its object has been put.
  // Lets the request follow previous_request, if that is its stream's last. Returns whether it is.
  bool confirm_previous_request(const CustodyEntry& entry, const std::optional<TransferId>& previous_request);
  // The node has passed last_number without this pull. If the pull is pending, the store has lost tickets.
  void renumber_stream(const TransferId& id, std::uint64_t last_number);

  // Whether the node has given the pull its turn with a ticket that the log lacks. It then needs no other.
  bool has_lost_ticket(const TransferId& id) const { return lost_tickets_.contains(id); }
  std::vector<TransferId> list_predecessors(const CustodyEntry& entry) const;  // In order.
  std::uint64_t get_last_number() const { return last_number_; }
  const TicketBook& get_book() const { return book_; }
  LogFollower<PullRecord>& get_follower() { return follower_; }
  const LogFollower<PullRecord>& get_follower() const { return follower_; }

 private:
  std::optional<PullRecord> propose_record() override;
  std::string locate_log(const std::string& key, const LogPosition& position) const override {
    return locator_.locate_log(node_config_, key, position);
  }
  void skip_records(LogSegment<PullRecord>& segment) override;
  void inspect_records(const LogSegment<PullRecord>& segment) override;
  void complete_record(PullRecord& record) const override;
  void handle_append(const LogPosition& start, const LogSegment<PullRecord>& segment) override;
  void apply_records(const LogSegment<PullRecord>& segment) override;
  void handle_log_end() override;
  void handle_store_error(const Error& error, const std::optional<PullRecord>& uncertain_record) override;

  IssuedTicket describe_ticket(const TransferId& id, std::uint64_t number = 0) const;
  std::vector<TransferId> list_deferred_predecessors(const Manifest& request) const;
  void mark_passed_tickets(const std::string& stream, std::uint64_t last_number);
  std::uint64_t get_epoch_offset() const;  // Every ticket of this epoch has a higher number.
  // The pull's ticket number before any renumbering that this process has seen, or UINT64_MAX.
  std::uint64_t get_original_number(const TransferId& id) const;
  void propose_renumbering(PullRecord& record);
  bool has_waiting_request(const std::string& stream) const;  // That must follow the stream's data sets.
  std::vector<DataSetQueue::Expansion> select_expansions() const;
  void complete_data_sets(PullRecord& record) const;  // Blocks.
  void propose_requests(PullRecord& record) const;
  void propose_refusals(PullRecord& record) const;
  void propose_outcomes(PullRecord& record) const;
  void propose_contents(PullRecord& record);
  std::optional<TransferId> find_unticketed_pull(const std::string& stream, const PullRecord& record) const;
  bool is_logged(const TransferId& id) const;
  bool is_for_former_node(const Manifest& request) const;
  void refuse_former_pull(Manifest request);
  CustodyEntry* ensure_entry(const IssuedTicket& ticket);
  void apply_content(const IssuedTicket& ticket);
  void apply_ticket(const IssuedTicket& ticket);
  void drop_overtaken_tickets(const IssuedTicket& ticket);
  void drop_unlogged_tickets(const std::string& stream);
  void drop_ticket(const TransferId& id);
  void issue_reply(const IssuedTicket& ticket);
  void apply_outcome(PullOutcome outcome, const std::string& idempotency_key);
  void apply_presence_change(const TransferId& id, InboxSequence sequence);
  void forget_proposals(const TransferId& id);
  void store_position();
  void update_snapshot();
  void handle_history_progress(const std::optional<Error>& error);

  NodeContext& context_;
  Ledger& ledger_;
  Catalog& catalog_;
  const SourceTracker& sources_;
  ShardServer& shards_;
  TicketListener& listener_;
  PullLogLocator& locator_;
  ShardListStore& shard_lists_;
  NodeId orbital_node_;
  const NodeConfig node_config_ = context_.cluster.get_node(orbital_node_);  // For worker threads.
  TicketBook book_;
  DataSetQueue data_sets_{context_.store, orbital_node_};
  std::uint64_t last_number_ = 0;
  LogFollower<PullRecord> follower_;
  std::optional<PullSnapshot> loaded_snapshot_;  // From skip_records() to apply_records(), without records.
  std::uint64_t snapshot_index_ = 0;             // The catalog lacks the outcomes before this record.
  std::optional<PullHistoryReader> history_reader_;
  bool is_updating_snapshot_ = false;
  // From a restart of the log until its end: the tickets that this gateway had, and has not yet read again.
  std::set<TransferId> unlogged_ticket_ids_;
  bool is_reading_again_ = false;  // Changes only between the follower's operations.
  // From inspect_records() to apply_records(): each stream's last pull, if the catalog lacks its outcome.
  std::map<std::string, TransferId> unfinished_last_pulls_;

  // What this gateway has yet to get into the log.
  GroundRequests ground_requests_;
  std::set<TransferId> expected_ids_;
  std::set<TransferId> version_1_ids_;  // Requests that release 0.2.0 stored. They name no previous request.
  std::map<TransferId, bool> lost_tickets_;  // See has_lost_ticket(). true: the log has the pull's content.
  std::set<TransferId>
      overtaken_ids_;                  // The log has lost their tickets, and has later ones of their streams.
  std::set<TransferId> orphaned_ids_;  // Requests without a ticket that the node has lost.
  std::map<std::string, std::uint64_t> passed_numbers_;  // By stream. Its tickets must move above the number.
  std::map<TransferId, std::uint64_t> original_numbers_;  // Of pending tickets of earlier epochs.
  std::map<TransferId, PullOutcome> outcomes_;
  std::map<TransferId, TransferStatus> refusals_;
  std::map<TransferId, InboxSequence> presence_changes_;
  std::set<TransferId> finalized_ids_;

  // The part of the current proposal that complete_record() adds.
  struct DataSetProposal {
    std::vector<DataSetQueue::Expansion> expansions;
    std::uint64_t last_number = 0;  // Of the tickets before theirs.
    std::vector<std::shared_ptr<DataSetRequest>> requests;
    DataSetList pending;
    WallTime time;
  };
  DataSetProposal data_set_proposal_;
};

}  // namespace obt
