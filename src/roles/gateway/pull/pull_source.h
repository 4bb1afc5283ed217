// A gateway's side of pulls: gives requests their tickets, serves them, and records their outcomes.
//
// It follows the pull log of a node that it owns or is the standby of. It loads any other node's log when
// that node's requests arrive, and unloads it once the log has them all. Safety depends only on the log.
#pragma once

#include "custody/ledger/claim_tracker.h"
#include "roles/common/command_log.h"
#include "roles/common/pull/pull_index.h"
#include "roles/gateway/pull/booking_estimator.h"
#include "roles/gateway/pull/inbox_loss_detector.h"
#include "roles/gateway/pull/offer_sender.h"
#include "roles/gateway/pull/payload_replacer.h"
#include "roles/gateway/pull/ticket_issuer.h"

namespace obt {

class PullSource final : private TicketListener {
 public:
  // Returns what the node's new requests wait for, while ground nodes may hold requests of a lost disk.
  using HistoryGate = std::function<std::optional<Reason>(NodeId orbital_node, const BootId& boot_id)>;
  using LogEndHandler = std::function<void(NodeId orbital_node)>;  // may_serve_pulls() has become true.

  PullSource(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
             ClaimAuditor& auditor, StatusPublisher& statuses, Catalog& catalog, const SourceTracker& sources,
             ShardServer& shards, const CommandLog& commands, HistoryGate history_gate,
             LogEndHandler handle_log_end);

  void submit_ground_request(GroundRequest request);  // Throws Error.
  // Lists a refusal at once, and logs it. `refusal` may come from another node.
  void record_refusal(TransferStatus refusal);
  DataSetList list_data_sets() const;  // Those with pulls that have no ticket yet.
  ShardListStore& get_shard_lists() const { return shard_lists_; }
  std::uint64_t count_waiting_pulls(NodeId orbital_node, std::span<const std::string> stream_prefixes) const;
  void request_ticket(NodeId orbital_node, const TransferId& id);  // For such a pull.
  void abandon_predecessors(const CustodyEntry& entry);
  std::optional<AbandonedPrefix> find_abandoned_prefix(const TransferId& id) const {
    return abandoned_prefixes_.get(id);
  }
  std::optional<std::uint64_t> find_last_ticket_number(NodeId orbital_node) const;
  void handle_decommission_change() { decommission_scan_.start(); }
  void handle_ownership_change();
  void handle_command_log_end();
  void handle_report(NodeId orbital_node, const BootId& boot_id);
  void handle_final_notice(NodeId sender, const CustodyEntry& entry, const FinalNotice& notice);
  void handle_gateway_contact(NodeId gateway);      // The contact has opened.
  void correct_outcome(const FinalNotice& notice);  // From the node of a pull that has ended in the log.
  void read_logs();                                 // Those that are loaded.
  void read_log(NodeId orbital_node);               // It loads the log.
  void load_designated_logs();
  // These two ignore a log that this gateway need not follow.
  void read_up_to(NodeId orbital_node, const Receipt& end);
  void apply_record(const LogEnd& log);
  void finalize_content(const CustodyEntry& entry);
  void handle_availability_change(const CustodyEntry& entry);
  void remove_entry(const CustodyEntry& entry) { offers_.remove_offer(entry); }
  void handle_inbox_check(const MessageOrigin& origin, const InboxCheck& answer);
  void handle_stalled_pulls(const MessageOrigin& origin, const StalledPullList& list);
  void handle_demand(const Demand& demand);
  void update_pull(CustodyEntry& entry);      // Its request has changed, or whether its node knows it.
  void resume_requests(NodeId orbital_node);  // The history gate has opened, or the node has a new owner.

  void describe_pull(const CustodyEntry& entry, TransferStatus& status) const;  // In pull_source_status.cpp.
  bool is_loaded(NodeId orbital_node) const { return nodes_.contains(orbital_node); }
  std::vector<NodeId> list_loaded_nodes() const;
  bool has_read_logs() const;  // Those that it loaded at start-up.
  bool has_read_log(NodeId orbital_node) const;
  bool has_history(NodeId orbital_node) const;  // Also the records that its snapshot replaces.
  std::string get_log_key(NodeId orbital_node) const;
  std::uint64_t get_log_end(NodeId orbital_node) const;  // The index of the next record to apply.
  std::size_t count_tickets(NodeId orbital_node) const;
  std::optional<Ticket> find_ticket(const CustodyEntry& entry) const;
  // Of the next record to apply, by the key of each log that has been read.
  std::map<std::string, LogPosition> get_log_positions(bool is_owned_only = false) const;
  // False while unread records may hold outcomes or abandonments of the known tickets.
  bool may_serve_pulls(NodeId orbital_node) const;

 private:
  struct NodePulls {
    NodePulls(PullSource& source, NodeId orbital_node);

    TicketIssuer issuer;
    InboxLossDetector loss_detector;
    MonotonicTime use_time;  // When this gateway was last its owner, or was treated as that.
    bool is_initial = false;
    std::optional<BootId> reported_boot_id;
    // By stream: the process for which an operator has ended the history wait. nullopt until the first
    // report.
    std::map<std::string, std::optional<BootId>> waived_boot_ids;
    bool awaits_report = false;        // A request comes from another process, which may have lost a disk.
    std::set<TransferId> awaited_ids;  // See PullOfferList.
  };

  bool may_order_requests(NodeId orbital_node, const std::string& stream) const override;
  bool is_owner(NodeId orbital_node) const override {
    return peers_.select_gateway(orbital_node) == context_.self;
  }
  void handle_awaited_request(const CustodyEntry& entry) override;
  void send_awaited_ids(NodeId orbital_node);
  void handle_ticket(CustodyEntry& entry) override;
  void handle_outcome(const PullOutcome& outcome, const std::string& idempotency_key) override;
  void handle_refusal(const TransferStatus& refusal) override;
  void handle_presence_change(const TransferId& id, InboxSequence sequence) override;
  void handle_log_advance(NodeId orbital_node, bool is_own_record) override;
  void handle_log_end(NodeId orbital_node) override;
  void announce_log_end(LogEnd log) override;

  NodePulls& get_node(NodeId orbital_node);  // It loads the log.
  NodePulls& use_node(NodeId orbital_node);  // It also postpones the unloading.
  bool is_followed(NodeId orbital_node) const;
  bool can_unload(NodeId orbital_node, const NodePulls& node) const;
  void unload_node(NodeId orbital_node);
  void restore_state();
  void end_report_waits();
  void review_nodes();
  void share_requests();
  void submit_request(const CustodyEntry& entry);
  void apply_decommission(const CustodyEntry& entry);
  void amend_final_status(TransferStatus status);  // It derives the reason and the path.
  void notify_stations(const CustodyEntry& entry);
  void update_offer(const CustodyEntry& entry);
  void confirm_offers(NodeId orbital_node, const PullOfferList& list);
  bool names_unknown_push(const CustodyEntry& entry) const;
  bool can_remove_obstacle(const CustodyEntry& entry, const StalledPull& pull) const;
  std::optional<PullOffer> describe_offer(const CustodyEntry& entry) const;
  std::optional<Reason> find_history_wait(NodeId orbital_node, const std::string& stream) const;

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  ClaimAuditor& auditor_;
  StatusPublisher& statuses_;
  Catalog& catalog_;
  const SourceTracker& sources_;
  ShardServer& shards_;
  const CommandLog& commands_;
  HistoryGate history_gate_;
  LogEndHandler handle_log_end_;
  OfferSender offers_{context_,
                      peers_,
                      router_,
                      ledger_,
                      std::bind_front(&PullSource::describe_offer, this),
                      std::bind_front(&PullSource::may_serve_pulls, this),
                      std::bind_front(&PullSource::confirm_offers, this)};
  PayloadReplacer replacer_{context_, ledger_, sources_, shards_, [this](CustodyEntry& entry) {
                              statuses_.schedule_update(entry.id);
                              offers_.send_update(entry);
                            }};
  BookingEstimator bookings_{context_, ledger_, statuses_, sources_};
  PullIndex<Sha256Digest> payloads_{ledger_, find_payload_digest};
  PullLogLocator locator_{shards_.get_object_store(), context_.cluster};
  mutable ShardListStore shard_lists_{shards_.get_object_store()};
  EntryTable<std::optional<AbandonedPrefix>> abandoned_prefixes_{ledger_};
  std::map<NodeId, NodePulls> nodes_;
  std::set<NodeId> unestimated_nodes_;  // They have new ground requests.
  LedgerScan decommission_scan_{context_.loop, ledger_,
                                std::bind_front(&PullSource::apply_decommission, this)};
  std::set<TransferId> unshared_ids_;  // Requests from orbit that may be in no record yet.
  Timer sharing_timer_{context_.loop, [this] { share_requests(); }};
  Timer review_timer_{context_.loop, [this] { review_nodes(); }};
  Timer report_wait_timer_{context_.loop, [this] { end_report_waits(); }};
};

}  // namespace obt
