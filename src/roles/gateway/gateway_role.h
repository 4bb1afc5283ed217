// An archive node: the destination of pushes, the source of pulls, and the operator's view of the fleet.
#pragma once

#include "archive/files/retention_enforcer.h"
#include "archive/files/vanished_file_monitor.h"
#include "archive/publication/gateway_store.h"
#include "archive/recovery/outcome_reconciler.h"
#include "archive/status/eta_corrector.h"
#include "roles/common/command_dispatcher.h"
#include "roles/common/command_executor.h"
#include "roles/common/pull/demand_table.h"
#include "roles/common/transfer_factory.h"
#include "roles/gateway/bases/gateway_bases.h"
#include "roles/gateway/deletion_gate.h"
#include "roles/gateway/fleet/fleet_responder.h"
#include "roles/gateway/fleet/pull_event_importer.h"
#include "roles/gateway/fleet/request_forwarder.h"
#include "roles/gateway/log_monitor.h"
#include "roles/gateway/mirror/mirror_driver.h"
#include "roles/gateway/pull/provisional_pulls.h"
#include "roles/gateway/pull/pull_source.h"
#include "roles/gateway/pull/shard_collector.h"
#include "roles/gateway/pull/shard_indexer.h"
#include "roles/gateway/pull/shard_list_server.h"
#include "roles/gateway/push/chain_service.h"
#include "roles/gateway/push/publication_driver.h"
#include "roles/gateway/push/recovered_files.h"
#include "roles/gateway/push/space_reserver.h"
#include "roles/gateway/push/spill_cleaner.h"
#include "roles/gateway/push/spill_gate.h"
#include "roles/gateway/standby/standby_keeper.h"
#include "roles/node/node_role.h"
#include "roles/station/push/copy_rebuilder.h"

namespace obt {

class GatewayRole final : public TransferEndpoint,
                          private CustodyListener,
                          private PublicationListener,
                          private CommandListener {
 public:
  GatewayRole(const RoleServices& services, Archive& archive);

  void submit_pull(NodeId orbital_node, const Submission& submission, StatusCallback callback,
                   ErrorCallback error_callback) override;
  void submit_data_set(NodeId orbital_node, const std::shared_ptr<DataSetRequest>& request,
                       StatusCallback callback, ErrorCallback error_callback);

  void abandon_transfer(const Abandonment& request, StatusCallback callback,
                        ErrorCallback error_callback) override;
  void abandon_predecessors(const Abandonment& request, StatusCallback callback,
                            ErrorCallback error_callback) override;
  SourceTracker& get_sources() { return sources_; }
  FleetReader& get_fleet_reader() { return fleet_; }
  PullUsageSurvey& get_pull_usage() { return pull_usage_; }
  PullEventImporter& get_event_importer() { return event_importer_; }
  void decommission_node(NodeId node, EventLoop::Completion completion) {
    decommissions_.add_node(node, std::move(completion));
  }
  void set_priority(const TransferId& id, std::int32_t priority, StatusCallback callback,
                    ErrorCallback error_callback) override;
  DeletionGate& get_deletion_gate() { return deletion_gate_; }
  MirrorDriver& get_store_mirror() { return store_mirror_; }
  PublicationDriver& get_publication() { return publication_; }
  std::vector<NodeSummary> list_summaries() const override;
  StationOutages list_station_outages() const override { return eta_corrector_.list_station_outages(); }
  bool is_out_of_service(NodeId node) const override { return decommissions_.is_out_of_service(node); }
  void handle_cluster_change() override;
  bool is_catching_up() const override { return publication_.is_catching_up() || !pulls_.has_read_logs(); }

 private:
  bool admit_manifest(const Manifest&) override { return true; }
  bool admit_fragment(NodeId, const PayloadDescriptor& descriptor, Range) override {
    return spill_gate_.admit_fragment(descriptor) && space_.admit_fragment(descriptor);
  }
  bool is_released(const TransferId& id) const override { return publication_.has_outcome(id); }
  void prepare_reply(const std::vector<TransferId>& ids, const std::function<void()>& callback) override {
    publication_.get_release_gate().prepare_reply(ids, callback);
  }
  Holding describe_holding_without_entry(NodeId recipient, const TransferId& id) override {
    return publication_.get_release_gate().describe_holding(recipient, id);
  }
  std::uint64_t get_credit_bytes(NodeId) const override {
    return compute_gateway_credit(agent_.context.store);
  }
  void complete_status(NodeId peer, PeerStatus& status) const override;
  void complete_claim(const CustodyEntry& entry, NodeId recipient, Claim& claim) const override {
    rebuilder_.complete_claim(entry, recipient, claim);
  }
  bool is_decommissioned(NodeId node) const override { return decommissions_.is_decommissioned(node); }
  const Manifest* select_manifest(const CustodyEntry& entry, NodeId peer) const override;
  IntervalSet select_ranges(const CustodyEntry& entry, NodeId peer) const override;
  SendRank get_rank(const CustodyEntry& entry, NodeId peer) const override {
    // A pull may be needed in a pass, whereas a push has already reached a gateway.
    return {entry.direction == Direction::kPull ? demands_.get_rank(entry, peer) : INT64_MAX - 1};
  }
  NodeId get_gateway(NodeId orbital_node) const { return agent_.peers.select_gateway(orbital_node); }
  bool read_external_fragment(const CustodyEntry& entry, Range range, const ReadCallback& callback) override;

  bool is_catalog_current() const {
    return agent_.peers.can_publish(agent_.context.self) && !is_catching_up();
  }
  bool may_collect_bases() const;
  bool may_serve_pull(const CustodyEntry& entry) const {
    return pulls_.may_serve_pulls(entry.orbital_node) && !shards_.is_provisional(entry.id);
  }
  void offer_to_owner(const CustodyEntry& entry);
  void execute_ground_request(GroundRequest request);

  void record_ground_refusal(TransferStatus refusal, StatusCallback callback);
  // In gateway_commands.cpp.
  void submit_command(const LoggedCommand& command, StatusCallback callback, ErrorCallback error_callback);
  void log_command(LoggedCommand command, const FoundTransfer& transfer, StatusCallback callback,
                   ErrorCallback error_callback);
  void erase_obsolete_commands();
  // In gateway_handlers.cpp.
  void register_handlers();
  void handle_node_report(const MessageOrigin& origin, const NodeReport& report);
  void handle_demand(const MessageOrigin& origin, const Demand& demand);
  void handle_refusals(const MessageOrigin& origin, const StatusList& list);
  void handle_contact_change(NodeId peer, ContactState state) override;
  void handle_ownership_change() override;
  void handle_new_epoch() override;
  void handle_announced_epoch(NodeId gateway, std::uint64_t epoch, bool has_recovered) override;
  void handle_custody_query(NodeId peer, const CustodyQuery& query) override;
  void handle_custody_signal(NodeId peer, const CustodySignal& signal) override;
  void handle_final_notice(const MessageOrigin& origin, const FinalNotice& notice);
  void handle_entry_events(CustodyEntry& entry, const EntryEvents& events) override;
  void handle_entry_release(const CustodyEntry& entry) override;
  void handle_peer_status(NodeId peer, const PeerStatus& status) override {
    decommissions_.handle_peer_status(peer, status);
    scopes_.handle_peer_status(peer, status);
  }
  void handle_pause_change() override { owner_scan_.start(); }
  void handle_disk_failure_change() override { failures_.evaluate_all_entries(); }
  void handle_decommission_change();
  void handle_store_obstacle() override;
  void handle_predecessor_abandonment(CustodyEntry& entry);
  void handle_pull_log_end(NodeId orbital_node);

  void handle_transfer_commands(const std::vector<TransferId>& ids) override {
    executor_.handle_logged_commands(ids);
  }
  void handle_service_command() override { decommissions_.handle_service_change(); }
  void handle_command_append() override;
  void handle_command_log_end() override;

  // In gateway_pushes.cpp, in the order of a push's life.

  void handle_source_knowledge(CustodyEntry& entry);
  void handle_invalid_signature(NodeId custodian, CustodyEntry& entry) override;
  void handle_failure_change(CustodyEntry& entry);
  void handle_chain_decisions(NodeId orbital_node) override { chains_.handle_chain_decisions(orbital_node); }
  void handle_stream_obstacle(const CustodyEntry& entry, ObstacleKind kind) override {
    chains_.handle_obstacle(entry, kind);
  }
  void handle_space_blockage(const TransferId& id, const std::optional<Error>& error);
  void handle_store_blockage(const CustodyEntry& entry, const std::optional<Reason>& reason) override {
    commands_.set_wait_reason(entry, reason);
  }
  void handle_missing_base(CustodyEntry& entry) override { bases_.handle_missing_base(entry); }
  void confirm_corruption(const CustodyEntry& entry, const std::function<void()>& callback) override;
  void handle_discarded_ranges(const CustodyEntry& entry) override;
  void handle_final_status(const TransferStatus& status);
  void handle_push_outcome(const PublicationOutcome& outcome) override;
  std::optional<Receipt> issue_receipt(const TransferStatus& status);

  // In gateway_status.cpp.
  void describe_transfer(const CustodyEntry& entry, TransferStatus& status) const;
  void describe_push(const CustodyEntry& entry, TransferStatus& status) const;
  std::optional<Reason> explain_obstacle(const CustodyEntry& entry, const Obstacle& obstacle) const;

  CustodyAgent& agent_;
  Catalog& catalog_;
  const StorageMonitor& storage_monitor_;
  ArchiveMonitor& archive_monitor_;
  ReplyTable replies_{agent_.context, agent_.ledger, agent_.receiver};
  StatusPublisher statuses_{agent_.context, agent_.router,
                            agent_.ledger,  agent_.signals,
                            catalog_,       std::bind_front(&GatewayRole::describe_transfer, this)};
  GroundTopology topology_{agent_.context, *agent_.link, agent_.peers, agent_.ledger};
  Replicator replicator_{agent_.context, *agent_.link,  agent_.peers,
                         agent_.router,  agent_.ledger, agent_.flows};
  CopyRebuilder rebuilder_{agent_.context, agent_.peers, agent_.ledger,
                           agent_.auditor, topology_,    replicator_};
  TransferFactory factory_{agent_.context};
  GatewayRpc rpc_{agent_.context, agent_.router};
  FleetReader fleet_{agent_.context, agent_.peers, rpc_, catalog_,
                     std::bind_front(&CommandExecutor::apply_commands, &executor_)};
  DemandTable demands_{agent_.context, agent_.peers, agent_.ledger, agent_.claims, agent_.flows, replies_};
  EncodingQueue encoder_;
  PayloadPlanner payloads_;
  SourceTracker sources_;
  ShardServer shards_;
  CommandLog command_log_;
  DecommissionList decommissions_;
  FailureDetector failures_{agent_.context,
                            agent_.peers,
                            agent_.ledger,
                            agent_.auditor,
                            sources_,
                            decommissions_,
                            [this] { return is_catalog_current(); },
                            std::bind_front(&GatewayRole::handle_failure_change, this)};
  std::ptrdiff_t removed_node_count_ =
      std::ranges::count_if(agent_.context.cluster.nodes, &NodeConfig::is_removed);
  ScopeRegistry scopes_;
  GroundSurvey survey_;
  VanishedFileMonitor vanished_files_;
  MirrorDriver store_mirror_;
  PublicationDriver publication_;
  SpaceReserver space_;
  SpillGate spill_gate_{agent_.context, agent_.ledger, publication_.get_publisher(),
                        [this] { agent_.signals.broadcast_status(); }};
  OutcomeReconciler reconciler_;
  ChainService chains_{agent_.context,
                       agent_.router,
                       statuses_,
                       decommissions_,
                       survey_,
                       publication_.get_publisher(),
                       std::bind_front(&PullSource::resume_requests, &pulls_)};
  RecoveredFiles recovered_files_;
  DeletionGate deletion_gate_;
  RetentionEnforcer retention_;
  GatewayBases bases_;
  SpillCleaner spill_cleaner_;
  PullSource pulls_;
  LogMonitor logs_{agent_.context, agent_.peers, agent_.router, archive_monitor_, shards_.get_object_store(),
                   publication_,   pulls_};
  StandbyKeeper standbys_;
  ShardRecompressor recompressor_;
  ProvisionalPulls provisional_pulls_{
      agent_.context, agent_.ledger, sources_,
      shards_,        recompressor_, std::bind_front(&PullSource::finalize_content, &pulls_)};
  ShardListServer shard_list_server_{agent_.context, agent_.router, shards_.get_object_store()};
  ShardIndexer shard_indexer_{agent_.context, shards_.get_object_store(),
                              std::bind_front(&GatewayRole::is_catalog_current, this)};
  NewDiskRecord new_disk_{agent_.context};
  PullUsageSurvey pull_usage_{agent_.context, agent_.peers, agent_.ledger, catalog_,
                              new_disk_,      shards_,      pulls_,        fleet_};
  ShardCollector shard_collector_{agent_.context,
                                  agent_.peers,
                                  pulls_,
                                  pull_usage_,
                                  shards_.get_object_store(),
                                  [this] { return is_catching_up(); },
                                  std::bind_front(&OutcomeReconciler::find_wait_reason, &reconciler_)};
  CommandExecutor executor_{agent_.ledger, catalog_, statuses_, command_log_,
                            std::bind_front(&GatewayRole::handle_predecessor_abandonment, this)};
  CommandDispatcher commands_;
  FleetResponder responder_;
  PullEventImporter event_importer_{agent_.context, agent_.peers, fleet_, catalog_, pulls_};
  RequestForwarder forwarder_{agent_.context,
                              agent_.peers,
                              rpc_,
                              factory_,
                              {std::bind_front(&GatewayRole::execute_ground_request, this),
                               std::bind_front(&GatewayRole::record_ground_refusal, this)}};
  Timer command_review_timer_{agent_.context.loop, [this] { erase_obsolete_commands(); }};
  EtaCorrector eta_corrector_{agent_.context, agent_.peers, [this] {
                                statuses_.schedule_updates();
                                agent_.signals.broadcast_status();
                              }};
  LedgerScan owner_scan_{agent_.context.loop, agent_.ledger,
                         std::bind_front(&GatewayRole::offer_to_owner, this)};
};

}  // namespace obt
