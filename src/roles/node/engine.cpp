#include "roles/node/engine.h"

#include "archive/object_store/identity_record.h"
#include "archive/publication/decrypting_reader.h"
#include "archive/publication/gateway_store.h"
#include "archive/recovery/receipt_issuer.h"
#include "archive/status/pass_auditor.h"
#include "archive/status/pass_problems.h"
#include "archive/status/reachability_monitor.h"
#include "base/platform/directory_access.h"
#include "custody/ledger/disk_probe.h"
#include "custody/ledger/gateway_handover.h"
#include "custody/messaging/disk_monitor.h"
#include "format/manifest/payload_secrets.h"
#include "migration/archive_migration.h"
#include "migration/journal_migration.h"
#include "roles/common/command_checks.h"
#include "roles/common/plan_issuer.h"
#include "roles/gateway/gateway_role.h"
#include "roles/node/fleet/fleet_distributor.h"
#include "roles/node/heap_prefaulter.h"
#include "roles/node/transmit_inhibit.h"
#include "roles/node/write_watchdog.h"
#include "roles/orbital/orbital_role.h"
#include "roles/station/station_role.h"

namespace obt {
namespace {

// A gateway that starts beacons to the stations, whose dormant contacts have not noticed its restart.
constexpr Duration kAnnouncementDuration = 2s;

std::unique_ptr<CustodyStore> open_store(const EngineEnvironment& environment, ProblemRegistry& problems) {
  const NodeConfig& node = environment.cluster.get_node(environment.self);
  migrate_journal(environment.file_system, node.data_directory);
  std::unique_ptr<CustodyStore> store =
      open_custody_store({.directory = node.data_directory,
                          .use_ingest_threads = environment.use_ingest_threads,
                          .problems = &problems},
                         environment.file_system, environment.loop);
  if (node.role != Role::kArchive) return store;
  // An unmounted store lacks this directory.
  const auto is_disk_shared =
      std::bind_front(is_same_device, std::ref(environment.file_system), node.data_directory,
                      (Path(environment.cluster.archive.store) / kIdentityKey).parent_path());
  return open_gateway_store(std::move(store), environment.archive->get_object_store(), node, environment.loop,
                            problems, is_disk_shared);
}

// No node can verify or route the transfers of an id that the cluster file lacks.
void report_stranded_transfers(const NodeContext& context, Ledger& ledger) {
  constexpr ProblemKind kTransfersStranded{"transfers_stranded", Severity::kCritical};
  for (const NodeId node : context.cluster.list_nodes(Role::kOrbital))
    context.problems.clear_problem(kTransfersStranded, std::to_string(node));
  std::map<NodeId, std::size_t> counts;
  for (const auto& [id, entry] : ledger.get_entries()) {
    if (!context.is_orbital(entry.orbital_node)) ++counts[entry.orbital_node];
  }
  for (const auto& [node, count] : counts) {
    context.problems.report_problem(
        kTransfersStranded,
        {.subject = std::to_string(node),
         .message = fmt::format("{} unfinished transfers belong to node id {}, which the cluster file lacks",
                                count, node),
         .remedy = "Run the ground nodes with the previous cluster file and keys until these transfers are "
                   "final."});
  }
}

class NodeEngine final : public Engine, private ArchiveListener {
 public:
  explicit NodeEngine(const EngineEnvironment& environment)
      : store_(open_store(environment, problems_)),
        catalog_(*store_, environment.cluster, environment.loop, problems_, environment.catalog,
                 environment.self),
        agent_({{environment.cluster, environment.self, environment.random.draw_value<BootId>(),
                 environment.keys, environment.loop, environment.random, environment.link_threads, problems_},
                *store_,
                environment.trace,
                environment.initial_plan,
                /*policy=*/nullptr,
                &CustodyListener::get_null_listener(),
                environment.key_directory}),
        plans_(agent_.context, environment.plan_file_errors),
        disk_monitor_(agent_.context, agent_.peers, agent_.router, environment.directory_fingerprint,
                      environment.handle_old_disk),
        role_(create_role(environment)) {
    agent_.context.policy = role_.get();
    report_stranded_transfers(agent_.context, agent_.ledger);
    start_plan_exchange(environment);
    start_fleet_exchange(environment);
    handle_plan_change();
    plans_.change_observers.add_observer(std::bind_front(&NodeEngine::handle_plan_change, this));
    store_->get_integrity().start_scrubbing(std::bind_front(&NodeEngine::handle_scrub_result, this));
    request_gateway_contacts();
    start_monitors();
  }

  void begin_push(const Submission& submission, std::function<void(PushStart)> callback) override {
    get_push_intake().begin_push(submission, callback);
  }
  std::shared_ptr<PushWriter> try_begin_push(const Submission& submission) override {
    return get_push_intake().try_begin_push(submission);
  }
  void extend_push(const std::shared_ptr<PushWriter>& writer, std::uint64_t total_bytes,
                   std::function<void(std::optional<TransferStatus>)> callback) override {
    get_push_intake().extend_push(writer, total_bytes, callback);
  }
  void commit_push(const std::shared_ptr<PushWriter>& writer, StatusCallback callback) override {
    get_push_intake().commit_push(writer, callback);
  }
  void cancel_push(const std::shared_ptr<PushWriter>& writer) override {
    get_push_intake().cancel_push(writer);
  }

  void submit_pull(NodeId orbital_node, const Submission& submission, StatusCallback callback,
                   ErrorCallback error_callback) override {
    get_endpoint("pull").submit_pull(orbital_node, submission, std::move(callback),
                                     std::move(error_callback));
  }
  std::shared_ptr<const ShardListing> begin_shard_listing(const std::string& prefix) override {
    return get_role<OrbitalRole>("shards", "an orbital node").get_shard_lister().begin_listing(prefix);
  }
  void submit_data_set(NodeId orbital_node, const std::shared_ptr<DataSetRequest>& request,
                       StatusCallback callback, ErrorCallback error_callback) override {
    get_role<GatewayRole>("pull", "an archive node")
        .submit_data_set(orbital_node, request, std::move(callback), std::move(error_callback));
  }
  void abandon_transfer(const Abandonment& request, StatusCallback callback,
                        ErrorCallback error_callback) override {
    get_endpoint("abandon").abandon_transfer(request, std::move(callback), std::move(error_callback));
  }
  void abandon_predecessors(const Abandonment& request, StatusCallback callback,
                            ErrorCallback error_callback) override {
    if (const std::optional<TransferStatus> status = catalog_.find_status(request.id);
        status && !archive_monitor_)
      require_position(*status);
    get_endpoint("abandon").abandon_predecessors(request, std::move(callback), std::move(error_callback));
  }
  FleetReader& get_fleet_reader() override {
    return get_role<GatewayRole>("status", "an archive node").get_fleet_reader();
  }
  DeletionClearance get_deletion_clearance() override {
    return get_role<GatewayRole>("prune", "an archive node").get_deletion_gate().get_clearance();
  }
  PullUsageSurvey& get_pull_usage() override {
    return get_role<GatewayRole>("rm", "an archive node").get_pull_usage();
  }
  void import_pull_events(const std::function<void(bool)>& callback) override {
    get_role<GatewayRole>("events", "an archive node").get_event_importer().import_events(callback);
  }
  void decommission_node(NodeId node, EventLoop::Completion completion) override {
    get_role<GatewayRole>("decommission", "an archive node").decommission_node(node, std::move(completion));
  }
  void set_priority(const TransferId& id, std::int32_t priority, StatusCallback callback,
                    ErrorCallback error_callback) override {
    get_endpoint("priority").set_priority(id, priority, std::move(callback), std::move(error_callback));
  }

  void load_plan(const SharedPlan& plan, const PlanIssuer::LoadCallback& callback) override {
    if (!plan_issuer_) throw make_role_error("plan load", "an archive node");
    plan_issuer_->load_plan(plan, callback);
  }
  void load_fleet_document(SharedFleetDocument document, EventLoop::Completion completion) override {
    if (agent_.context.is_orbital(agent_.context.self)) throw make_role_error("fleet apply", "a ground node");
    fleet_.value().load_document(std::move(document), std::move(completion));
  }
  std::shared_ptr<PayloadReader> open_payload(const TransferId& id, const Content& content) override {
    const std::uint64_t held_bytes = agent_.context.store.get_durable_ranges(id).count_bytes();
    if (held_bytes != content.payload_bytes) {
      throw Error(ErrorCode::kNotFound, "transfer {} is not visible, and this node holds {} of its {} bytes",
                  to_string(id), held_bytes, content.payload_bytes);
    }
    const CustodyEntry* entry = agent_.ledger.find_entry(id);
    if (entry == nullptr || entry->find_encryption() == nullptr) return agent_.context.store.open_reader(id);
    const std::shared_ptr<const PayloadCipher> cipher = entry->create_cipher(agent_.context.keys);
    if (!cipher) throw make_missing_key_error(*entry->find_encryption());
    return create_decrypting_reader(agent_.context.store.open_reader(id), cipher);
  }
  void accept_store(EventLoop::Completion completion) override {
    if (!archive_monitor_) throw make_role_error("archive accept", "an archive node");
    archive_monitor_->accept_store([this,
                                    completion = std::move(completion)](const std::optional<Error>& error) {
      if (!error)
        get_role<GatewayRole>("archive accept", "an archive node").get_deletion_gate().handle_acceptance();
      completion(error);
    });
  }
  bool is_store_rolled_back() const override {
    return archive_monitor_ && !archive_monitor_->get_failed_receipts().empty();
  }
  KnownStore describe_known_store() const override {
    if (!archive_monitor_) return {announced_attachment_id_};
    const std::optional<std::uint64_t> attachment_id = archive_monitor_->find_attachment_id();
    return {attachment_id ? attachment_id : announced_attachment_id_,
            archive_monitor_->get_receipt(kMoveLogKey).position, archive_monitor_->get_failed_receipts()};
  }
  std::map<std::string, std::uint64_t> list_log_ends() override {
    return get_publication().get_publisher().list_log_ends();
  }
  void refresh_catalog(const std::string& node_name, std::function<void()> callback) override {
    get_publication().refresh_catalog(node_name, std::move(callback));
  }
  void commit_changes(std::function<void()> callback) override {
    agent_.ledger.commit_changes(std::move(callback));
  }
  std::uint64_t count_handover_bytes() override {
    return get_role<StationRole>("drain", "a station").count_handover_bytes();
  }
  DrainState get_drain_state() override {
    const auto& station = get_role<StationRole>("drain", "a station");
    return {station.is_draining(), station.is_drain_pending(), station.count_handover_bytes()};
  }
  bool set_draining(bool is_draining) override {
    return get_role<StationRole>("drain", "a station").set_draining(is_draining);
  }
  void set_inhibited(bool is_inhibited, std::function<void()> callback) override {
    if (agent_.context.is_gateway(agent_.context.self))
      throw make_role_error("inhibit", "an orbital node or a station");
    inhibit_.set_inhibited(is_inhibited);
    agent_.ledger.commit_changes(std::move(callback));
  }
  void handle_cluster_change() override {
    handle_plan_change();
    request_gateway_contacts();
    agent_.peers.update_gateway_rankings();
    plan_distributor_.handle_cluster_change();
    if (fleet_) fleet_->handle_cluster_change();
    role_->handle_cluster_change();
    report_stranded_transfers(agent_.context, agent_.ledger);
  }

  MirrorDriver* find_store_mirror() override {
    auto* gateway = dynamic_cast<GatewayRole*>(role_.get());
    return gateway == nullptr ? nullptr : &gateway->get_store_mirror();
  }
  void record_revocation() override { disk_monitor_.record_revocation(); }
  ProblemRegistry& get_problems() override { return problems_; }
  Catalog& get_catalog() override { return catalog_; }
  const PassHistory& get_pass_history() const override { return passes_; }
  NodeSnapshot get_snapshot() const override {
    const CustodyCounters& counters = agent_.context.counters;
    std::vector<NodeSummary> summaries = role_->list_summaries();
    summaries.front().problems = problems_.list_problems(kMaximumProblemExampleCount);
    const ArchiveObstacle obstacle =
        archive_monitor_ ? archive_monitor_->get_obstacle().value_or(ArchiveObstacle()) : ArchiveObstacle();
    auto* gateway = dynamic_cast<GatewayRole*>(role_.get());
    const bool is_identified = gateway != nullptr && archive_monitor_->is_store_identified();
    return {
        .time = agent_.get_wall_time(),
        .plan = agent_.context.plan,
        .nodes = std::move(summaries),
        .peer_problems = peer_problems_.list_problems(agent_.context.cluster.nodes.size()),
        .out_of_service_nodes = list_out_of_service_nodes(),
        .station_outages = role_->list_station_outages(),
        .links = agent_.link->list_statuses(),
        .relay = agent_.relays.get_status(),
        .rejected_packets = agent_.link->get_rejected_packet_counts(),
        .counters = {{"stored_bytes", counters.stored_bytes},
                     {"pushed_file_bytes", counters.pushed_file_bytes},
                     {"pushed_payload_bytes", counters.pushed_payload_bytes},
                     {"duplicate_bytes", counters.duplicate_bytes},
                     {"repair_bytes", counters.repair_bytes},
                     {"orbital_repair_bytes", counters.orbital_repair_bytes},
                     {"evicted_bytes", counters.evicted_bytes},
                     {"corrupt_bytes", counters.corrupt_bytes},
                     {"rejected_fragments", counters.rejected_fragments},
                     {"invalid_messages", counters.invalid_messages},
                     {"neighbor_received_bytes", counters.neighbor_received_bytes},
                     {"neighbor_sent_bytes", counters.neighbor_sent_bytes},
                     {"neighbor_discarded_bytes", counters.neighbor_discarded_bytes}},
        .is_catching_up =
            role_->is_catching_up() || (archive_monitor_ && !archive_monitor_->is_store_identified()),
        .lists_all_files = is_identified && gateway->get_publication().lists_all_files(),
        .can_list_node_files = is_identified && gateway->get_publication().get_recovery().is_finished(),
        .store_error = obstacle.message,
        .is_store_full = obstacle.is_store_full,
        .has_compared_logs = is_identified && gateway->get_publication().get_recovery().has_compared_logs()};
  }

 private:
  std::unique_ptr<NodeRole> create_role(const EngineEnvironment& environment) {
    agent_.router.add_handler<ReceiptUpdate>(std::bind_front(&NodeEngine::handle_receipt_update, this));
    agent_.peers.contact_observers.add_observer(std::bind_front(&NodeEngine::handle_contact_change, this));
    if (agent_.context.is_orbital(environment.self)) {
      agent_.peers.status_observers.add_observer(
          [this](NodeId, const PeerStatus&) { receipts_.handle_station_status(); });
    } else {
      handover_.emplace(agent_.context, *agent_.link, agent_.peers, agent_.router, agent_.ledger,
                        agent_.flows);
      disk_probe_.emplace(agent_.context, agent_.peers, agent_.ledger, agent_.signals);
    }
    if (agent_.context.is_gateway(environment.self)) {
      archive_monitor_ = std::make_unique<ArchiveMonitor>(
          agent_.context, *environment.archive->get_object_store(), migrate_archive);
      receipt_issuer_.emplace(agent_.context, agent_.peers, agent_.router, *archive_monitor_);
      archive_monitor_->set_listener(*this);
      restore_spill();
      write_watchdog_.emplace(agent_.context, agent_.ledger);
      handover_->change_observers.add_observer([this] { update_publishing(); });
      write_watchdog_->writability_observers.add_observer([this] { update_publishing(); });
      agent_.peers.disk_failure_observers.add_observer([this](NodeId) { update_publishing(); });
      update_publishing();
    }
    const RoleServices services{agent_,
                                catalog_,
                                plans_,
                                passes_,
                                storage_monitor_,
                                environment.file_system,
                                receipts_,
                                disk_monitor_,
                                *environment.initial_plan,
                                archive_monitor_.get(),
                                environment.use_ingest_threads ? count_encoder_threads() : 0,
                                environment.filter_served_fragment,
                                receipt_issuer_ ? &*receipt_issuer_ : nullptr};
    if (agent_.context.is_orbital(environment.self)) return std::make_unique<OrbitalRole>(services);
    if (agent_.context.is_station(environment.self)) return std::make_unique<StationRole>(services);
    return std::make_unique<GatewayRole>(services, *environment.archive);
  }

  void handle_contact_change(NodeId peer, ContactState state) {
    receipts_.handle_contact_change(peer, state);
    if (receipt_issuer_) receipt_issuer_->handle_contact_change(peer, state);
  }

  void handle_receipt_update(const MessageOrigin& origin, const ReceiptUpdate& update) {
    if (!agent_.context.is_gateway(origin.node)) return;
    receipts_.handle_update(origin, update);
    if (update.attachment_id) announced_attachment_id_ = update.attachment_id;
    for (const Receipt& receipt : update.new_receipts) {
      if (archive_monitor_ && receipt.log == kMoveLogKey)
        archive_monitor_->get_registry().request_verification(receipt);
    }
    if (const auto epoch = update.find_epoch())
      role_->handle_announced_epoch(origin.node, *epoch, !update.is_recovering);
  }

  void handle_store_obstacle() override {
    restore_spill();
    update_publishing();
    role_->handle_store_obstacle();
    if (fleet_) fleet_->set_store_usable(!archive_monitor_->get_obstacle());
    read_stored_plan();
  }
  void handle_new_epoch() override { role_->handle_new_epoch(); }
  void handle_probe_end() override { receipt_issuer_->send_updates(); }

  void restore_spill() {
    if (archive_monitor_->is_store_identified())
      restore_spilled_payloads(*store_, std::bind_front(&NodeEngine::handle_restored_spill, this));
  }

  void update_publishing() {
    constexpr BitRate kNominalHandoverRate = BitRate::from_mbps(1000);
    const bool is_healthy = write_watchdog_->is_disk_writable() && !handover_->is_active() &&
                            !agent_.peers.has_failed_disk(agent_.context.self);
    // The store's fault may be brief, or affect every gateway. Waiting as long as the payloads would take to
    // move costs at most twice the better choice.
    agent_.peers.set_publishing(
        is_healthy && !archive_monitor_->get_obstacle(),
        is_healthy ? *compute_transmission_time(store_->get_used_bytes(), kNominalHandoverRate) : 0s);
  }

  // The store may be the only place that has the plan.
  void read_stored_plan() {
    if (!archive_monitor_->get_obstacle()) plan_issuer_->synchronize_with_store();
  }

  void handle_plan_change() {
    const NodeContext& context = agent_.context;
    agent_.link->set_plan(plans_.get_local_plan());
    if (context.cluster.has_crosslinks() && context.is_orbital(context.self))
      agent_.link->set_crosslink_plan(plans_.get_local_plan()->get_relay_plan().crosslinks);
    if (plan_issuer_) plan_issuer_->update_problems();
    role_->handle_plan_change(*plans_.get_local_plan());
  }

  void start_fleet_exchange(const EngineEnvironment& environment) {
    if (environment.membership == nullptr) return;
    fleet_.emplace(agent_, *environment.membership, environment.apply_membership,
                   archive_monitor_ ? environment.archive->get_object_store() : nullptr);
    if (archive_monitor_) fleet_->set_store_usable(!archive_monitor_->get_obstacle());
    agent_.peers.status_observers.add_observer(
        [this](NodeId peer, const PeerStatus&) { fleet_->handle_peer_status(peer); });
  }

  void start_plan_exchange(const EngineEnvironment& environment) {
    NodeContext& context = agent_.context;
    if (!context.is_gateway(context.self)) return;
    plan_issuer_.emplace(context, agent_.peers, plans_, plan_distributor_,
                         environment.archive->get_object_store());
    read_stored_plan();
    get_role<GatewayRole>("plan load", "an archive node")
        .get_sources()
        .summary_observers.add_observer([this](const NodeSummary& summary) {
          plan_issuer_->handle_reported_version(summary.node, summary.plan_version);
        });
  }

  // These contacts are how ground nodes know which gateways are reachable, and gateways which stations.
  void request_gateway_contacts() {
    const NodeContext& context = agent_.context;
    for (const NodeId peer : agent_.peers.list_other_ground_nodes()) {
      if (context.is_station(context.self) && context.is_gateway(peer)) agent_.link->maintain_contact(peer);
      if (!context.is_gateway(context.self)) continue;
      agent_.link->request_contact(
          peer, context.is_gateway(peer) ? MonotonicTime::max() : agent_.get_time() + kAnnouncementDuration);
    }
  }

  void start_monitors() {
    const NodeContext& context = agent_.context;
    if (context.is_gateway(context.self)) {
      pass_problems_.emplace(context, passes_, peer_problems_);
    } else {
      pass_recorder_.emplace(agent_, passes_, std::bind_front(&NodeRole::get_pass_load, role_.get()));
    }
    if (context.is_orbital(context.self)) return;
    reachability_.emplace(context, agent_.peers, peer_problems_,
                          std::bind_front(&NodeRole::is_out_of_service, role_.get()));
  }

  std::set<NodeId> list_out_of_service_nodes() const {
    std::set<NodeId> nodes;
    for (const NodeConfig& node : agent_.context.cluster.nodes) {
      if (role_->is_out_of_service(node.id)) nodes.insert(node.id);
    }
    return nodes;
  }

  void handle_scrub_result(const TransferId& id, const IntervalSet& lost_ranges) {
    CustodyEntry* entry = agent_.ledger.find_entry(id);
    if (entry == nullptr) return;
    agent_.ledger.record_release(*entry, lost_ranges, TraceEventType::kDiscarded);
    if (lost_ranges.empty()) agent_.ledger.raise_event(*entry, EntryEvent::kRangesStored);
  }

  void handle_restored_spill(const TransferId& id, const IntervalSet& recovered_ranges) {
    if (const CustodyEntry* entry = agent_.ledger.find_entry(id))
      agent_.ledger.record_trace(TraceEventType::kStored, *entry, kNoNode, recovered_ranges);
    handle_scrub_result(id, {});
  }

  Error make_role_error(std::string_view operation, std::string_view required_role) const {
    const NodeConfig& node = agent_.context.cluster.get_node(agent_.context.self);
    return {ErrorCode::kInvalidArgument,
            "{} requires {}, but {} has the role {}",
            operation,
            required_role,
            node.name,
            to_string(node.role)};
  }
  template <typename RequiredRole>
  RequiredRole& get_role(std::string_view operation, std::string_view required_role) {
    auto* role = dynamic_cast<RequiredRole*>(role_.get());
    if (role == nullptr) throw make_role_error(operation, required_role);
    return *role;
  }
  PushIntake& get_push_intake() { return get_role<OrbitalRole>("push", "an orbital node").get_push_intake(); }
  PublicationDriver& get_publication() {
    return get_role<GatewayRole>("ls", "an archive node").get_publication();
  }
  TransferEndpoint& get_endpoint(std::string_view operation) {
    return get_role<TransferEndpoint>(operation, "an orbital node or an archive node");
  }

  ProblemRegistry problems_;
  ProblemRegistry peer_problems_;  // They are not reported, because each node draws its own conclusions.
  std::unique_ptr<CustodyStore> store_;
  Catalog catalog_;
  CustodyAgent agent_;
  PlanKeeper plans_;
  PlanDistributor plan_distributor_{agent_, plans_};
  std::optional<PlanIssuer> plan_issuer_;
  std::optional<FleetDistributor> fleet_;
  TransmitInhibit inhibit_{agent_.context, *agent_.link};
  DiskMonitor disk_monitor_;
  HeapPrefaulter prefaulter_{agent_, plans_};
  StorageMonitor storage_monitor_{agent_.context, agent_.storage};
  PassHistory passes_{agent_.context};
  PassAuditor pass_auditor_{agent_.context, agent_.peers, passes_};
  std::optional<PassRecorder> pass_recorder_;
  std::optional<PassProblems> pass_problems_;
  std::optional<ReachabilityMonitor> reachability_;
  ReceiptKeeper receipts_{agent_.context, agent_.peers, agent_.router};
  std::optional<std::uint64_t> announced_attachment_id_;  // By any gateway, most recently.
  std::unique_ptr<ArchiveMonitor> archive_monitor_;
  std::optional<ReceiptIssuer> receipt_issuer_;
  std::optional<DiskProbe> disk_probe_;
  std::optional<WriteWatchdog> write_watchdog_;
  std::optional<GatewayHandover> handover_;
  std::unique_ptr<NodeRole> role_;
};

}  // namespace

std::unique_ptr<Engine> create_engine(const EngineEnvironment& environment) {
  return std::make_unique<NodeEngine>(environment);
}

}  // namespace obt
