#include "archive/recovery/receipt_issuer.h"

#include "archive/recovery/receipt_book.h"
#include "custody/messaging/gateway_assignment.h"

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
}

void ReceiptIssuer::handle_contact_change(NodeId peer, ContactState state) {
  informed_peers_.erase(peer);
  reported_peers_.erase(peer);
  // Only the stations may now know of that gateway's last records.
  if (context_.is_gateway(peer) && state != ContactState::kOpen) reported_peers_.clear();
  // This gateway and its store may be lost before the next probe.
  if (state == ContactState::kOpen && !context_.is_orbital(peer) && monitor_.find_attachment_id() > 0U)
    send_updates();
}

void ReceiptIssuer::handle_report(const MessageOrigin& origin, const ReceiptReport& report) {
  const std::uint64_t epoch = monitor_.get_epoch();
  if (report.receipts.size() > kMaximumReceiptCount ||
      std::ranges::any_of(report.receipts, [&](const Receipt& receipt) {
        return !is_log_key(receipt.log) || receipt.position.epoch > epoch + kMaximumLostEpochCount;
      }))
    throw Error(ErrorCode::kMalformedData, "node {} reports invalid receipts", origin.node);
  reported_peers_.insert(origin.node);
  if (!confirming_peers_.contains(origin.node)) uncompared_reports_.try_emplace(origin.node);
  if (has_superseded_receipt(report.receipts)) unanswered_reports_[origin.node] = report.receipts;
  if (monitor_.get_failed_receipts().size() == kMaximumReceiptCount) return;
  for (const Receipt& receipt : report.receipts) {
    // This process verifies its own receipts before each append.
    if (receipt.position.epoch >= epoch &&
        (context_.is_gateway(origin.node) || receipt != registry_.find_receipt(receipt.log)))
      registry_.request_verification(receipt);
  }
}

// The witnesses are selected among the nodes in contact, so a silent one costs no copy of a receipt.
std::map<NodeId, std::vector<Receipt>> ReceiptIssuer::assign_raised_receipts() {
  std::map<NodeId, std::vector<Receipt>> assigned_receipts;
  std::vector<NodeId> peers(peers_.get_open_peers().begin(), peers_.get_open_peers().end());
  const std::span stations =
      std::ranges::partition(peers, [&](NodeId id) { return context_.is_gateway(id); });
  const std::span gateways(peers.data(), peers.size() - stations.size());
  for (const Receipt& receipt : registry_.take_raised_receipts()) {
    const std::uint32_t log_hash = compute_crc32c(as_bytes(receipt.log));
    for (const std::span candidates : {stations, gateways}) {
      const std::span witnesses = candidates.first(std::min(candidates.size(), kWitnessesPerRole));
      std::ranges::partial_sort(candidates, candidates.begin() + std::ssize(witnesses), std::greater(),
                                [&](NodeId id) { return compute_rendezvous_weight(log_hash, id); });
      for (const NodeId witness : witnesses) assigned_receipts[witness].push_back(receipt);
    }
  }
  return assigned_receipts;
}

// The probe that has just ended may have begun before a report.
void ReceiptIssuer::record_confirmations() {
  if (uncompared_reports_.empty() || !monitor_.has_current_store() || !monitor_.get_failed_receipts().empty())
    return;
  const bool is_all_verified = registry_.list_unverified_receipts().empty();
  for (auto& [peer, precedes_probe] : uncompared_reports_) {
    if (std::exchange(precedes_probe, true) || is_all_verified) confirming_peers_.insert(peer);
  }
  std::erase_if(uncompared_reports_,
                [this](const auto& entry) { return confirming_peers_.contains(entry.first); });
}

void ReceiptIssuer::send_updates() {
  record_confirmations();
  // The other gateways verify the evidence themselves, and stop too.
  if (const std::vector<Receipt>& evidence = monitor_.get_failed_receipts(); !evidence.empty()) {
    for (const NodeId gateway : peers_.get_open_gateways())
      router_.send_message(gateway, ReceiptReport{evidence});
  }
  if (monitor_.get_obstacle()) return;
  const std::uint64_t generation = monitor_.get_epoch() + 1;
  const bool is_recovering = !monitor_.has_recovered(context_.self);
  const std::optional<std::uint64_t> attachment_id = monitor_.find_attachment_id();
  const Receipt move_receipt = monitor_.get_receipt(kMoveLogKey);
  const std::tuple state(generation, is_recovering, attachment_id, move_receipt);
  if (std::exchange(announced_state_, state) != state) informed_peers_.clear();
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
  std::map<NodeId, std::vector<Receipt>> assigned_receipts = assign_raised_receipts();
  for (const NodeId peer : peers_.get_open_peers()) {
    ReceiptUpdate update{
        !reported_peers_.contains(peer), generation, assigned_receipts[peer], {}, is_recovering};
    const bool is_uninformed = informed_peers_.insert(peer).second;
    if (is_uninformed && !context_.is_orbital(peer)) {
      update.attachment_id = attachment_id;
      if (move_receipt.position.next_index > 0) update.new_receipts.push_back(move_receipt);
    }
    if (is_uninformed || update.is_report_requested || !update.new_receipts.empty())
      router_.send_message(peer, update);
  }
}

}  // namespace obt
