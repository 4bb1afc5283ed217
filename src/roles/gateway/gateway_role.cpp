#include "roles/gateway/gateway_role.h"

#include "format/content/payload/byte_codecs.h"
#include "migration/deferred_deletions.h"

namespace obt {

GatewayRole::GatewayRole(const RoleServices& services, Archive& archive)
    : agent_(services.agent),
      catalog_(services.catalog),
      storage_monitor_(services.storage_monitor),
      archive_monitor_(*services.archive_monitor),
      encoder_(agent_.context.loop, *archive.get_object_store(), services.encoder_thread_count),
      payloads_(agent_.context, agent_.peers, agent_.ledger, catalog_, archive.get_object_store(), encoder_,
                std::bind_front(&ShardServer::start_lookup, &shards_)),
      sources_(agent_.context, agent_.peers, agent_.router, agent_.ledger, agent_.auditor, catalog_,
               services.passes, std::bind_front(&GatewayRole::handle_source_knowledge, this)),
      shards_(agent_.context, agent_.ledger, replies_, archive, catalog_, payloads_, sources_.get_summaries(),
              {std::bind_front(&PullSource::handle_availability_change, &pulls_),
               std::bind_front(&PullSource::finalize_content, &pulls_)}),
      command_log_(agent_.context.loop, agent_.context.random, agent_.context.problems, agent_.context.store,
                   *archive.get_object_store(), *this),
      decommissions_(agent_.context, agent_.peers, agent_.router, command_log_, *archive.get_object_store(),
                     [this] { handle_decommission_change(); }),
      scopes_(agent_, services.disk_monitor, services.file_plan, *archive.get_object_store(),
              archive_monitor_, decommissions_),
      survey_(agent_, decommissions_, scopes_, sources_.get_summaries(), services.disk_monitor,
              std::bind_front(&ChainService::handle_wait_change, &chains_)),
      vanished_files_(agent_.context.loop, agent_.context.problems, {catalog_, archive.get_object_store()},
                      agent_.context.cluster.get_node(agent_.context.self).name,
                      [this] { return publication_.get_recovery().has_compared_logs(); }),
      store_mirror_(services, archive.get_object_store(), sources_.get_summaries(),
                    std::bind_front(&PullSource::get_log_key, &pulls_)),
      publication_(services.get_publisher_environment(), archive, agent_.context, agent_.peers, agent_.router,
                   agent_.ledger, catalog_, statuses_, failures_, survey_, decommissions_, archive_monitor_,
                   store_mirror_, *this),
      space_(agent_.context, services.get_publisher_environment().file_system, *archive.get_object_store(),
             agent_.ledger, publication_.get_publisher(),
             {[this] { agent_.signals.broadcast_status(); },
              std::bind_front(&GatewayRole::handle_space_blockage, this)}),
      reconciler_(agent_.context, agent_.router, archive_monitor_, publication_.get_recovery(),
                  publication_.get_indexer(), catalog_, archive.get_object_store(),
                  publication_.get_publisher(),
                  [this](NodeId node) { return survey_.find_wait_reason(node).has_value(); }),
      recovered_files_(agent_.context, archive.get_object_store()),
      deletion_gate_(agent_.context, *services.receipt_issuer, sources_.get_summaries(),
                     *archive.get_object_store()),
      retention_(
          agent_.context, agent_.peers, catalog_, archive.get_object_store(),
          [this] {
            const std::optional<ArchiveObstacle>& obstacle = archive_monitor_.get_obstacle();
            return !publication_.is_catching_up() && (!obstacle || obstacle->is_store_full);
          },
          std::bind_front(&DeletionGate::get_clearance, &deletion_gate_)),
      bases_(agent_, catalog_, archive.get_object_store(), encoder_, statuses_, failures_, decommissions_,
             std::bind_front(&ChainService::is_history_known, &chains_),
             std::bind_front(&GatewayRole::is_catalog_current, this),
             std::bind_front(&GatewayRole::may_collect_bases, this)),
      spill_cleaner_(agent_.context, agent_.peers, fleet_, catalog_, archive.get_object_store(),
                     publication_.get_release_gate(),
                     std::bind_front(&GatewayRole::is_catalog_current, this)),
      pulls_(
          agent_.context, agent_.peers, agent_.router, agent_.ledger, agent_.auditor, statuses_, catalog_,
          sources_, shards_, command_log_,
          [this](NodeId node, const BootId& boot_id) {
            return chains_.is_history_known(node, boot_id) ? std::nullopt
                                                           : std::optional(chains_.explain_wait(node));
          },
          std::bind_front(&GatewayRole::handle_pull_log_end, this)),
      standbys_(agent_.context, agent_.peers, catalog_, archive.get_object_store(),
                {[this](NodeId node) {
                   return is_catalog_current() && (node == kNoNode || pulls_.has_history(node));
                 },
                 [this](NodeId node, const Submission& submission, StatusCallback callback,
                        ErrorCallback error_callback) {
                   pulls_.submit_ground_request({factory_.create_manifest(node, Direction::kPull, submission),
                                                 submission, std::move(callback), std::move(error_callback)});
                 },
                 [this](const TransferStatus& pull, StatusCallback callback, ErrorCallback error_callback) {
                   executor_.submit_command({.type = CommandType::kAbandon, .id = pull.id}, pull,
                                            std::move(callback), std::move(error_callback));
                 }}),
      recompressor_(agent_.context, agent_.peers, *archive.get_object_store(),
                    services.encoder_thread_count > 0 ? count_bzip3_threads() : 0,
                    std::bind_front(&GatewayRole::is_catalog_current, this)),
      commands_(agent_.context.loop, agent_.peers, agent_.router, agent_.ledger, sources_, statuses_,
                std::bind_front(&FailureDetector::find_failure, &failures_),
                std::bind_front(&PullSource::find_abandoned_prefix, &pulls_)),
      responder_(agent_.context, agent_.ledger, catalog_, sources_, storage_monitor_, archive_monitor_,
                 archive.get_object_store(), publication_, pulls_, logs_) {
  record_deferred_deletions(agent_.context.store, *archive.get_object_store());
  register_handlers();

  command_review_timer_.arm_after(1min);
}

void GatewayRole::submit_pull(NodeId orbital_node, const Submission& submission, StatusCallback callback,
                              ErrorCallback error_callback) {
  if (!agent_.context.is_orbital(orbital_node)) {
    throw Error(ErrorCode::kInvalidArgument, "{} is not an orbital node",
                agent_.context.get_name(orbital_node));
  }
  forwarder_.submit_request({factory_.create_manifest(orbital_node, Direction::kPull, submission), submission,
                             std::move(callback), std::move(error_callback)});
}

void GatewayRole::submit_data_set(NodeId orbital_node, const std::shared_ptr<DataSetRequest>& request,
                                  StatusCallback callback, ErrorCallback error_callback) {
  const Submission& submission = request->submission;
  Manifest manifest =
      factory_.create_data_set_manifest(orbital_node, submission, request->data_set.indices.count_bytes());
  forwarder_.submit_request(
      {std::move(manifest), submission, std::move(callback), std::move(error_callback), request});
}

void GatewayRole::execute_ground_request(GroundRequest request) {
  store_mirror_.get_required_mirror();  // Its exception also stops the later requests of the batch.
  request.callback = store_mirror_.confirm_before_reply(
      [this, node = request.manifest.orbital_node] { return pulls_.get_log_key(node); },
      std::move(request.callback), request.error_callback);
  pulls_.submit_ground_request(std::move(request));
}

// The owner lists the refusal, and logs it once its store works.
void GatewayRole::record_ground_refusal(TransferStatus refusal, StatusCallback callback) {
  set_final_time(refusal, agent_.get_wall_time());
  if (const NodeId owner = get_gateway(refusal.orbital_node); owner != agent_.context.self) {
    agent_.router.send_message(owner, StatusList{{refusal}});
  } else {
    pulls_.record_refusal(refusal);
  }
  statuses_.publish_final_status(refusal, *refusal.final_time);
  statuses_.reply_when_durable(refusal.id, std::move(callback));
}

void GatewayRole::complete_status(NodeId peer, PeerStatus& status) const {
  status.paused_pushes = space_.get_paused_pushes();
  std::ranges::copy(spill_gate_.get_paused_pushes(), std::back_inserter(status.paused_pushes));
  if (!agent_.context.is_station(peer)) return;
  status.is_spilling_slowly = is_spilling_slowly(agent_.context.store);
  status.service = command_log_.get_service(agent_.context.get_name(peer), peer);
  std::ranges::copy(eta_corrector_.get_unreachable_stations(),
                    std::back_inserter(status.unreachable_stations));
  status.scope_generation = scopes_.get_generation();
  status.decommissions = decommissions_.list_notices();
}

std::vector<NodeSummary> GatewayRole::list_summaries() const {
  std::vector<NodeSummary> summaries = sources_.list_summaries();
  summaries.insert(summaries.begin(), storage_monitor_.summarize_node());
  return summaries;
}

// A full store or disk ends can_publish(). Removing obsolete bases frees the store, and a disk that it
// shares.
bool GatewayRole::may_collect_bases() const {
  if (is_catalog_current()) return true;
  if (agent_.peers.has_failed_disk(agent_.context.self) || is_catching_up()) return false;
  if (const auto& obstacle = archive_monitor_.get_obstacle()) return obstacle->is_store_full;
  const CustodyStore& store = agent_.context.store;
  return is_disk_shared(store) && store.get_available_disk_bytes() < kMaximumSegmentBytes;
}

// A gateway that is not the owner forwards, like any custodian.
void GatewayRole::offer_to_owner(const CustodyEntry& entry) {
  const NodeId owner = get_gateway(entry.orbital_node);
  if (agent_.peers.is_open(owner)) agent_.flows.get_flow(owner).offer_entry(entry);
}

const Manifest* GatewayRole::select_manifest(const CustodyEntry& entry, NodeId peer) const {
  if (entry.direction == Direction::kPush && agent_.context.is_station(peer))
    return replicator_.select_manifest(entry, peer);
  if (peer != get_gateway(entry.orbital_node))
    return may_serve_pull(entry) ? demands_.select_reply(entry, peer) : nullptr;
  // The owner reads ground requests from the log. Only those of release 0.2.0 are signed, and may lack a
  // ticket.
  if (!entry.manifest || entry.manifest->signature == Signature{}) return nullptr;
  return entry.get_progress(peer).claim.manifest_revision < entry.get_manifest_revision() ? &*entry.manifest
                                                                                          : nullptr;
}

IntervalSet GatewayRole::select_ranges(const CustodyEntry& entry, NodeId peer) const {
  if (entry.direction == Direction::kPull) {
    const bool is_served = entry.find_content() != nullptr && !entry.is_abandonment_requested &&
                           !shards_.find_read_failure(entry.id) && may_serve_pull(entry);
    return is_served ? demands_.get_demanded_ranges(entry, peer) - entry.get_progress(peer).claim.ranges
                     : IntervalSet();
  }
  if (agent_.context.is_station(peer)) return rebuilder_.select_ranges(entry, peer);
  if (peer != get_gateway(entry.orbital_node) || agent_.peers.is_push_paused(peer, entry.manifest)) return {};
  return agent_.ledger.get_held_ranges(entry) - entry.get_progress(peer).claim.ranges;
}

bool GatewayRole::read_external_fragment(const CustodyEntry& entry, Range range,
                                         const ReadCallback& callback) {
  if (entry.direction == Direction::kPull) shards_.read_fragment(entry, range, callback);
  return entry.direction == Direction::kPull;
}

}  // namespace obt
