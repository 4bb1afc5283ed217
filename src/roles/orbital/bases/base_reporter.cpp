#include "roles/orbital/bases/base_reporter.h"

namespace obt {
namespace {

constexpr Duration kOfferInterval = 500ms;

}  // namespace

BaseReporter::BaseReporter(const NodeContext& context, PeerTable& peers, MessageRouter& router,
                           Ledger& ledger, const Catalog& catalog, TransferRegistry& registry,
                           BaseCache& bases)
    : context_(context),
      peers_(peers),
      router_(router),
      catalog_(catalog),
      bases_(bases),
      references_(context, router, ledger, std::bind_front(&BaseReporter::release_base, this)) {
  router_.add_handler<BaseConfirmation>(std::bind_front(&BaseReporter::handle_confirmation, this));
  registry.registration_observers.add_observer([this](const CustodyEntry& entry) {
    if (entry.manifest->order.position) own_chains_.insert(entry.manifest->order.position.chain);
  });
}

void BaseReporter::schedule_offers() {
  if (!offer_timer_.is_armed() && bases_.has_unconfirmed_copies()) offer_timer_.arm_after(0s);
}

void BaseReporter::send_offer() {
  const NodeId gateway = peers_.select_gateway(context_.self);
  if (gateway == kNoNode || !bases_.has_unconfirmed_copies()) return;
  offer_timer_.arm_after(kOfferInterval);
  BaseOffer offer{bases_.list_unconfirmed_bases(), bases_.list_unconfirmed_pulls()};
  offer.keys.resize(std::min(offer.keys.size(), kMaximumBasesPerMessage));
  if (!offer.keys.empty() || !offer.pulled_bases.empty()) router_.send_message(gateway, offer);
}

void BaseReporter::handle_confirmation(const MessageOrigin& origin, const BaseConfirmation& confirmation) {
  if (!context_.is_gateway(origin.node) || confirmation.boot_id != context_.boot_id) return;
  for (const BaseKey& key : confirmation.retained_keys) bases_.apply_confirmation(key, /*is_retained=*/true);
  for (const BaseKey& key : confirmation.rejected_keys) bases_.apply_confirmation(key, /*is_retained=*/false);
}

std::optional<UnknownDeltaScope> BaseReporter::release_base(const ObsoleteBase& base) {
  if (base.is_retired) bases_.retire_base(base.push_id);
  if (base.is_stream_complete) bases_.mark_archived(base.key);
  if (bases_.may_use_base(base.key)) return std::nullopt;
  if (own_chains_.contains(base.chain)) return UnknownDeltaScope::kNone;
  return catalog_.find_status(base.push_id) ? UnknownDeltaScope::kNodesInService
                                            : UnknownDeltaScope::kAllNodes;
}

}  // namespace obt
