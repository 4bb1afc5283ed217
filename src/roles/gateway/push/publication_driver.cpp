#include "roles/gateway/push/publication_driver.h"

#include <spdlog/spdlog.h>

#include "archive/publication/node_publisher.h"
#include "archive/status/status_text.h"
#include "format/manifest/payload_secrets.h"

namespace obt {

PublicationDriver::PublicationDriver(const PublisherEnvironment& environment, Archive& archive,
                                     const NodeContext& context, PeerTable& peers, MessageRouter& router,
                                     Ledger& ledger, Catalog& catalog, StatusPublisher& statuses,
                                     FailureDetector& failures, GroundSurvey& survey,
                                     DecommissionList& decommissions, ArchiveMonitor& monitor,
                                     MirrorDriver& mirror, PublicationListener& listener)
    : context_(context),
      peers_(peers),
      router_(router),
      ledger_(ledger),
      catalog_(catalog),
      statuses_(statuses),
      failures_(failures),
      survey_(survey),
      decommissions_(decommissions),
      monitor_(monitor),
      listener_(listener),
      store_(archive.get_object_store()),
      publisher_(std::make_unique<Publisher>(environment, static_cast<PublisherClient&>(*this),
                                             archive.get_object_store())),
      indexer_(context.loop, context.problems, catalog, archive.get_object_store(), *publisher_,
               context.cluster, context.get_name(context.self),
               [this](const TransferId& id) {
                 statuses_.adopt_final_status(id);
                 request_release(id);
               }),
      // handle_outcome() does not report a missing file of a former name, whose copy may be here already.
      recovery_(context, monitor, catalog, archive.get_object_store(), *publisher_,
                [this] {
                  entry_scan_.start();
                  tracking_job_.schedule_attempt();
                }),
      release_gate_(context, ledger, catalog, statuses, monitor, mirror, archive.get_object_store(),
                    std::bind_front(&PublicationDriver::handle_file_state, this)) {}

bool PublicationDriver::has_outcome(const TransferId& id) const {
  const std::optional<TransferStatus> status =
      catalog_.has_final_status(id) ? catalog_.find_status(id) : std::nullopt;
  return status && is_final(get_reported_state(*status));
}

void PublicationDriver::refresh_logs() {
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital)) {
    if (publisher_->find_node(node) != nullptr) read_log(node);
  }
  status_scan_.start();
}

void PublicationDriver::read_log(NodeId orbital_node) {
  if (context_.is_orbital(orbital_node)) publisher_->get_node(orbital_node).refresh_outcomes();
}

void PublicationDriver::schedule_read(NodeId orbital_node) {
  constexpr Duration kReadDelay = 100ms;
  outdated_nodes_.insert(orbital_node);
  read_timer_.arm_after(kReadDelay);
}

// During a rolling rename, another gateway has another name for the node.
NodePublisher* PublicationDriver::find_publisher(NodeId orbital_node, const std::string& log_key) const {
  NodePublisher* publisher = publisher_->find_node(orbital_node);
  return publisher != nullptr && publisher->get_log_key() == log_key ? publisher : nullptr;
}

void PublicationDriver::read_up_to(NodeId orbital_node, const Receipt& end) {
  NodePublisher* publisher = find_publisher(orbital_node, end.log);
  if (publisher == nullptr) return indexer_.index_up_to(Path(end.log).filename(), end.position);
  if (publisher->get_log_end() < end.position.next_index) publisher->refresh_outcomes();
}

void PublicationDriver::apply_batch(const LogEnd& log) {
  auto commit = decode_record<CommitRecord>(log.end.log, log.record);
  if (NodePublisher* publisher = find_publisher(log.orbital_node, log.end.log))
    return publisher->apply_batch(log.start, log.end.position, commit);
  const std::string name = Path(log.end.log).filename();
  if (!context_.is_orbital(log.orbital_node) || name != context_.get_name(log.orbital_node))
    return indexer_.index_up_to(name, log.end.position);
  for (const Decision& decision : commit.decisions) {
    // Only a publisher applies several decisions of one push in the order of the log.
    if (catalog_.has_final_status(decision.manifest.id)) return read_log(log.orbital_node);
    if (const auto outcome = to_outcome(decision, name, *store_)) handle_outcome(*outcome);
  }
  indexer_.add_batches(name, log.end.position, {std::move(commit)});
}

void PublicationDriver::handle_batches(NodeId orbital_node, const std::string& node_name,
                                       const LogPosition& start, const BatchSegment& segment) {
  indexer_.add_batches(node_name, segment.end, segment.records);
  if (peers_.get_open_gateways().empty() || !(segment.is_appended || is_owner(orbital_node))) return;
  send_log_end(peers_, router_, peers_.get_open_gateways(),
               {orbital_node,
                {format_log_key(Direction::kPush, node_name), segment.end},
                start,
                segment.is_appended ? encode_record(segment.records.front()) : Bytes()});
}

void PublicationDriver::handle_recovery(NodeId gateway, std::uint64_t epoch) {
  if (!monitor_.has_recovered(gateway)) refresh_logs();
  monitor_.record_recovery(gateway, epoch);
}

std::vector<NodeId> PublicationDriver::list_unrecovered_gateways() const {
  if (monitor_.is_promotion_epoch()) return {};
  std::vector<NodeId> gateways = context_.cluster.list_nodes(Role::kArchive);
  std::erase_if(gateways, [this](NodeId gateway) {
    return gateway == context_.self || monitor_.has_recovered(gateway) ||
           decommissions_.is_decommissioned(gateway);
  });
  return gateways;
}

// The publisher may skip old batches, which the indexer then reads.
void PublicationDriver::refresh_catalog(const std::string& node_name, std::function<void()> callback) {
  if (!publisher_->list_log_ends().contains(node_name)) {
    indexer_.request_read(node_name);
    return indexer_.index_logs(std::move(callback));
  }
  publisher_->get_node(context_.cluster.get_node(node_name).id)
      .refresh_outcomes([this, callback = std::move(callback)] { indexer_.index_logs(callback); });
}

void PublicationDriver::abandon_predecessors(CustodyEntry& entry) {
  predecessor_abandonments_.edit(entry) = true;
  ledger_.raise_event(entry, EntryEvent::kRequestChanged);
}

void PublicationDriver::handle_ownership_change() {
  track_missing_pushes();
  entry_scan_.start();
  if (catalog_.get_unmirrored_count() > 0) tracking_job_.schedule_attempt();
}

// An entry makes the owner ask for the copies of an unmirrored push, and so notice if none remains.
JobAttempt PublicationDriver::prepare_unmirrored_tracking() {
  if (!monitor_.is_promotion_epoch()) return {};
  const auto ids = std::make_shared<std::vector<TransferId>>();
  const auto track_pushes = [this, ids] {
    for (const TransferId& id : *ids) {
      const std::optional<TransferStatus> push = catalog_.find_status(id);
      if (!push || !is_unmirrored(*push) || !is_owner(push->orbital_node)) continue;
      ledger_.ensure_entry(id, push->orbital_node, Direction::kPush);
      request_release(id);
    }
  };
  return {[this, ids] {
            catalog_.visit_statuses(
                [&](const TransferStatus& push) {
                  if (is_unmirrored(push)) ids->push_back(push.id);
                },
                {.direction = Direction::kPush, .states = {TransferState::kQueued}});
          },
          [this, ids, track_pushes] { catalog_.load_statuses(*ids, track_pushes); }};
}

void PublicationDriver::track_missing_pushes() {
  for (const TransferId& id : publisher_->list_missing_ids()) track_missing_push(id);
}

void PublicationDriver::review_entry(CustodyEntry& entry) {
  track_lost_predecessor(entry);
  handle_entry_change(entry);
}

void PublicationDriver::handle_entry_change(CustodyEntry& entry) {
  if (entry.direction == Direction::kPull || !catalog_.has_final_status(entry.id))
    return submit_to_publisher(entry);
  // Only the last fragment of a watched push permits a new action.
  if (!release_gate_.is_watched(entry.id) || ledger_.has_whole_payload(entry)) request_release(entry.id);
}

void PublicationDriver::submit_to_publisher(CustodyEntry& entry) {
  if (!entry.manifest) return update_missing_push(entry);
  if (entry.direction == Direction::kPull) return;
  publisher_->add_manifest(*entry.manifest);
  publisher_->notify_progress(entry.id);
  if (entry.is_abandonment_requested || entry.is_closed()) publisher_->request_abandonment(entry.id);
  if (entry.manifest->order.abandons_predecessors || predecessor_abandonments_.contains(entry.id))
    publisher_->abandon_predecessors(entry.id);
  supply_failed_pushes(entry);
}

void PublicationDriver::update_missing_push(CustodyEntry& entry) {
  // An entry without manifest or data only tracks a missing push, which is the owner's task.
  if (ledger_.is_empty(entry) && !is_owner(entry.orbital_node)) {
    catalog_.erase_status(entry.id);
    return ledger_.release_entry(entry);
  }
  if (entry.direction != Direction::kPush || !entry.is_abandonment_requested) return;
  const std::optional<MissingPush> missing = publisher_->find_missing_push(entry.id);
  const bool is_lost = failures_.has_source_lost(entry);
  if (missing && (missing->is_predecessor_known || is_lost)) {
    publisher_->add_manifest(missing->manifest);
    publisher_->request_abandonment(entry.id);
  } else if (is_lost) {
    // Fragments that belong to no known stream and have no source can be discarded without a decision.
    statuses_.finalize_status(statuses_.describe_entry(entry), TransferState::kAbandoned, 0,
                              context_.get_wall_time());
    request_release(entry.id);
  }
}

// An entry makes the gateway ask the source about the push, and lets users abandon it.
void PublicationDriver::track_missing_push(const TransferId& id) {
  const std::optional<MissingPush> missing = publisher_->find_missing_push(id);
  if (!missing || !is_owner(missing->manifest.orbital_node)) return;
  if (!catalog_.has_final_status(id)) {
    const CustodyEntry* entry = ledger_.ensure_entry(id, missing->manifest.orbital_node, Direction::kPush);
    if (entry != nullptr && entry->is_abandonment_requested)
      ledger_.raise_event(*entry, EntryEvent::kRequestChanged);
  } else if (catalog_.find_status(id)->state == TransferState::kAbandoned) {
    abandon_missing_push(id);  // It was abandoned while its stream was unknown.
  } else if (catalog_.find_status(id)->is_missing) {
    // A promoted mirror lacked it. Any gateway may record its abandonment in the deletion log.
    constexpr Duration kDeletionPollInterval = 2s;
    release_gate_.request_read(id);
    missing_push_timer_.arm_after(kDeletionPollInterval);
  }
}

// Gives the stream a decision for an abandoned push, if a successor waits for one.
void PublicationDriver::abandon_missing_push(const TransferId& id) {
  std::optional<MissingPush> missing = publisher_->find_missing_push(id);
  if (!missing || !is_owner(missing->manifest.orbital_node)) return;
  // Its predecessor may be abandoned too, and then only the catalog has that id.
  if (const std::optional<TransferStatus> push = catalog_.find_status(id); push && push->sequence > 1) {
    CatalogPage page;
    try {
      page = catalog_.list_statuses({.node_name = push->node_name,
                                     .direction = Direction::kPush,
                                     .stream = push->stream,
                                     .sequence = push->sequence - 1});
    } catch (const Error& error) {
      spdlog::warn("the abandonment of {} waits for the catalog: {}", to_string(id), error.what());
      return missing_push_timer_.arm_after(1s);
    }
    const ChainPosition& position = missing->manifest.order.position;
    for (const TransferStatus& earlier : page.statuses) {
      if (earlier.position.chain == position.chain && earlier.position.index + 1 == position.index)
        missing->manifest.order.predecessor = earlier.id;
    }
  }
  publisher_->add_manifest(missing->manifest);
  publisher_->request_abandonment(id);
}

// The operator sees every lost predecessor at once, and not each only when it is first in its stream.
void PublicationDriver::track_lost_predecessor(const CustodyEntry& entry) {
  if (!failures_.has_source_lost(entry)) return;
  const Obstacle obstacle = publisher_->find_obstacle(entry.id);
  if (obstacle.kind == ObstacleKind::kMissingManifest && obstacle.id && !has_outcome(*obstacle.id) &&
      is_owner(entry.orbital_node))
    ledger_.ensure_entry(*obstacle.id, entry.orbital_node, Direction::kPush);
}

void PublicationDriver::handle_chain_decisions(NodeId orbital_node) {
  entry_scan_.start(orbital_node);
  // Until a renamed node's log is moved, another gateway may publish in the log of its former name, which no
  // publisher of this gateway reads. The move is a chain decision.
  if (publisher_->get_node(orbital_node).has_former_name()) indexer_.index_logs([] {});
  listener_.handle_chain_decisions(orbital_node);
}

void PublicationDriver::handle_obstacle(NodeId orbital_node, const TransferId& id, const Obstacle& obstacle) {
  if (obstacle.id) track_missing_push(*obstacle.id);
  if (const CustodyEntry* entry = ledger_.find_entry(id)) {
    statuses_.schedule_update(id);
    listener_.handle_stream_obstacle(*entry, obstacle.kind);
  } else if (obstacle.kind != ObstacleKind::kNone) {
    status_scan_.start(orbital_node);  // The push is abandoned, so a successor shows the obstacle.
  }
}

void PublicationDriver::handle_failure_change(CustodyEntry& entry) {
  if (catalog_.has_final_status(entry.id)) return request_release(entry.id);
  statuses_.schedule_update(entry.id);
  if (!entry.manifest) {
    if (entry.is_abandonment_requested) ledger_.raise_event(entry, EntryEvent::kRequestChanged);
    return;
  }
  track_lost_predecessor(entry);
  const std::pair key(entry.manifest->content->sha256, entry.id);
  if (!failures_.find_failure(entry.id)) {
    failed_pushes_.erase(key);
  } else if (failed_pushes_.insert(key).second) {
    entry_scan_.start(entry.orbital_node);
  }
}

// Pushing the same file to the same stream again supplies a failed push.
void PublicationDriver::supply_failed_pushes(const CustodyEntry& source) {
  if (source.direction != Direction::kPush || !source.manifest || failures_.find_failure(source.id)) return;
  const Sha256Digest& sha256 = source.manifest->content->sha256;
  for (auto key = failed_pushes_.lower_bound({sha256, {}});
       key != failed_pushes_.end() && key->first == sha256; ++key) {
    const CustodyEntry* failed = ledger_.find_entry(key->second);
    if (failed != nullptr && failed->orbital_node == source.orbital_node &&
        failed->manifest->stream == source.manifest->stream && ledger_.has_whole_payload(source))
      publisher_->supply_from_payload(failed->id, source.id);
  }
}

void PublicationDriver::handle_final_notice(const MessageOrigin& origin, const FinalNotice& notice) {
  if (!context_.is_gateway(origin.node)) return;

  if (catalog_.find_status(notice.id) && !catalog_.has_final_status(notice.id)) read_log(notice.orbital_node);
  // The publication log lacks the abandonment of a push that had neither manifest nor successor.
  if (notice.state != TransferState::kAbandoned) return;
  const std::optional<TransferStatus> status = catalog_.find_status(notice.id);
  CustodyEntry* entry = ledger_.find_entry(notice.id);
  if (status && status->name.empty() && (entry == nullptr || !entry->manifest)) {
    statuses_.finalize_status(*status, notice.state, notice.sequence, notice.time);
    request_release(notice.id);
    track_missing_push(notice.id);
  } else if (entry != nullptr) {
    // The sender may have lacked the manifest. This gateway has it, so it can record the decision in the log.
    entry->is_abandonment_requested = true;
    ledger_.save_entry(*entry);
    ledger_.raise_event(*entry, EntryEvent::kRequestChanged);
  }
}

void PublicationDriver::handle_outcome(const PublicationOutcome& outcome) {
  // After a restore, the log can hold another outcome than the one that this gateway has recorded.
  if (const auto known = catalog_.find_status(outcome.manifest.id); known && is_final(known->state)) {
    const TransferStatus logged = describe_outcome(outcome);
    // index_log() can end a loss in the database while `known` still has is_missing set.
    if (known->state != logged.state || known->sequence != logged.sequence || known->is_missing ||
        logged.is_missing)
      catalog_.amend_status(logged);
    if (outcome.is_own_commit && known->is_missing && outcome.fingerprint != 0)
      indexer_.finish_republication(logged);
  } else if (outcome.is_missing || outcome.state == TransferState::kRecovered) {
    indexer_.index_logs([] {});  // Only the indexer replaces a status that is in the database alone.
  }
  statuses_.publish_outcome(outcome);
  listener_.handle_push_outcome(outcome);
  if (outcome.is_own_commit && release_gate_.record_own_commit(outcome.manifest.id)) {
    release_push(outcome.manifest.id);
  } else {
    request_release(outcome.manifest.id);
  }
  // Its successor now waits for what the abandoned push waits for.
  if (outcome.state == TransferState::kAbandoned && outcome.sequence == 0)
    status_scan_.start(outcome.manifest.orbital_node);
}

void PublicationDriver::load_outcomes(const std::vector<TransferId>& ids,
                                      const std::function<void()>& callback) {
  const auto release_decided_transfers = [this, ids, callback] {
    for (const TransferId& id : ids) {
      if (has_outcome(id)) request_release(id);
    }
    callback();
  };
  std::vector<TransferId> loaded_ids = ids;
  for (const TransferId& id : ids) {
    const CustodyEntry* entry = ledger_.find_entry(id);
    if (entry && entry->manifest && entry->manifest->order.predecessor)
      loaded_ids.push_back(*entry->manifest->order.predecessor);
  }
  indexer_.index_logs([=, this] { catalog_.load_statuses(loaded_ids, release_decided_transfers); });
}

bool PublicationDriver::is_sequence_used(const std::string& node_name, const std::string& stream,
                                         std::uint64_t sequence) const {
  const CatalogQuery query{
      .node_name = node_name, .direction = Direction::kPush, .stream = stream, .sequence = sequence};
  return !catalog_.list_statuses(query).statuses.empty();
}

// The monitor reports a store that is closed or unavailable.
void PublicationDriver::handle_store_error(NodeId orbital_node, const std::optional<TransferId>& id,
                                           const std::optional<Error>& error) {
  report_store_error(context_.problems, id ? to_string(*id) : context_.get_name(orbital_node),
                     monitor_.get_obstacle() ? std::nullopt : error);
  id ? statuses_.schedule_update(*id) : status_scan_.start(orbital_node);
  const CustodyEntry* entry = id ? ledger_.find_entry(*id) : nullptr;
  if (entry == nullptr) return;
  const bool is_blocked = error && (error->get_code() == ErrorCode::kStorageExhausted ||
                                    error->get_code() == ErrorCode::kAlreadyExists);
  listener_.handle_store_blockage(
      *entry,
      is_blocked ? std::optional(Reason{ReasonCode::kStoreUnavailable, error->what()}) : std::nullopt);
}

void PublicationDriver::request_release(const TransferId& id) {
  const CustodyEntry* entry = ledger_.find_entry(id);
  if (entry != nullptr && entry->direction == Direction::kPush) release_gate_.request_read(id);
}

void PublicationDriver::handle_file_state(const StoredFileState& state) {
  CustodyEntry* entry = ledger_.find_entry(state.push.id);
  if (entry == nullptr) {
    if (state.push.is_missing && state.condition == FileCondition::kDeleted)
      abandon_missing_push(state.push.id);
    return;
  }
  if (allows_release(state.condition)) return release_push(entry->id);
  if (state.condition == FileCondition::kLost) return republish_lost_file(*entry);
  publisher_->remove_manifest(entry->id);  // The copy stays until an operator has dealt with the file.
}

void PublicationDriver::republish_lost_file(CustodyEntry& entry) {
  if (failures_.find_failure(entry.id)) {  // No complete copy remains.
    if (const auto push = catalog_.find_status(entry.id); push && is_unmirrored(*push))
      catalog_.amend_status(copy_with_missing_flag(*push, true));
    return release_push(entry.id);
  }
  // A push that the promoted mirror lacked was never released, so even a part of it may count as a copy.
  if (is_owner(entry.orbital_node) || ledger_.has_whole_payload(entry) || monitor_.is_promotion_epoch())
    return submit_to_publisher(entry);
  // Only the owner hears whether the node still holds the rest, so only it collects a copy.
  publisher_->remove_manifest(entry.id);
  ledger_.release_entry(entry);
}

// Drops this gateway's copy, and tells the other holders to drop theirs.
void PublicationDriver::release_push(TransferId id) {
  CustodyEntry* entry = ledger_.find_entry(id);
  if (entry == nullptr) return;
  OBT_CHECK(catalog_.has_final_status(id));
  // An abandoned push keeps its position until it has a sequence number.
  if (catalog_.find_status(id)->state != TransferState::kAbandoned) publisher_->remove_manifest(id);
  std::set<NodeId> recipients;
  // The publication log tells the other gateways, but may lack an abandonment.
  if (catalog_.find_status(id)->state == TransferState::kAbandoned) recipients = peers_.get_open_gateways();
  for (const auto& [peer, progress] : entry->peers) {
    if (peers_.is_open(peer)) recipients.insert(peer);
  }
  recipients.insert(entry->orbital_node);
  for (const NodeId recipient : recipients) statuses_.send_final_notice(recipient, id);
  if (const Content* content = entry->find_content()) failed_pushes_.erase({content->sha256, id});
  ledger_.release_entry(*entry);
}

std::shared_ptr<const PayloadCipher> PublicationDriver::create_cipher(const Manifest& manifest) const {
  const std::optional<PayloadSecret> secret = open_push_secret(manifest, context_.keys);
  if (!secret) throw make_missing_key_error(*manifest.encryption);
  return std::make_shared<PayloadCipher>(*secret, manifest.content->payload_sha256);
}

void PublicationDriver::handle_corrupt_ranges(const TransferId& id, const IntervalSet& ranges) {
  CustodyEntry* entry = ledger_.find_entry(id);
  if (entry == nullptr) return;
  ledger_.release_ranges(*entry, ranges, TraceEventType::kDiscarded);
  listener_.handle_discarded_ranges(*entry);
}

void PublicationDriver::handle_missing_base(const TransferId& id) {
  if (CustodyEntry* entry = ledger_.find_entry(id)) listener_.handle_missing_base(*entry);
}

void PublicationDriver::handle_failure(const TransferId& id, const std::string& reason) {
  if (CustodyEntry* entry = ledger_.find_entry(id))
    failures_.record_permanent_failure(*entry, {ReasonCode::kContentInvalid, reason});
}

}  // namespace obt
