#include "push/sink/publication_driver.h"

#include "transfer/manifest_queries.h"

namespace obt {
namespace {

constexpr Duration kRefreshDelay = 100ms;

}  // namespace

PublicationDriver::PublicationDriver(const RoleServices& services, Archive& archive,
                                     StatusPublisher& statuses, SourceTracker& sources,
                                     FailureDetector& failures, ManifestCollector& collector)
    : agent_(services.agent),
      catalog_(services.catalog),
      statuses_(statuses),
      sources_(sources),
      failures_(failures),
      forks_(agent_, sources, collector),
      publisher_(create_archive_publisher(services.get_publisher_environment(), archive, *this)) {
  serve_manifest_queries(agent_);
  agent_.ledger.change_observers.add_observer(std::bind_front(&PublicationDriver::handle_change, this));
  sources_.report_observers.add_observer(std::bind_front(&PublicationDriver::add_missing_predecessors, this));
  // Another gateway may have decided a transfer and stopped before it told anyone.
  agent_.signals.query_observers.add_observer([this](NodeId peer, const CustodyQuery& query) {
    if (agent_.context.is_orbital(peer)) refresh_outcomes(peer);
    for (const TransferId& id : query.ids) {
      if (const CustodyEntry* entry = agent_.ledger.find_entry(id)) refresh_outcomes(entry->orbital_node);
    }
  });
  agent_.claims.signal_observers.add_observer([this](NodeId peer, const CustodySignal& signal) {
    const auto is_decided_elsewhere = [this](const Holding& holding) {
      return holding.is_released && !has_outcome(holding.id);
    };
    if (agent_.context.is_orbital(peer) && std::ranges::any_of(signal.holdings, is_decided_elsewhere))
      refresh_outcomes(peer);
  });
  agent_.peers.contact_observers.add_observer([this](NodeId peer, ContactState) {
    if (agent_.context.is_gateway(peer)) refresh_all_outcomes();
  });
}

std::string PublicationDriver::find_stream(const CustodyEntry& entry) const {
  for (const CustodyEntry* other : agent_.ledger.list_entries(entry.orbital_node)) {
    if (other->manifest &&
        (other->manifest->predecessor == entry.id || find_blocker(other->id) == entry.id)) {
      return other->manifest->stream;
    }
  }
  return {};
}

void PublicationDriver::handle_change(const CustodyEntry& entry) {
  if (is_obsolete(entry)) {
    agent_.context.loop.schedule_callback(agent_.get_time(),
                                          [this, id = entry.id] { release_if_obsolete(id); });
  } else if (entry.direction == Direction::kPush) {
    update_publisher(entry);
    supply_failed_pushes(entry);
  }
}

// An entry without manifest or data only tracks a missing predecessor, which is the owner's task.
bool PublicationDriver::is_obsolete(const CustodyEntry& entry) const {
  return agent_.ledger.is_empty(entry) &&
         agent_.peers.select_gateway(entry.orbital_node) != agent_.context.self;
}

void PublicationDriver::release_if_obsolete(const TransferId& id) {
  CustodyEntry* entry = agent_.ledger.find_entry(id);
  if (entry == nullptr || !is_obsolete(*entry)) return;
  agent_.ledger.release_entry(*entry);
  catalog_.erase_status(id);
}

void PublicationDriver::update_publisher(const CustodyEntry& entry) {
  const bool is_orphaned = sources_.get_knowledge(entry.id).is_orphaned;
  if (entry.manifest) {
    publisher_->add_manifest(*entry.manifest);
    publisher_->notify_progress(entry.id);
  } else if (!is_orphaned) {
    return;  // Even an abandonment waits for the manifest, which alone names the predecessor.
  } else if (const std::string stream = find_stream(entry); !stream.empty()) {
    add_placeholder(entry.id, entry.orbital_node, stream);
  } else {
    // Fragments that belong to no known stream and have no source can be discarded without a decision.
    if (entry.is_abandonment_requested) finalize_later(entry, TransferState::kAbandoned, 0);
    return;
  }
  if (is_orphaned) publisher_->mark_orphaned(entry.id);
  if (entry.is_abandonment_requested || entry.is_closed()) publisher_->request_abandonment(entry.id);
}

// Holds the position of a push whose manifest is lost. Ids ascend along a stream, so it follows the lower
// ones.
void PublicationDriver::add_placeholder(const TransferId& id, NodeId orbital_node,
                                        const std::string& stream) {
  Manifest placeholder{.id = id, .orbital_node = orbital_node, .stream = stream};
  for (const CustodyEntry* entry :
       list_stream_entries(agent_.ledger, orbital_node, Direction::kPush, stream)) {
    if (entry->id < id && !sources_.is_submitted_since_boot(entry->id)) placeholder.predecessor = entry->id;
  }
  publisher_->add_manifest(placeholder);
}

// Pushing the same file to the same stream again supplies a failed push.
void PublicationDriver::supply_failed_pushes(const CustodyEntry& entry) {
  const auto supply_if_equal = [&](const CustodyEntry& failed, const CustodyEntry& source) {
    if (source.manifest && source.direction == Direction::kPush && !failed_ids_.contains(source.id) &&
        source.orbital_node == failed.orbital_node && source.manifest->stream == failed.manifest->stream &&
        source.manifest->content->sha256 == failed.manifest->content->sha256 &&
        agent_.ledger.has_whole_payload(source)) {
      publisher_->supply_from_payload(failed.id, source.id);
    }
  };
  if (!entry.manifest || !failures_.find_failure(entry.id)) {
    failed_ids_.erase(entry.id);
    for (const TransferId& id : failed_ids_) supply_if_equal(*agent_.ledger.find_entry(id), entry);
  } else if (failed_ids_.insert(entry.id).second) {
    for (const CustodyEntry* source : agent_.ledger.list_entries(entry.orbital_node))
      supply_if_equal(entry, *source);
  }
}

// An entry for an unknown predecessor makes the gateway ask the source about it, and lets users abandon it.
void PublicationDriver::add_missing_predecessors(NodeId orbital_node) {
  for (const CustodyEntry* entry : agent_.ledger.list_entries(orbital_node)) {
    const std::optional<TransferId> blocker = publisher_->find_blocker(entry->id);
    if (!blocker) continue;
    if (!has_outcome(*blocker)) {
      agent_.ledger.ensure_entry(*blocker, orbital_node, Direction::kPush);
    } else if (entry->manifest && catalog_.find_status(*blocker)->state == TransferState::kAbandoned) {
      // It was abandoned while its stream was unknown, so the stream has no decision for it.
      add_placeholder(*blocker, orbital_node, entry->manifest->stream);
      publisher_->request_abandonment(*blocker);
    }
  }
}

void PublicationDriver::handle_final_notice(const MessageOrigin& origin, const FinalNotice& notice) {
  const bool is_from_gateway = agent_.context.is_gateway(origin.node);
  if (!is_final(notice.state) || !agent_.context.is_orbital(notice.orbital_node)) return;
  if (is_from_gateway) {
    refresh_outcomes(notice.orbital_node);
    refresh_timer_.arm_after(0s);  // A user who waited for the push may list it here next.
  }
  // The publication log lacks the outcomes of pushes that have neither manifest nor successor.
  const std::optional<TransferStatus> status = catalog_.find_status(notice.id);
  if (!status) return;
  const bool is_authoritative =
      is_from_gateway && status->name.empty() && notice.state == TransferState::kAbandoned;
  if (is_authoritative) {
    statuses_.finalize_status(*status, notice.state, notice.sequence, notice.time);
    release_transfer(notice.id);
  }
  // The sender may have lacked the manifest. This gateway has it, so it can record the decision in the log.
  CustodyEntry* entry = agent_.ledger.find_entry(notice.id);
  if (is_from_gateway && notice.state == TransferState::kAbandoned && entry != nullptr) {
    entry->is_abandonment_requested = true;
    agent_.ledger.mark_changed(*entry);
  }
}

// Change observers must not release an entry themselves.
void PublicationDriver::finalize_later(const CustodyEntry& entry, TransferState state,
                                       std::uint64_t sequence) {
  statuses_.finalize_status(statuses_.describe_entry(entry), state, sequence, agent_.get_wall_time());
  agent_.context.loop.schedule_callback(agent_.get_time(), [this, id = entry.id] { release_transfer(id); });
}

void PublicationDriver::handle_outcome(const PublicationOutcome& outcome) {
  const CustodyEntry* entry = agent_.ledger.find_entry(outcome.manifest.id);
  if (entry != nullptr && outcome.state == TransferState::kVisible) order_verifier_.record_proofs(*entry);
  statuses_.publish_outcome(outcome);
  release_transfer(outcome.manifest.id);
}

void PublicationDriver::release_transfer(const TransferId& id) {
  CustodyEntry* entry = agent_.ledger.find_entry(id);
  if (entry == nullptr) return;
  std::set<NodeId> recipients = agent_.peers.get_open_gateways();
  for (const auto& [peer, progress] : entry->peers) {
    if (agent_.peers.is_open(peer)) recipients.insert(peer);
  }
  recipients.insert(entry->orbital_node);
  for (const NodeId recipient : recipients) statuses_.send_final_notice(recipient, id);
  failed_ids_.erase(id);
  agent_.ledger.release_entry(*entry);
}

void PublicationDriver::handle_corrupt_ranges(const TransferId& id, const IntervalSet& ranges) {
  CustodyEntry* entry = agent_.ledger.find_entry(id);
  if (entry == nullptr) return;
  agent_.ledger.release_ranges(*entry, ranges, TraceEventType::kDiscarded);
  for (const auto& [peer, progress] : entry->peers) agent_.signals.schedule_signal(peer, id);
}

void PublicationDriver::handle_failure(const TransferId& id, const std::string& reason) {
  if (const CustodyEntry* entry = agent_.ledger.find_entry(id))
    failures_.record_permanent_failure(*entry, reason);
}

void PublicationDriver::refresh_outcomes(NodeId orbital_node) {
  unrefreshed_nodes_.insert(orbital_node);
  refresh_timer_.arm_after(kRefreshDelay);
}

void PublicationDriver::refresh_all_outcomes() {
  for (const NodeId node : agent_.context.cluster.list_nodes(Role::kOrbital)) refresh_outcomes(node);
}

}  // namespace obt
