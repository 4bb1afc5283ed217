#include "roles/gateway/bases/gateway_bases.h"

namespace obt {

GatewayBases::GatewayBases(CustodyAgent& agent, Catalog& catalog, const std::shared_ptr<ObjectStore>& store,
                           EncodingQueue& encoder, StatusPublisher& statuses, FailureDetector& failures,
                           DecommissionList& decommissions,
                           const BaseConfirmer::HistoryPredicate& is_history_known,
                           const std::function<bool()>& is_catalog_current,
                           std::function<bool()> may_collect_bases)
    : tracker_(agent.context, agent.router, agent.ledger, statuses, failures, decommissions),
      confirmer_(
          agent.context, agent.router, catalog, *store, encoder,
          [=](NodeId node, const BootId& boot_id) {
            return is_catalog_current() && is_history_known(node, boot_id);
          },
          [this, &context = agent.context](NodeId node) {
            collector_.schedule_scan(context.get_name(node), kPulledBaseStream);
          }),
      collector_(agent.context, agent.peers, agent.router, agent.ledger, catalog, *store, decommissions,
                 std::move(may_collect_bases)),
      restorer_(agent.context, agent.peers, agent.router, catalog, store) {
  agent.router.add_handler<BaseLoss>([this](const MessageOrigin& origin, const BaseLoss& loss) {
    tracker_.handle_loss(origin.node, loss.id);
    restorer_.handle_loss(origin.node, loss.id);
  });
}

void GatewayBases::handle_outcome(const PublicationOutcome& outcome) {
  const Manifest& manifest = outcome.manifest;
  if (is_supply_stream(manifest.stream)) {
    collector_.schedule_scan(outcome.node_name, manifest.name);
  } else if (manifest.content && (manifest.content->can_be_base || manifest.content->base)) {
    collector_.schedule_scan(outcome.node_name, manifest.stream);
  }
}

void GatewayBases::send_requests(NodeId orbital_node) {
  tracker_.send_requests(orbital_node);
  restorer_.send_requests(orbital_node);
}

}  // namespace obt
