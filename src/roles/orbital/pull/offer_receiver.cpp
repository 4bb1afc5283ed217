#include "roles/orbital/pull/offer_receiver.h"

#include "custody/ledger/bundle_receiver.h"

namespace obt {
namespace {

constexpr Duration kReportInterval = 500ms;

}  // namespace

OfferReceiver::OfferReceiver(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
                             Catalog& catalog, StatusPublisher& statuses, Inbox& inbox)
    : context_(context),
      peers_(peers),
      router_(router),
      ledger_(ledger),
      catalog_(catalog),
      statuses_(statuses),
      inbox_(inbox) {
  router_.add_handler<PullOfferList>(std::bind_front(&OfferReceiver::handle_offers, this));
  router_.add_handler<InboxCheck>(std::bind_front(&OfferReceiver::handle_inbox_check, this));
  inbox_.get_queue().pull_observers.add_observer(
      [this](const CustodyEntry&) { report_timer_.arm_after(kReportInterval); });
}

void OfferReceiver::schedule_report() { report_timer_.arm_after(kReportInterval); }

void OfferReceiver::handle_offers(const MessageOrigin& origin, const PullOfferList& list) {
  if (!context_.is_gateway(origin.node)) return;
  for (const TransferId& id : list.awaited_ids) handle_awaited_request(id);
  std::vector<TransferId> new_ids;
  for (const PullOffer& offer : list.offers) {
    validate_manifest(offer.request);
    if (offer.replacement) {
      Manifest replaced_request = offer.request;
      replaced_request.content = offer.replacement;
      validate_manifest(replaced_request);
    }
    if (ledger_.find_entry(offer.request.id) == nullptr) new_ids.push_back(offer.request.id);
  }
  for (const auto& [id, last_request] : list.last_requests) {
    if (last_request) new_ids.push_back(*last_request);
  }
  catalog_.load_statuses(std::move(new_ids), [this, gateway = origin.node, list] {
    for (const PullOffer& offer : list.offers) handle_offer(gateway, offer);
    StalledPullList confirmations;
    for (const auto& [id, last_request] : list.last_requests) {
      CustodyEntry* entry = ledger_.find_entry(id);
      if (entry != nullptr && inbox_.confirm_position(*entry, last_request))
        confirmations.pulls.push_back({id, PullObstacle::kTicket, last_request});
    }
    if (!confirmations.pulls.empty()) router_.send_message(gateway, confirmations);
  });
}

void OfferReceiver::handle_offer(NodeId gateway, const PullOffer& offer) {
  const Manifest& request = offer.request;
  if (request.orbital_node != context_.self || request.direction != Direction::kPull ||
      is_final(request.outcome.state))
    return;
  if (catalog_.has_final_status(request.id)) {
    ledger_.commit_changes([this, gateway, id = request.id] { statuses_.send_final_notice(gateway, id); });
  } else if (ledger_.find_entry(request.id) != nullptr || ledger_.get_entries().size() < kMaximumEntryCount) {
    inbox_.accept_offer(offer);
  }
}

void OfferReceiver::handle_inbox_check(const MessageOrigin& origin, const InboxCheck& check) {
  if (!context_.is_gateway(origin.node)) return;
  std::vector<TransferId> ids = check.ids;
  for (const auto& [stream, id] : check.last_requests) ids.push_back(id);
  catalog_.load_statuses(std::move(ids), [this, gateway = origin.node, check] {
    for (const auto& [stream, id] : check.last_requests) {
      // confirm_position() decides for the pulls that are already waiting.
      if (inbox_.get_queue().find_first_unordered(stream) == nullptr) inbox_.record_last_request(stream, id);
    }
    InboxCheck answer{.ids = check.ids, .last_requests = check.last_requests};
    for (const TransferId& id : check.ids) {
      const bool is_visible =
          catalog_.has_final_status(id) && catalog_.find_status(id)->state == TransferState::kVisible;
      if (!is_visible) answer.unknown_ids.push_back(id);
      answer.sequences.push_back(is_visible ? catalog_.find_status(id)->sequence : 0);
    }
    router_.send_message(gateway, answer);
  });
}

void OfferReceiver::report_stalled_pulls() {
  const NodeId gateway = peers_.select_gateway(context_.self);
  if (gateway == kNoNode) return;
  const StalledPullList list = inbox_.select_stalled_pulls();
  if (list.pulls.empty()) return;
  router_.send_message(gateway, list, kPiggybackDelay);
  report_timer_.arm_after(kReportInterval);
}

}  // namespace obt
