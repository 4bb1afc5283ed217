#include "roles/gateway/push/publication_driver.h"

#include "archive/publication/node_publisher.h"

namespace obt {

bool can_release_copies(const Catalog& catalog, const TransferId& id) {
  const std::optional<TransferStatus> status =
      catalog.has_final_status(id) ? catalog.find_status(id) : std::nullopt;
  return status && is_final(get_reported_state(*status));
}

PublicationDriver::PublicationDriver(const PublisherEnvironment& environment, Archive& archive,
                                     const NodeContext& context, PeerTable& peers, Ledger& ledger,
                                     Catalog& catalog, StatusPublisher& statuses, FailureDetector& failures,
                                     GroundSurvey& survey, DecommissionList& decommissions,
                                     ArchiveMonitor& monitor)
    : context_(context),
      peers_(peers),
      ledger_(ledger),
      catalog_(catalog),
      statuses_(statuses),
      failures_(failures),
      survey_(survey),
      decommissions_(decommissions),
      monitor_(monitor),
      publisher_(std::make_unique<Publisher>(environment, static_cast<PublisherClient&>(*this),
                                             archive.get_object_store())),
      indexer_(context.loop, context.problems, catalog, archive.get_object_store(), *publisher_,
               context.get_name(context.self)),
      recovery_(context, monitor, catalog, archive.get_object_store(), *publisher_) {
  // A stopped gateway takes custody of decided pushes too.
  release_scan_.start();
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital))
    publisher_->get_node(node).refresh_outcomes([this] { release_scan_.start(); });
  monitor_.obstacle_observers.add_observer([this] { release_scan_.start(); });
  recovery_.completion_observers.add_observer([this] {
    release_scan_.start();
    // handle_outcome() does not report a missing file of a former name, whose copy may be here already.
    ownership_scan_.start();
  });
  // A missing file can return without a decision, while this gateway collects a copy.
  indexer_.return_observers.add_observer([this] { release_scan_.start(); });
  using enum EntryEvent;
  ledger_.subscribe({kCreated, kManifestChanged, kRangesStored, kRangesDropped, kRequestChanged},
                    std::bind_front(&PublicationDriver::update_publisher, this));
  ledger_.subscribe({kCreated}, std::bind_front(&PublicationDriver::release_if_deleted, this));
  failures_.change_observers.add_observer(std::bind_front(&PublicationDriver::handle_failure_change, this));
  peers_.ownership_observers.add_observer([this] {
    for (const TransferId& id : publisher_->list_missing_ids()) track_missing_push(id);
    ownership_scan_.start();
  });
  decommissions.change_observers.add_observer([this] { refresh_logs(); });
  // Until a renamed node's log is moved, another gateway may publish in the log of its former name, which no
  // publisher of this gateway reads. The move notifies chain_observers.
  chain_observers.add_observer([this](NodeId node) {
    if (publisher_->get_node(node).has_former_name()) indexer_.index_logs([] {});
  });
}

bool PublicationDriver::may_release_transfer(Direction direction, NodeId orbital_node) const {
  return monitor_.get_failed_receipts().empty() && monitor_.has_recovered_stored_epoch() &&
         (direction == Direction::kPull ||
          (monitor_.has_current_store() && publisher_->has_read_log(orbital_node)));
}

void PublicationDriver::refresh_logs() {
  for (const NodeId node : context_.cluster.list_nodes(Role::kOrbital))
    publisher_->get_node(node).refresh_outcomes();
  status_scan_.start();
}

void PublicationDriver::handle_recovery(NodeId gateway, std::uint64_t epoch) {
  if (!monitor_.has_recovered(gateway)) refresh_logs();
  monitor_.record_recovery(gateway, epoch);
}

std::vector<NodeId> PublicationDriver::list_unrecovered_gateways() const {
  std::vector<NodeId> gateways = context_.cluster.list_nodes(Role::kArchive);
  std::erase_if(gateways, [this](NodeId gateway) {
    return gateway == context_.self || monitor_.has_recovered(gateway) ||
           decommissions_.is_decommissioned(gateway);
  });
  return gateways;
}

// The publisher may skip old batches, which the indexer then reads.
void PublicationDriver::refresh_catalog(const std::string& node_name, std::function<void()> callback) {
  if (!publisher_->list_log_ends().contains(node_name)) return indexer_.index_logs(std::move(callback));
  publisher_->get_node(context_.cluster.get_node(node_name).id)
      .refresh_outcomes([this, callback = std::move(callback)] { indexer_.index_logs(callback); });
}

void PublicationDriver::abandon_predecessors(CustodyEntry& entry) {
  predecessor_abandonments_.edit(entry) = true;
  ledger_.raise_event(entry, EntryEvent::kRequestChanged);
}

// The archive has lost the push's file, and no complete copy remains.
bool PublicationDriver::has_failed_recovery(const CustodyEntry& entry) const {
  return failures_.find_failure(entry.id) && catalog_.has_final_status(entry.id);
}

void PublicationDriver::update_publisher(CustodyEntry& entry) {
  // Only the owner hears whether the node still holds a missing file, so only it collects the copy.
  if (entry.direction == Direction::kPush && !is_owner(entry.orbital_node) &&
      catalog_.has_final_status(entry.id) && !has_outcome(entry.id)) {
    publisher_->remove_manifest(entry.id);
    return ledger_.release_entry(entry);
  }
  if (has_failed_recovery(entry)) {
    publisher_->remove_manifest(entry.id);
    return release_transfer(entry.id);
  }
  if (!entry.manifest) return update_missing_push(entry);
  if (entry.direction == Direction::kPull) return;
  publisher_->add_manifest(*entry.manifest);
  publisher_->notify_progress(entry.id);
  if (entry.is_abandonment_requested || entry.is_closed()) publisher_->request_abandonment(entry.id);
  if (entry.manifest->abandons_predecessors || predecessor_abandonments_.contains(entry.id))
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
    release_transfer(entry.id);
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
    // It was abandoned while its stream was unknown, so the stream has no decision for it.
    publisher_->add_manifest(missing->manifest);
    publisher_->request_abandonment(id);
  }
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
  loss_scan_.start(orbital_node);
  chain_observers.notify_observers(orbital_node);
}

void PublicationDriver::handle_obstacle(NodeId orbital_node, const TransferId& id, const Obstacle& obstacle) {
  if (obstacle.id) track_missing_push(*obstacle.id);
  if (const CustodyEntry* entry = ledger_.find_entry(id)) {
    statuses_.schedule_update(id);
    obstacle_observers.notify_observers(*entry, obstacle.kind);
  } else if (obstacle.kind != ObstacleKind::kNone) {
    status_scan_.start(orbital_node);  // The push is abandoned, so a successor shows the obstacle.
  }
}

void PublicationDriver::handle_failure_change(CustodyEntry& entry) {
  if (has_failed_recovery(entry)) return ledger_.raise_event(entry, EntryEvent::kRequestChanged);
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
    supply_scan_.start(entry.orbital_node);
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
  // During a rolling rename, the sender has another name for the node.
  if (notice.receipt && notice.receipt->log.starts_with(kPublicationLogsKey) &&
      notice.receipt->log != format_log_key(Direction::kPush, context_.get_name(notice.orbital_node)))
    refresh_catalog(Path(notice.receipt->log).filename(), [] {});
  // The publication log lacks the abandonment of a push that had neither manifest nor successor.
  if (notice.state != TransferState::kAbandoned) return;
  const std::optional<TransferStatus> status = catalog_.find_status(notice.id);
  CustodyEntry* entry = ledger_.find_entry(notice.id);
  if (status && status->name.empty() && (entry == nullptr || !entry->manifest)) {
    statuses_.finalize_status(*status, notice.state, notice.sequence, notice.time);
    release_transfer(notice.id);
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
  } else if (outcome.is_missing || outcome.state == TransferState::kRecovered) {
    indexer_.index_logs([] {});  // Only the indexer replaces a status that is in the database alone.
  }
  statuses_.publish_outcome(outcome);
  outcome_observers.notify_observers(outcome);
  // A remaining copy of a missing file is behind the stream's cursor, so the publisher writes it to
  // recovered/.
  if (const CustodyEntry* entry = ledger_.find_entry(outcome.manifest.id); entry && outcome.is_missing)
    return ledger_.raise_event(*entry, EntryEvent::kRequestChanged);
  release_transfer(outcome.manifest.id);
  // Its successor now waits for what the abandoned push waits for.
  if (outcome.state == TransferState::kAbandoned && outcome.sequence == 0)
    status_scan_.start(outcome.manifest.orbital_node);
}

void PublicationDriver::load_outcomes(const std::vector<TransferId>& ids,
                                      const std::function<void()>& callback) {
  const auto release_decided_transfers = [this, ids, callback] {
    for (const TransferId& id : ids) {
      if (has_outcome(id)) release_transfer(id);
    }
    callback();
  };
  std::vector<TransferId> loaded_ids = ids;
  for (const TransferId& id : ids) {
    const CustodyEntry* entry = ledger_.find_entry(id);
    if (entry && entry->manifest && entry->manifest->predecessor)
      loaded_ids.push_back(*entry->manifest->predecessor);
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
  blockage_observers.notify_observers(
      *entry,
      is_blocked ? std::optional(Reason{ReasonCode::kStoreUnavailable, error->what()}) : std::nullopt);
}

void PublicationDriver::release_transfer(const TransferId& id) {
  CustodyEntry* entry = ledger_.find_entry(id);
  if (entry == nullptr || (!may_release_transfer(entry->direction, entry->orbital_node) && has_outcome(id)))
    return;
  OBT_CHECK(catalog_.has_final_status(id));
  if (catalog_.find_status(id)->state == TransferState::kVisible) publisher_->remove_manifest(id);
  std::set<NodeId> recipients = peers_.get_open_gateways();
  for (const auto& [peer, progress] : entry->peers) {
    if (peers_.is_open(peer)) recipients.insert(peer);
  }
  recipients.insert(entry->orbital_node);
  for (const NodeId recipient : recipients) statuses_.send_final_notice(recipient, id);
  if (const Content* content = entry->find_content()) failed_pushes_.erase({content->sha256, id});
  ledger_.release_entry(*entry);
}

// A missing file can return and be deleted between two checks of the indexer. Its status in memory then keeps
// is_missing, so a late manifest creates an entry that no node will complete.
void PublicationDriver::release_if_deleted(const CustodyEntry& entry) {
  if (entry.direction != Direction::kPush || !catalog_.has_final_status(entry.id) || has_outcome(entry.id))
    return;
  read_stored_status(entry.id, [this](const TransferStatus& status) {
    if (status.is_deleted && !status.is_missing && catalog_.has_final_status(status.id) &&
        may_release_transfer(status.direction, status.orbital_node))
      release_transfer(status.id);
  });
}

// `callback` gets an empty status if the catalog cannot be read.
void PublicationDriver::read_stored_status(const TransferId& id,
                                           const std::function<void(const TransferStatus&)>& callback) {
  const auto status = std::make_shared<TransferStatus>();
  context_.loop.submit_work(
      WorkLane::kRequest,
      [this, id, status] { *status = catalog_.read_status(id).value_or(TransferStatus()); },
      [status, callback](const std::optional<Error>&) { callback(*status); });
}

void PublicationDriver::handle_corrupt_ranges(const TransferId& id, const IntervalSet& ranges) {
  CustodyEntry* entry = ledger_.find_entry(id);
  if (entry == nullptr) return;
  ledger_.release_ranges(*entry, ranges, TraceEventType::kDiscarded);
  corruption_observers.notify_observers(*entry);
}

// The delta of a missing file is kept, because its base may return, until that file is abandoned. Only the
// catalog's database learns of that.
void PublicationDriver::handle_missing_base(const TransferId& id) {
  CustodyEntry* entry = ledger_.find_entry(id);
  if (entry == nullptr) return;
  if (catalog_.has_final_status(id) && failures_.has_source_lost(*entry)) {
    read_stored_status(id, [this](const TransferStatus& status) {
      if (!status.is_deleted) return;
      catalog_.amend_status(status);
      release_transfer(status.id);
    });
  }
  missing_base_observers.notify_observers(*entry);
}

void PublicationDriver::handle_failure(const TransferId& id, const std::string& reason) {
  if (CustodyEntry* entry = ledger_.find_entry(id))
    failures_.record_permanent_failure(*entry, {ReasonCode::kContentInvalid, reason});
}

}  // namespace obt
