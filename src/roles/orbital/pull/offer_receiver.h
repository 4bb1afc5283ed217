// An orbital node's exchange with its gateway about pulls: it takes offers, and reports stalled pulls.
#pragma once

#include "custody/messaging/message_router.h"
#include "roles/orbital/pull/inbox.h"

namespace obt {

class OfferReceiver {
 public:
  OfferReceiver(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
                Catalog& catalog, StatusPublisher& statuses, Inbox& inbox);
  void schedule_report();

  std::function<void(const TransferId&)> handle_awaited_request;  // The role sets it.

 private:
  void handle_offers(const MessageOrigin& origin, const PullOfferList& list);
  void handle_offer(NodeId gateway, const PullOffer& offer);
  void handle_inbox_check(const MessageOrigin& origin, const InboxCheck& check);
  void report_stalled_pulls();

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  Ledger& ledger_;
  Catalog& catalog_;
  StatusPublisher& statuses_;
  Inbox& inbox_;
  Timer report_timer_{context_.loop, [this] { report_stalled_pulls(); }};
};

}  // namespace obt
