#include "archive/recovery/receipt_issuer.h"

#include "archive/recovery/receipt_book.h"

namespace obt {
namespace {

// A faulty node must not use up the epoch numbers, which tickets have 20 bits for.
constexpr std::uint64_t kMaximumLostEpochCount = 256;

}  // namespace

ReceiptIssuer::ReceiptIssuer(NodeContext& context, PeerTable& peers, MessageRouter& router,
                             ArchiveMonitor& monitor)
    : context_(context),
      peers_(peers),
      router_(router),
      monitor_(monitor),
      registry_(monitor.get_registry()) {
  router_.add_handler<ReceiptReport>(std::bind_front(&ReceiptIssuer::handle_report, this));
  peers_.contact_observers.add_observer([this](NodeId peer, ContactState state) {
    informed_peers_.erase(peer);
    reported_peers_.erase(peer);
    // Only the stations may now know of that gateway's last records.
    if (context_.is_gateway(peer) && state != ContactState::kOpen) reported_peers_.clear();
  });
  monitor_.epoch_observers.add_observer([this] { informed_peers_.clear(); });
  monitor_.probe_observers.add_observer([this] { send_updates(); });
}

void ReceiptIssuer::handle_report(const MessageOrigin& origin, const ReceiptReport& report) {
  const std::uint64_t epoch = monitor_.get_epoch();
  if (report.receipts.size() > kMaximumReceiptCount ||
      std::ranges::any_of(report.receipts, [&](const Receipt& receipt) {
        return !is_log_key(receipt.log) || receipt.position.epoch > epoch + kMaximumLostEpochCount;
      }))
    throw Error(ErrorCode::kMalformedData, "node {} reports invalid receipts", origin.node);
  reported_peers_.insert(origin.node);
  if (has_superseded_receipt(report.receipts)) unanswered_reports_[origin.node] = report.receipts;
  if (monitor_.get_failed_receipts().size() == kMaximumReceiptCount) return;
  for (const Receipt& receipt : report.receipts) {
    // This process verifies its own receipts before each append.
    if (receipt.position.epoch >= epoch &&
        (context_.is_gateway(origin.node) || receipt != registry_.find_receipt(receipt.log)))
      registry_.request_verification(receipt);
  }
}

void ReceiptIssuer::send_updates() {
  // The other gateways verify the evidence themselves, and stop too.
  if (const std::vector<Receipt>& evidence = monitor_.get_failed_receipts(); !evidence.empty()) {
    for (const NodeId gateway : peers_.get_open_gateways())
      router_.send_message(gateway, ReceiptReport{evidence});
  }
  if (monitor_.get_obstacle()) return;
  const std::uint64_t generation = monitor_.get_epoch() + 1;
  const bool is_recovering = !monitor_.has_recovered(context_.self);
  if (std::exchange(was_recovering_, is_recovering) != is_recovering) informed_peers_.clear();
  const std::vector<Receipt> unverified = registry_.list_unverified_receipts();
  std::erase_if(unanswered_reports_, [&](const auto& report) {
    // A receipt of an earlier epoch is not compared, and counts again if a restore undoes this epoch.
    if (report.second.front().position.epoch != monitor_.get_epoch()) return true;
    if (std::ranges::find_first_of(report.second, unverified) != report.second.end()) return false;
    router_.send_message(report.first, ReceiptUpdate{.generation = generation,
                                                     .verified_receipts = report.second,
                                                     .is_recovering = is_recovering});
    return true;
  });
  std::vector<Receipt> receipts = registry_.take_raised_receipts();
  receipts.resize(std::min(receipts.size(), kMaximumReceiptCount));
  for (const NodeId peer : peers_.get_open_peers()) {
    const bool is_report_requested = !reported_peers_.contains(peer);
    if (informed_peers_.insert(peer).second || is_report_requested || !receipts.empty())
      router_.send_message(peer, ReceiptUpdate{is_report_requested, generation, receipts, {}, is_recovering});
  }
}

}  // namespace obt
