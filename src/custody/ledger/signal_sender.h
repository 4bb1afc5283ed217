// Tells other nodes what this node holds durably, and how much more it accepts.
#pragma once

#include "custody/ledger/ledger.h"
#include "custody/messaging/message_router.h"

namespace obt {

class SignalSender {
 public:
  SignalSender(NodeContext& context, LinkLayer& link, PeerTable& peers, MessageRouter& router,
               Ledger& ledger);

  // Signals are coalesced to a small share of the link. Does nothing unless the contact is open.
  void schedule_signal(NodeId peer, const TransferId& id);
  // Describes the transfers as they are now, and calls back once that description is durable.
  void prepare_signal(NodeId recipient, std::span<const TransferId> ids,
                      std::function<void(CustodySignal&)> callback);
  void send_status(NodeId peer, std::uint64_t processed_work_count = 0);
  void broadcast_status();  // To every peer in contact.

  // Called for each released transfer in a signal, before the signal is sent.
  ObserverList<NodeId, const TransferId&> released_holding_observers;

 private:
  struct PendingSignal {
    std::set<TransferId> ids;
    MonotonicTime earliest_time;
    bool is_committing = false;
  };

  void add_holding(NodeId recipient, const TransferId& id, CustodySignal& signal);
  std::uint64_t compute_credit_units(NodeId peer) const;
  std::map<NodeId, Duration> measure_silences(std::span<const NodeId> nodes) const;
  void schedule_flush(NodeId peer, const PendingSignal& pending);
  void flush_signals();
  void send_pending_signal(NodeId peer, PendingSignal& pending);
  void handle_query(const MessageOrigin& origin, const CustodyQuery& query);
  void send_reply(NodeId peer, const CustodyQuery& query);

  NodeContext& context_;
  LinkLayer& link_;
  PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  std::map<NodeId, PendingSignal> pending_signals_;
  std::set<std::pair<MonotonicTime, NodeId>> flush_queue_;  // By PendingSignal::earliest_time.
  std::map<NodeId, std::size_t> pending_query_counts_;
  std::uint64_t version_ = 0;
  Timer flush_timer_{context_.loop, [this] { flush_signals(); }};
};

// How long a routine control message waits to share a packet with a link report.
inline constexpr Duration kPiggybackDelay = 25ms;

}  // namespace obt
