// Stores the receipts that gateways give this node, and reports them to gateways. Every role has one.
#pragma once

#include "archive/recovery/messages.h"
#include "archive/recovery/receipt_book.h"
#include "custody/messaging/message_router.h"

namespace obt {

class ReceiptKeeper {
 public:
  ReceiptKeeper(NodeContext& context, PeerTable& peers, MessageRouter& router);

  // Call it in the loop callback that acts on the gateway's message, so that both share a commit in orbit.
  // Returns false if the receipt is of an earlier epoch: the store may then lack what the message states.
  bool accept_receipt(const MessageOrigin& gateway, const std::optional<Receipt>& receipt);

  // The archive's epoch, once it is known and whenever it changes. It may have undone earlier publications.
  ObserverList<std::uint64_t> epoch_observers;
  ObserverList<NodeId, std::uint64_t> recovery_observers;  // That gateway has recovered in that epoch.

 private:
  void handle_update(const MessageOrigin& origin, const ReceiptUpdate& update);
  void send_report(NodeId gateway) { router_.send_message(gateway, ReceiptReport{book_.list_receipts()}); }
  void repeat_report();
  void store_book();

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  ReceiptBook book_;
  std::uint64_t generation_ = 0;
  NodeId last_issuer_ = kNoNode;
  Timer store_timer_{context_.loop, [this] { store_book(); }};
  Timer report_timer_{context_.loop, [this] { repeat_report(); }};
};

}  // namespace obt
