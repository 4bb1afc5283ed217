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
  // Puts the accepted receipts into the next commit. A ground node otherwise stores them after a delay.
  void flush_receipts() {
    if (store_timer_.is_armed()) store_book();
  }
  void handle_update(const MessageOrigin& gateway, const ReceiptUpdate& update);
  // The report precedes the data of the contact, so the gateway verifies it before it publishes that data.
  void handle_contact_change(NodeId peer, ContactState state) {
    if (state == ContactState::kOpen && context_.is_gateway(peer)) send_report(peer);
  }
  void handle_station_status() {  // Orbital nodes only.
    if (!report_timer_.is_armed()) repeat_report();
  }

 private:
  void send_report(NodeId gateway) { router_.send_message(gateway, ReceiptReport{book_.list_receipts()}); }
  void repeat_report();
  void store_book();

  NodeContext& context_;
  PeerTable& peers_;
  MessageRouter& router_;
  ReceiptBook book_;
  NodeId last_issuer_ = kNoNode;
  Timer store_timer_{context_.loop, [this] { store_book(); }};
  Timer report_timer_{context_.loop, [this] { repeat_report(); }};
};

}  // namespace obt
