// A gateway's handler for each message and event. Each calls its collaborators in the order that they need.
// Those that concern only pushes are in gateway_pushes.cpp.
#include "roles/gateway/gateway_role.h"
#include "roles/station/push/survey_responder.h"

namespace obt {

void GatewayRole::register_handlers() {
  const auto bind = [this](auto handler) { return std::bind_front(handler, this); };
  MessageRouter& router = agent_.router;
  router.add_handler<NodeReport>(bind(&GatewayRole::handle_node_report));
  router.add_handler<Demand>(bind(&GatewayRole::handle_demand));
  router.add_handler<FinalNotice>(bind(&GatewayRole::handle_final_notice));
  router.add_handler<LogNotice>(std::bind_front(&LogMonitor::handle_notice, &logs_));
  router.add_handler<StatusList>(bind(&GatewayRole::handle_refusals));
  router.add_handler<GatewayCall>(std::bind_front(&GatewayRpc::handle_call, &rpc_));
  router.add_handler<StalledPullList>(std::bind_front(&PullSource::handle_stalled_pulls, &pulls_));
  router.add_handler<InboxCheck>(std::bind_front(&PullSource::handle_inbox_check, &pulls_));
  router.add_handler<CommandList>([this](const MessageOrigin& origin, const CommandList&) {
    if (agent_.context.is_gateway(origin.node)) command_log_.schedule_read();
  });

  rpc_.add_handler<FollowedNodeQuery>(std::bind_front(&FleetResponder::handle_follower_query, &responder_));
  rpc_.add_handler<TransferLookup>(std::bind_front(&FleetResponder::handle_lookup, &responder_));
  rpc_.add_handler<StatusPageQuery>(std::bind_front(&FleetResponder::handle_page_query, &responder_));
  rpc_.add_handler<OverviewQuery>(std::bind_front(&FleetResponder::handle_overview_query, &responder_));
  rpc_.add_handler<PendingPushQuery>(std::bind_front(&FleetResponder::handle_pending_query, &responder_));
  rpc_.add_handler<PullUsageQuery>(std::bind_front(&PullUsageSurvey::handle_query, &pull_usage_));
  rpc_.add_handler<PullEventQuery>(std::bind_front(&PullEventImporter::handle_query, &event_importer_));
  rpc_.add_handler<ForwardedRequestList>(
      std::bind_front(&RequestForwarder::handle_request_list, &forwarder_));

  serve_survey_queries(agent_.context, router, agent_.ledger, scopes_.get_keeper());

  agent_.context.listener = this;
  topology_.reachability_observers.add_observer([this] { statuses_.schedule_updates(); });
  statuses_.update_observers.add_observer(std::bind_front(&ChainService::handle_status, &chains_));
  statuses_.final_observers.add_observer(bind(&GatewayRole::handle_final_status));
  statuses_.issue_receipt = bind(&GatewayRole::issue_receipt);
}

void GatewayRole::handle_entry_events(CustodyEntry& entry, const EntryEvents& events) {
  using enum EntryEvent;
  // A step may release the entry.
  const auto is_due = [&, id = entry.id, address = &entry](EntryEvents triggers) {
    return events.intersects(triggers) && agent_.ledger.find_entry(id) == address;
  };
  constexpr EntryEvents kRequestEvents{kManifestChanged, kRequestChanged};
  constexpr EntryEvents kPushEvents = kRequestEvents | EntryEvents{kCreated, kRangesStored, kRangesDropped};
  if (is_due({kManifestChanged})) shards_.handle_manifest_change(entry);
  if (is_due({kRequestChanged}) && entry.is_abandonment_requested) shards_.release_restored_file(entry);
  if (is_due(kRequestEvents)) pulls_.update_pull(entry);
  if (is_due(kRequestEvents)) provisional_pulls_.update_pull(entry);
  if (is_due({kCreated, kManifestChanged})) executor_.update_entry(entry);
  if (is_due(kRequestEvents)) commands_.update_command(entry);
  if (is_due(kSendEvents)) offer_to_owner(entry);
  if (is_due(kHoldingEvents | EntryEvents{kCreated})) failures_.evaluate_entry(entry);
  if (is_due(kPushEvents)) publication_.handle_entry_change(entry);
  if (is_due(kPushEvents)) space_.update_push(entry);
}

void GatewayRole::handle_entry_release(const CustodyEntry& entry) {
  shards_.remove_entry(entry);
  pulls_.remove_entry(entry);
  failures_.remove_entry(entry);
  space_.remove_push(entry);
  chains_.remove_entry(entry);
  bases_.remove_entry(entry);
  commands_.remove_commands(entry);
}

void GatewayRole::handle_node_report(const MessageOrigin& origin, const NodeReport& report) {
  const bool is_in_contact = sources_.apply_report(origin, report);
  if (sources_.find_summary(report.summary.node) != nullptr) new_disk_.handle_node_heard(report.summary.node);
  if (!is_in_contact) return;
  const NodeId node = origin.node;
  commands_.send_next_commands(node);

  // A restated outcome passes every chain before the head, so the running one must be linked first.
  if (chains_.is_history_known(node, origin.boot_id)) reconciler_.handle_report(node);
  bases_.send_requests(node);
  pulls_.handle_report(node, origin.boot_id);
  sources_.query_unconfirmed_entries(node);
}

void GatewayRole::handle_demand(const MessageOrigin& origin, const Demand& demand) {
  if (origin.path != MessagePath::kDirect || !agent_.context.is_station(origin.node)) return;
  demands_.set_demand(origin.node, demand);
  pulls_.handle_demand(demand);
}

void GatewayRole::handle_refusals(const MessageOrigin& origin, const StatusList& list) {
  for (const TransferStatus& refusal : list.statuses) {
    if (origin.node == refusal.orbital_node || agent_.context.is_gateway(origin.node))
      pulls_.record_refusal(refusal);
  }
}

void GatewayRole::handle_contact_change(NodeId peer, ContactState state) {
  eta_corrector_.handle_contact_change();
  if (state == ContactState::kOpen) decommissions_.handle_node_heard(peer);
  failures_.handle_contact_change();
  scopes_.handle_contact_change(peer, state);
  survey_.handle_contact_change(peer);
  if (!agent_.context.is_gateway(peer)) return;
  rpc_.handle_contact_change(peer);
  if (state != ContactState::kOpen) return;
  logs_.handle_gateway_contact(peer);
  pulls_.handle_gateway_contact(peer);
}

void GatewayRole::handle_ownership_change() {
  publication_.handle_ownership_change();
  reconciler_.handle_ownership_change();
  bases_.handle_ownership_change();
  spill_cleaner_.schedule_cleanup();
  logs_.handle_ownership_change();
  pulls_.handle_ownership_change();
  owner_scan_.start();
}

void GatewayRole::handle_decommission_change() {
  failures_.evaluate_all_entries();
  scopes_.schedule_refresh();
  survey_.handle_member_change();
  publication_.refresh_logs();
  agent_.signals.broadcast_status();
  pulls_.handle_decommission_change();
}

// A removed node counts as decommissioned.
void GatewayRole::handle_cluster_change() {
  const auto count = std::ranges::count_if(agent_.context.cluster.nodes, &NodeConfig::is_removed);
  std::exchange(removed_node_count_, count) != count ? handle_decommission_change()
                                                     : survey_.handle_member_change();
}

void GatewayRole::handle_new_epoch() {
  publication_.get_recovery().start_recovery();
  scopes_.schedule_refresh();
  reconciler_.handle_new_epoch();
  pulls_.read_logs();
  shard_indexer_.repeat_indexing();
  spill_cleaner_.schedule_cleanup();
}

void GatewayRole::handle_announced_epoch(NodeId gateway, std::uint64_t epoch, bool has_recovered) {
  if (has_recovered) publication_.handle_recovery(gateway, epoch);
}

// Another gateway may have decided a transfer, and have stopped before it told anyone.
void GatewayRole::handle_custody_query(NodeId peer, const CustodyQuery& query) {
  if (agent_.context.is_orbital(peer)) publication_.schedule_read(peer);
  for (const TransferId& id : query.ids) {
    const CustodyEntry* entry = agent_.ledger.find_entry(id);
    if (entry != nullptr && entry->direction == Direction::kPush)
      publication_.schedule_read(entry->orbital_node);
  }
}

void GatewayRole::handle_custody_signal(NodeId peer, const CustodySignal& signal) {
  sources_.apply_signal(peer, signal);

  failures_.handle_signal(signal);
  const auto is_decided_elsewhere = [this](const Holding& holding) {
    return holding.is_released && !catalog_.has_final_status(holding.id);
  };
  if (agent_.context.is_orbital(peer) && std::ranges::any_of(signal.holdings, is_decided_elsewhere))
    publication_.schedule_read(peer);
}

void GatewayRole::handle_final_notice(const MessageOrigin& origin, const FinalNotice& notice) {
  const bool is_from_gateway = agent_.context.is_gateway(origin.node);
  const CustodyEntry* entry = agent_.ledger.find_entry(notice.id);
  if (entry != nullptr && entry->direction == Direction::kPull)
    return pulls_.handle_final_notice(origin.node, *entry, notice);
  if (origin.node == notice.orbital_node) pulls_.correct_outcome(notice);
  if (!is_from_gateway) return;
  if (notice.receipt) logs_.handle_log_end({notice.orbital_node, *notice.receipt});
  publication_.handle_final_notice(origin, notice);
}

void GatewayRole::handle_store_obstacle() {
  scopes_.schedule_refresh();
  statuses_.schedule_updates();
  if (!archive_monitor_.get_obstacle()) pulls_.read_logs();  // Other gateways have appended meanwhile.
}

void GatewayRole::handle_predecessor_abandonment(CustodyEntry& entry) {
  entry.direction == Direction::kPush ? publication_.abandon_predecessors(entry)
                                      : pulls_.abandon_predecessors(entry);
}

void GatewayRole::handle_pull_log_end(NodeId orbital_node) {
  for (const NodeId peer : agent_.peers.get_open_peers()) {
    for (const DemandItem& item : demands_.list_items(peer, orbital_node)) {
      if (const CustodyEntry* entry = agent_.ledger.find_entry(item.id))
        agent_.flows.get_flow(peer).offer_entry(*entry);
    }
  }
}

void GatewayRole::handle_command_append() {
  for (const NodeId gateway : agent_.peers.get_open_gateways())
    agent_.router.send_message(gateway, CommandList());
}

void GatewayRole::handle_command_log_end() {
  decommissions_.handle_command_log_end();
  pulls_.handle_command_log_end();
}

}  // namespace obt
