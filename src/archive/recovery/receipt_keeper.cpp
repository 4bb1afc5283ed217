#include "archive/recovery/receipt_keeper.h"

#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kReceiptsRecord = "receipts";
constexpr Duration kReportInterval = 2s;
constexpr Duration kStoreDelay = 20ms;

}  // namespace

ReceiptKeeper::ReceiptKeeper(NodeContext& context, PeerTable& peers, MessageRouter& router)
    : context_(context),
      peers_(peers),
      router_(router),
      book_(read_node_record<ReceiptBook>(context.store, kReceiptsRecord)) {
  router_.add_handler<ReceiptUpdate>(std::bind_front(&ReceiptKeeper::handle_update, this));
  // The report precedes the data of the contact, so the gateway verifies it before it publishes that data.
  peers_.contact_observers.add_observer([this](NodeId peer, ContactState state) {
    if (state == ContactState::kOpen && context_.is_gateway(peer)) send_report(peer);
  });
  peers_.status_observers.add_observer([this](NodeId, const PeerStatus&) {
    if (context_.is_orbital(context_.self) && !report_timer_.is_armed()) repeat_report();
  });
}

bool ReceiptKeeper::accept_receipt(const MessageOrigin& gateway, const std::optional<Receipt>& receipt) {
  if (!context_.is_gateway(gateway.node)) return false;
  if (!receipt) return true;
  if (book_.add_receipt(*receipt, gateway.boot_id)) {
    // A ground node hears of every log, so it stores its larger book less often.
    context_.is_orbital(context_.self) ? store_book() : store_timer_.arm_after(kStoreDelay);
    last_issuer_ = gateway.node;
    report_timer_.arm_after(kReportInterval);
  }
  return receipt->position.epoch == book_.get_epoch();
}

void ReceiptKeeper::handle_update(const MessageOrigin& origin, const ReceiptUpdate& update) {
  if (!context_.is_gateway(origin.node)) return;
  if (update.is_report_requested) send_report(origin.node);
  if (update.generation != 0 && std::exchange(generation_, update.generation) != update.generation)
    epoch_observers.notify_observers(update.generation - 1);
  if (update.generation != 0 && !update.is_recovering)
    recovery_observers.notify_observers(origin.node, update.generation - 1);
  if (book_.drop_superseded_receipts(update.verified_receipts)) store_timer_.arm_after(kStoreDelay);
  for (const Receipt& receipt : update.new_receipts) accept_receipt(origin, receipt);
}

void ReceiptKeeper::store_book() { put_node_record(context_.store, kReceiptsRecord, book_); }

// An orbital node repeats its report throughout a contact, because it cannot see a gateway restart.
void ReceiptKeeper::repeat_report() {
  const bool is_orbital = context_.is_orbital(context_.self);
  const NodeId gateway = is_orbital ? peers_.select_gateway(context_.self) : last_issuer_;
  if (is_orbital ? gateway == kNoNode
                 : !peers_.is_open(gateway) || !has_superseded_receipt(book_.list_receipts()))
    return;
  send_report(gateway);
  report_timer_.arm_after(kReportInterval);
}

}  // namespace obt
