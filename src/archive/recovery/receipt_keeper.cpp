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
      book_(read_node_record<ReceiptBook>(context.store, kReceiptsRecord)) {}

bool ReceiptKeeper::accept_receipt(const MessageOrigin& gateway, const std::optional<Receipt>& receipt) {
  if (!context_.is_gateway(gateway.node)) return false;
  if (!receipt) return true;
  if (book_.add_receipt(*receipt, gateway.boot_id)) {
    // A ground node hears of many logs, so it stores its larger book less often.
    context_.is_orbital(context_.self) ? store_book() : store_timer_.arm_after(kStoreDelay);
    last_issuer_ = gateway.node;
    report_timer_.arm_after(kReportInterval);
  }
  return receipt->position.epoch == book_.get_epoch();
}

void ReceiptKeeper::handle_update(const MessageOrigin& gateway, const ReceiptUpdate& update) {
  if (update.is_report_requested) send_report(gateway.node);
  if (book_.drop_superseded_receipts(update.verified_receipts)) store_timer_.arm_after(kStoreDelay);
  for (const Receipt& receipt : update.new_receipts) accept_receipt(gateway, receipt);
}

void ReceiptKeeper::store_book() {
  store_timer_.cancel();
  put_node_record(context_.store, kReceiptsRecord, book_);
}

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
