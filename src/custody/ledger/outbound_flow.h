// Feeds the link to one peer within the peer's credit, and follows each bundle to its outcome.
#pragma once

#include "custody/ledger/send_queue.h"
#include "custody/messaging/message_router.h"

namespace obt {

class OutboundFlow {
 public:
  // Credit limits bytes, but each fragment and manifest also costs time on the peer's loop, which all its
  // contacts share. So the flow pauses while this many await that loop.
  static constexpr std::uint64_t kWorkWindow = 4096;

  using SentObservers = ObserverList<const CustodyEntry&, Range>;

  OutboundFlow(NodeContext& context, LinkLayer& link, MessageRouter& router, Ledger& ledger,
               const SentObservers& sent_observers, NodeId peer);

  void offer_entry(const CustodyEntry& entry);  // Offers last until the contact closes.
  void update_ranks() { queue_.update_ranks(); }
  void discard_read_ahead() { queue_.discard_chunks(); }
  std::uint64_t get_read_ahead_bytes() const { return queue_.get_read_ahead_bytes(); }
  void send_document(Document document);  // Goes before any transfer, and replaces one that still waits.
  std::uint64_t get_outstanding_bytes() const { return outstanding_bytes_; }  // They await a link report.
  void handle_status(const PeerStatus& status);
  void set_credit(std::uint64_t credit_units);
  std::weak_ordering compare_next_rank() { return queue_.compare_next_rank(); }
  bool is_sending() const { return queue_.has_payload_candidates(); }
  bool is_peer_full() const { return is_peer_full_; }
  // Whether `other`, if it is idle, should also send the ranges that are in flight here.
  bool is_outpaced_by(const OutboundFlow& other) const;
  std::uint64_t get_delivered_bytes() const { return delivered_bytes_; }  // Payload, by the link's reports.

  void handle_contact_state(ContactState state);
  std::optional<OutboundBundle> take_bundle();
  void handle_partial_delivery(std::uint64_t token, const IntervalSet& bundle_ranges);
  void handle_outcome(std::uint64_t token, BundleOutcome outcome);
  void handle_blind_loss(std::uint64_t end_token);
  void handle_rejection(const Rejection& rejection);
  void forget_entry(const TransferId& id);

 private:
  struct SentFragment {
    TransferId id;
    std::uint32_t payload_generation = 0;
    Range range;
    bool is_blind = false;
    std::size_t head_bytes = 0;  // Of its bundle.
    IntervalSet delivered;       // The segments that the peer has, although the bundle is incomplete.
  };

  CustodyEntry* find_entry(const SentFragment& sent) const;  // Null if its payload was released or reset.
  void count_work(std::uint64_t count);
  BundleAddress allocate_address();
  OutboundBundle send_fragment(const Fragment& fragment);
  void remember_blind_fragment(std::uint64_t token, SentFragment sent);
  void requeue_ranges(const TransferId& id, const IntervalSet& ranges);
  void resume_sending();
  void request_credit();
  double estimate_delivery_rate() const;  // In bytes per second.
  bool is_lagging() const;
  void offer_lagging_entries();

  NodeContext& context_;
  LinkLayer& link_;
  MessageRouter& router_;
  Ledger& ledger_;
  const SentObservers& sent_observers_;
  NodeId peer_;
  bool is_ltp_link_;
  ContactState state_ = ContactState::kClosed;
  SendQueue queue_;
  std::optional<Document> document_;
  std::uint64_t last_token_ = 0;
  std::uint64_t credit_bytes_ =
      UINT64_MAX;  // Unlimited until the peer says otherwise: there is no handshake.
  bool is_peer_full_ = false;
  std::uint64_t work_count_ = 0;
  std::optional<std::uint64_t> processed_work_count_;  // Unknown, like the credit, before the first status.
  std::uint64_t outstanding_bytes_ = 0;
  std::uint64_t delivered_bytes_ = 0;
  std::map<std::uint64_t, SentFragment> outstanding_fragments_;  // By token, as are the next two.
  std::map<std::uint64_t, std::vector<TransferId>> outstanding_manifests_;
  std::map<std::uint64_t, SentFragment> blind_fragments_;
  std::set<TransferId> sent_ids_;  // In the current contact state.
  Timer resume_timer_{context_.loop, [this] { resume_sending(); }};
  Timer lag_timer_{context_.loop, [this] { offer_lagging_entries(); }};
  Timer credit_timer_{context_.loop, [this] { request_credit(); }};
};

}  // namespace obt
