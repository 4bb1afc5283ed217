// The life cycle of an orbital node's pulls: request, ticket, admission, publication and outcome.
#pragma once

#include "archive/publication/publisher.h"
#include "base/core/round_robin_set.h"
#include "roles/common/pull/messages.h"
#include "roles/common/pull/reply_table.h"
#include "roles/common/transfer_registry.h"
#include "roles/orbital/pull/inbox_bases.h"
#include "roles/orbital/pull/inbox_space.h"
#include "roles/orbital/pull/pull_queue.h"
#include "roles/orbital/pull/ticket_store.h"

namespace obt {

class Inbox final : private PublisherClient {
 public:
  Inbox(const PublisherEnvironment& environment, const BootId& boot_id, Ledger& ledger,
        const ReplyTable& replies, const Catalog& catalog, StatusPublisher& statuses,
        TransferSchedule& schedule, TransferRegistry& registry, InboxSpace& space, ProblemRegistry& problems);

  void submit_pull(const Submission& submission, const StatusCallback& callback);
  void add_request(Manifest request, const std::string& idempotency_key);  // It is accepted already.
  void adopt_deferred_request(CustodyEntry& entry);  // It becomes the last pull of its stream.
  std::optional<Reason> find_deadline_refusal(const Manifest& request, std::uint64_t payload_bytes);
  // Closes the manifest of a request whose status is final.
  void record_outcome(CustodyEntry& entry, TransferState state, std::uint64_t sequence);
  std::optional<std::string> find_store_error(const TransferId& id) const {
    return publisher_->find_error(id);
  }
  void abandon_pull(CustodyEntry& entry);
  void abandon_open_pull(CustodyEntry& entry, const std::string& token_name);  // Ignores a closed one.
  void abandon_predecessors(const CustodyEntry& entry, const std::string& token_name);  // Of an open pull.
  // For a command from the ground.
  void apply_abandonment(CustodyEntry& entry, const std::optional<AbandonedPrefix>& prefix,
                         const std::string& token_name);
  void accept_offer(const PullOffer& offer);  // Of a pull that is not final here. Adopts an unknown one.
  // The log has an outcome of this open pull, which a disk that the node has lost reported.
  void adopt_outcome(CustodyEntry& entry, const FinalNotice& notice);
  // Returns whether the pull is published from an equal file in the inbox, and so needs no data.
  bool copy_if_held(const CustodyEntry& entry);
  // As Publisher::supply_from_copy(). Returns false before the pull's turn.
  bool publish_copy(const CustodyEntry& entry, const TransferId& copy_id, const Content& content);
  bool is_copied(const TransferId& id) const { return copied_ids_.contains(id); }  // False after a mismatch.

  std::optional<Reason> find_failure(const CustodyEntry& entry) const;
  Reason explain_complete_pull(const CustodyEntry& entry) const;
  // The pulls that only the archive can continue. If there are too many, they take turns.
  StalledPullList select_stalled_pulls();
  // `id` is the stream's last request in the log. If this disk lacks it, the stream's next pull names it.
  void record_last_request(const std::string& stream, const TransferId& id);
  // Returns whether the pull is its stream's first without a ticket, and provably newer than last_request,
  // the stream's last request in the log. Refuses a first one without that proof.
  bool confirm_position(CustodyEntry& entry, const std::optional<TransferId>& last_request);
  bool awaits_base(const CustodyEntry& entry) const { return bases_.awaits_supply(*entry.manifest); }
  InboxBases& get_bases() { return bases_; }
  PullQueue& get_queue() { return queue_; }
  const PullQueue& get_queue() const { return queue_; }

  // The role sets it. If the id is a deferred request, the ground does not know all of its predecessors.
  std::function<void(const Abandonment&)> abandon_deferred_predecessors;
  // PullReserver sets it. It returns why a newly admitted pull gets no storage.
  std::function<std::optional<Reason>(const CustodyEntry&)> reserve_admitted_pull;
  std::function<void(CustodyEntry&)>
      handle_visible_pull;  // The role sets it. The pull still has its payload.

 private:
  void handle_outcome(const PublicationOutcome& outcome) override;
  bool has_outcome(const TransferId& id) const override { return catalog_.has_final_status(id); }
  void handle_corrupt_ranges(const TransferId& id, const IntervalSet& ranges) override;
  std::shared_ptr<const PayloadCipher> create_cipher(const Manifest& manifest) const override;
  void handle_failure(const TransferId& id, const std::string& reason) override;
  void handle_local_copy_mismatch(const TransferId& id) override;
  void handle_missing_base(const TransferId& id) override;
  void handle_store_error(NodeId, const std::optional<TransferId>& id,
                          const std::optional<Error>& error) override {
    report_store_error(problems_, id ? to_string(*id) : "the inbox", error);
    id ? statuses_.schedule_update(*id) : statuses_.schedule_updates();
  }

  // `earlier` is before `entry` in the queue, whose order is provisional for pulls that await their turn.
  bool is_proven_predecessor(const CustodyEntry& earlier, const CustodyEntry& entry) const;
  void abandon_prefix(const std::string& stream, const AbandonedPrefix& prefix,
                      const std::string& token_name);
  CustodyEntry* find_open_pull(const TransferId& id, const std::string& stream);
  void restore_pulls();
  void handle_manifest_change(CustodyEntry& entry);
  void handle_booking(const TransferId& id);
  void append_request(Manifest& request);  // To its stream.
  void accept_reply(CustodyEntry& entry, const Manifest& reply);
  bool may_admit(const CustodyEntry& entry, bool has_turn) const;
  void advance_stream(const std::string& stream);
  void order_pull(CustodyEntry& entry, std::uint64_t ticket_number);
  void revise_request(CustodyEntry& entry, const std::optional<Ticket>& ticket);
  void handle_lost_payload(CustodyEntry& entry, const PullOffer& offer);
  void accept_secret(CustodyEntry& entry, const PullOffer& offer);
  void replace_content(CustodyEntry& entry, const Content& content);
  void refuse_pull(CustodyEntry& entry, const Reason& reason);
  void close_pull(CustodyEntry& entry, TransferState state, std::uint64_t sequence);
  void update_pull(CustodyEntry& entry);
  std::optional<std::uint64_t> find_ticket_number(const CustodyEntry& entry) const;

  struct VerificationFailure {
    IntervalSet ranges;  // Of the last failure.
    std::uint32_t refetch_nonce = 0;
  };

  EventLoop& loop_;
  BootId boot_id_;
  std::uint64_t storage_bytes_;  // As configured. The free space of the disk may grow, and refuses nothing.
  Ledger& ledger_;
  const ReplyTable& replies_;
  const Catalog& catalog_;
  StatusPublisher& statuses_;
  TransferSchedule& schedule_;
  TransferRegistry& registry_;
  InboxSpace& space_;
  ProblemRegistry& problems_;
  TicketStore tickets_;
  InboxBases bases_;
  PullQueue queue_{[this](const CustodyEntry& entry) { return schedule_.get_rank(entry); }};
  std::unique_ptr<Publisher> publisher_;  // It knows the pulls that do not await a ticket.
  std::set<TransferId> copied_ids_;
  std::map<TransferId, Reason> failures_;
  EntryTable<VerificationFailure> verification_failures_{ledger_};
  RoundRobinSet<std::string> waiting_streams_;  // Those with a pull that awaits a ticket.
  RoundRobinSet<TransferId>
      unavailable_ids_;  // They lack a content or a secret, or the archive cannot read them.
};

}  // namespace obt
