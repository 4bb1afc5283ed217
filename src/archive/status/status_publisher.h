// Keeps the catalog's statuses in step with the ledger.
#pragma once

#include "archive/publication/publisher.h"
#include "archive/status/catalog.h"
#include "archive/status/fleet_records.h"
#include "archive/status/status_text.h"
#include "archive/status/submission.h"
#include "custody/ledger/ledger_scan.h"
#include "custody/ledger/signal_sender.h"
#include "custody/ledger/storage_budget.h"

namespace obt {

class StatusPublisher {
 public:
  // Adds the role's knowledge to a status that has the manifest's fields and the custodians.
  using Describer = std::function<void(const CustodyEntry&, TransferStatus&)>;

  StatusPublisher(NodeContext& context, MessageRouter& router, Ledger& ledger, SignalSender& signals,
                  Catalog& catalog, Describer describer);

  void schedule_update(const TransferId& id);
  // These yield to schedule_update(), so that a long queue does not delay the statuses of active transfers.
  void schedule_background_update(const TransferId& id);
  void schedule_updates() { scan_.start(); }
  void schedule_updates(NodeId orbital_node) { scan_.start(orbital_node); }
  void erase_status(const TransferId& id);  // The entry is being released without an outcome.
  TransferStatus describe_entry(const CustodyEntry& entry) const;
  // Whether an earlier transfer of its stream has failed, or cannot be published for an unknown time.
  bool is_behind_blocked_transfer(const TransferStatus& status) const;
  // The same, but it does not wait for the next update of a transfer that is no longer blocked.
  bool confirm_blockage(const TransferStatus& status);
  // `status` has its final state. Sets the fields that follow from it.
  void publish_final_status(TransferStatus status, WallTime final_time);
  // Returns the id of the refusal. A push that repeats its stream's latest refusal only updates that one.
  TransferId publish_refusal(TransferStatus status);
  void adopt_final_status(const TransferId& id);  // Catalog::load_statuses() has replaced a pending one.
  void publish_outcome(const PublicationOutcome& outcome);
  void finalize_status(TransferStatus status, TransferState state, std::uint64_t sequence, WallTime time);
  // Calls back with the transfer's status once all changes so far are durable.
  void reply_when_durable(const TransferId& id, StatusCallback callback);
  // If the idempotency key is known, replies with its transfer and returns true.
  bool reply_if_repeated(const Submission& submission, const StatusCallback& callback);
  // Like reply_when_durable(), but first waits a few seconds at most for the transfer to become final.
  void reply_when_final(const TransferId& id, StatusCallback callback);
  void send_final_notice(NodeId recipient, const TransferId& id);
  // The name of the token that requested the abandonment, or "".
  std::string find_abandoning_token(const CustodyEntry& entry);

  ObserverList<const TransferStatus&> update_observers;  // Pending transfers only.
  ObserverList<const TransferStatus&> final_observers;
  // They may set the abandoned_by that a status lacks.
  ObserverList<TransferStatus&> attribution_observers;
  // Gateways set it. It returns the receipt for a final notice, or nullopt to withhold the notice.
  std::function<std::optional<Receipt>(const TransferStatus&)> issue_receipt;

 private:
  using StreamKey = std::tuple<NodeId, Direction, std::string>;

  void track_blockage(const TransferStatus& status);
  void publish_status(const TransferId& id);
  void publish_updates();
  void handle_deadlines();
  void answer_waiting_callers(const TransferId& id);

  NodeContext& context_;
  MessageRouter& router_;
  Ledger& ledger_;
  Catalog& catalog_;
  Describer describer_;
  std::set<TransferId> stale_ids_;
  std::set<TransferId> background_ids_;
  std::set<std::pair<StreamKey, TransferId>> blocked_transfers_;
  std::map<std::string, TransferId> refused_push_ids_;  // The latest of each stream.
  std::multimap<TransferId, StatusCallback> waiting_callers_;
  std::set<std::pair<WallTime, TransferId>> deadlines_;
  LedgerScan scan_{context_.loop, ledger_,
                   [this](const CustodyEntry& entry) { schedule_background_update(entry.id); }};
  Timer update_timer_{context_.loop, [this] { publish_updates(); }};
  Timer deadline_timer_{context_.loop, [this] { handle_deadlines(); }};
};

}  // namespace obt
