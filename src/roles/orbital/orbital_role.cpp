#include "roles/orbital/orbital_role.h"

#include "roles/common/command_checks.h"
#include "roles/common/priority_register.h"
#include "roles/common/pull/deferred_request.h"

namespace obt {

OrbitalRole::OrbitalRole(const RoleServices& services)
    : agent_(services.agent),
      catalog_(services.catalog),
      storage_monitor_(services.storage_monitor),
      schedule_(agent_.context, *agent_.link, agent_.peers, agent_.ledger, agent_.storage, services.plans,
                statuses_),
      inbox_space_(agent_.context.loop, services.file_system, agent_.ledger, agent_.storage, catalog_),
      inbox_(services.get_publisher_environment(), agent_.context.boot_id, agent_.ledger, replies_, catalog_,
             statuses_, schedule_, registry_, inbox_space_, agent_.context.problems),
      bases_(agent_.context, services.file_system, agent_.ledger, agent_.storage, catalog_,
             services.encoder_thread_count),
      base_supplier_(agent_.context, services.file_system, agent_.router, agent_.ledger, catalog_, bases_,
                     registry_, chain_, std::bind_front(&OrbitalRole::abandon_push, this)),
      standby_pruner_(agent_.context, services.file_system, catalog_),
      neighbors_(agent_, services.file_system, replies_, statuses_, inbox_, inbox_space_, bases_,
                 services.filter_served_fragment),
      outcome_witness_(agent_.context, agent_.router, agent_.ledger, catalog_, services.receipts),
      refusals_(agent_.context, agent_.router, agent_.ledger, catalog_, statuses_),
      reporter_(agent_.context, agent_.peers, agent_.router, agent_.ledger, statuses_, refusals_,
                services.passes, [this] { return OrbitalRole::list_summaries().front(); }) {
  inbox_.get_bases().set_copy_lister([this] { return bases_.list_held_copies(); });
  inbox_.handle_visible_pull = [this](CustodyEntry& entry) {
    neighbors_.handle_visible_pull(entry);
    standby_pruner_.handle_visible_pull(*entry.manifest);
  };
  offers_.handle_awaited_request = std::bind_front(&DeferredPulls::expedite_stream, &deferred_pulls_);
  inbox_.abandon_deferred_predecessors = [this](const Abandonment& request) {
    if (deferred_pulls_.contains(request.id)) deferred_pulls_.abandon_predecessors(request);
  };
  intake_.shortage_observers.add_observer([this] { inbox_space_.recount_files(); });
  registry_.registration_observers.add_observer([this](const CustodyEntry& entry) {
    if (is_supply_stream(entry.manifest->stream)) statuses_.schedule_updates();
    if (entry.direction != Direction::kPush) return;
    downlink_.add_new_push(entry);
    pass_bidder_.schedule_update();
    notices_.add_push(entry);
    neighbors_.add_push(entry);
    stale_pushes_.add_push(entry);
  });
  statuses_.attribution_observers.add_observer([this](TransferStatus& status) {
    if (const CustodyEntry* entry = agent_.ledger.find_entry(status.id))
      status.abandoned_by = entry->manifest->outcome.abandoned_by;
  });
  schedule_.find_obstacle = [this](const Manifest& manifest) {
    if (manifest.direction != Direction::kPush) return find_path_obstacle();
    std::optional<Reason> reason = chain_.get_wait_reason();
    if (!reason || !has_unknown_duration(reason->code)) reason = chain_.find_upload_blockage(manifest);
    return reason ? reason : find_path_obstacle();
  };
  agent_.context.link_obstacles.change_observers.add_observer([this] { statuses_.schedule_updates(); });
  chain_.wait_observers.add_observer([this] { statuses_.schedule_updates(agent_.context.self); });
  agent_.router.add_handler<FinalNotice>(
      [this, &receipts = services.receipts](const MessageOrigin& origin, const FinalNotice& notice) {
        if (receipts.accept_receipt(origin, notice.receipt)) handle_final_notice(origin, notice);
      });
  agent_.router.add_handler<CommandList>([this](const MessageOrigin& origin, const CommandList& list) {
    if (!agent_.context.is_gateway(origin.node)) return;
    if (!list.is_partial) {
      for (const auto& [id, reason] : std::exchange(push_failures_, {})) statuses_.schedule_update(id);
    }
    for (const TransferCommand& command : list.commands) handle_command(command);
  });
  agent_.context.listener = this;
  // These must precede the engine's PassRecorder and FleetDistributor, and a listener follows all observers.
  agent_.peers.contact_observers.add_observer(std::bind_front(&OrbitalRole::apply_contact_change, this));
  agent_.peers.status_observers.add_observer(std::bind_front(&OrbitalRole::apply_peer_status, this));
}

void OrbitalRole::handle_entry_events(CustodyEntry& entry, const EntryEvents& events) {
  using enum EntryEvent;
  // A step may release the entry.
  const auto is_due = [&, id = entry.id, address = &entry](EntryEvents triggers) {
    return events.intersects(triggers) && agent_.ledger.find_entry(id) == address;
  };
  if (is_due({kClaimChanged, kSendAborted, kAuditDue})) bypass_.count_bytes(entry);
  if (is_due(kSendEvents)) {
    if (entry.direction == Direction::kPush) pass_bidder_.handle_sendable_push();
    downlink_.offer_entry(entry);
  }
  if (is_due(kHoldingEvents)) pull_planner_.handle_holding_change(entry);
}

void OrbitalRole::handle_entry_release(const CustodyEntry& entry) {
  base_supplier_.handle_release(entry);
  bypass_.handle_release(entry);
  downlink_.handle_release(entry);
  notices_.remove_push(entry.id);
  reporter_.handle_release(entry);
}

void OrbitalRole::handle_custody_signal(NodeId peer, const CustodySignal& signal) {
  const bool is_gateway = agent_.context.is_gateway(peer);
  if (agent_.context.is_station(peer)) bypass_.handle_station_signal(peer, signal);
  if (is_gateway && signal.query_nonce != 0) downlink_.resend_missing_manifests(peer, signal);
  if (is_gateway && agent_.auditor.is_query_recent(signal.query_nonce)) {
    bypass_.handle_gateway_reply(peer, signal);
    revoker_.revoke_silent_custodians(signal);
  }
  notices_.handle_reply(peer, signal);
  last_signal_time_ = agent_.get_wall_time();
}

void OrbitalRole::apply_contact_change(NodeId peer, ContactState state) {
  bypass_.handle_contact_change(peer, state);
  downlink_.offer_all_entries();
  pull_planner_.handle_contact_state(peer, state);
  ground_obstacles_.handle_contact_change(peer);
  reporter_.handle_gateway_change();
  statuses_.schedule_updates();
}

void OrbitalRole::apply_peer_status(NodeId peer, const PeerStatus& status) {
  chain_.handle_peer_status(peer, status);
  base_reporter_.schedule_offers();
  bypass_.handle_peer_status(peer, status);
  offers_.schedule_report();
  pull_planner_.handle_peer_status(peer);
  ground_obstacles_.handle_status(peer, status);
  reporter_.handle_gateway_change();
}

void OrbitalRole::submit_pull(NodeId orbital_node, const Submission& submission, StatusCallback callback,
                              ErrorCallback) {
  if (orbital_node != agent_.context.self) {
    throw Error(ErrorCode::kInvalidArgument, "only an archive node can request a pull for node {}",
                agent_.context.get_name(orbital_node));
  }
  if (deferred_pulls_.must_defer(submission)) return deferred_pulls_.submit_request(submission, callback);
  inbox_.submit_pull(submission, callback);
}

void OrbitalRole::abandon_transfer(const Abandonment& request, StatusCallback callback, ErrorCallback) {
  const TransferId& id = request.id;
  CustodyEntry* entry = agent_.ledger.find_entry(id);
  if (deferred_pulls_.contains(id)) {
    deferred_pulls_.abandon_request(request);
    if (!entry->is_closed()) return statuses_.reply_when_final(id, std::move(callback));
  }
  const bool is_open = entry != nullptr && !entry->is_closed();
  if (is_open) registry_.record_abandoning_token(*entry, request.token_name);
  if (is_open && entry->direction == Direction::kPull) {
    inbox_.abandon_pull(*entry);
    statuses_.reply_when_final(id, std::move(callback));
    return;
  }
  if (is_open) abandon_push(*entry);
  statuses_.reply_when_durable(id, std::move(callback));
}

// The archive abandons the pushes that this disk lacks.
void OrbitalRole::abandon_predecessors(const Abandonment& request, StatusCallback callback, ErrorCallback) {
  const TransferId& id = request.id;
  CustodyEntry* entry = agent_.ledger.find_entry(id);
  if (deferred_pulls_.contains(id)) {
    deferred_pulls_.abandon_predecessors(request);
  } else if (entry != nullptr && entry->direction == Direction::kPush) {
    for (CustodyEntry* other : list_predecessors(*entry)) {
      if (other->is_closed()) continue;
      registry_.record_abandoning_token(*other, request.token_name);
      abandon_push(*other);
    }
    registry_.revise_manifest(*entry,
                              [](Manifest& manifest) { manifest.order.abandons_predecessors = true; });
  } else if (entry != nullptr && !entry->is_closed()) {
    inbox_.abandon_predecessors(*entry, request.token_name);
  } else if (const std::optional<TransferStatus> status = catalog_.find_status(id)) {
    require_no_predecessors(catalog_, *status);
  }
  statuses_.reply_when_durable(id, std::move(callback));
}

// The manifests' links end at a push whose abandonment the archive has confirmed.
std::vector<CustodyEntry*> OrbitalRole::list_predecessors(const CustodyEntry& push) {
  std::vector<CustodyEntry*> entries = agent_.ledger.list_entries(agent_.context.self);
  std::erase_if(entries, [&](const CustodyEntry* other) {
    return other->direction != Direction::kPush || other->manifest->stream != push.manifest->stream ||
           other->submission_index >= push.submission_index;
  });
  std::ranges::sort(entries, std::greater(), &CustodyEntry::submission_index);
  return entries;
}

void OrbitalRole::abandon_push(CustodyEntry& entry) {
  registry_.revise_manifest(entry,
                            [](Manifest& manifest) { manifest.outcome.state = TransferState::kAbandoned; });
  // The archive may then have published the file, and it alone can decide.
  if (downlink_.may_archive_have_file(entry)) return;
  statuses_.publish_outcome(
      {.manifest = *entry.manifest, .state = TransferState::kAbandoned, .time = agent_.get_wall_time()});
  agent_.ledger.release_payload(entry);
}

// The new push needs the space now, also if the archive has yet to decide the outcome of this one.
void OrbitalRole::supersede_push(CustodyEntry& entry, const std::string& token_name) {
  registry_.revise_manifest(entry, [&](Manifest& manifest) {
    manifest.outcome.abandoned_by = token_name;
    manifest.outcome.is_superseded = true;
  });
  abandon_push(entry);
  if (!agent_.ledger.get_held_ranges(entry).empty()) agent_.ledger.release_payload(entry);
  if (is_released(entry.id)) bases_.release_transfer(entry.id);
}

void OrbitalRole::set_priority(const TransferId& id, std::int32_t priority, StatusCallback callback,
                               ErrorCallback) {
  CustodyEntry* entry = agent_.ledger.find_entry(id);
  if (entry != nullptr && !entry->is_closed()) {
    registry_.revise_manifest(*entry, [&](Manifest& manifest) { manifest.priority = priority; });
    if (deferred_pulls_.contains(id)) deferred_pulls_.apply_priority(id);
    schedule_.add_entry(*entry);
  }
  statuses_.reply_when_durable(id, std::move(callback));
}

std::vector<NodeSummary> OrbitalRole::list_summaries() const {
  NodeSummary summary = storage_monitor_.summarize_node();
  summary.push_backlog_bytes = schedule_.get_backlog_bytes(Direction::kPush);
  summary.pull_backlog_bytes = schedule_.get_backlog_bytes(Direction::kPull);
  summary.omitted_push_stations = schedule_.list_rejecting_stations(Direction::kPush);
  summary.omitted_pull_stations = schedule_.list_rejecting_stations(Direction::kPull);
  summary.payload_version = kLatestPayloadVersion;
  summary.encrypts_pushes = agent_.context.keys.find_payload_public_key().has_value();
  return {summary};
}

bool OrbitalRole::admit_manifest(const Manifest& manifest) {
  return agent_.ledger.find_entry(manifest.id) != nullptr;
}

bool OrbitalRole::admit_fragment(NodeId, const PayloadDescriptor& descriptor, Range) {
  const CustodyEntry* entry = agent_.ledger.find_entry(descriptor.id);
  return entry != nullptr && !is_deferred_request(*entry->manifest) &&
         pull_reserver_.admit_fragment(*entry, descriptor);
}

IntervalSet OrbitalRole::select_evictable_ranges(const CustodyEntry& entry) const {
  if (entry.direction != Direction::kPush) return {};
  return agent_.ledger.get_held_ranges(entry) & entry.unite_ranges([&](NodeId peer, const PeerProgress&) {
    // Only a station pins what it signals as replicated.
    return agent_.context.is_station(peer) ? entry.get_confirmed_ranges(peer) : IntervalSet();
  });
}

void OrbitalRole::handle_final_notice(const MessageOrigin& origin, const FinalNotice& notice) {
  if (!agent_.context.is_gateway(origin.node) || !is_final(notice.state)) return;
  refusals_.acknowledge_refusal(notice.id);
  if (const CustodyEntry* entry = agent_.ledger.find_entry(notice.id);
      entry != nullptr && entry->direction == Direction::kPull && entry->is_closed() &&
      overrides_outcome(entry->manifest->outcome.state, notice.state)) {
    return agent_.ledger.commit_changes(
        [this, gateway = origin.node, id = notice.id] { statuses_.send_final_notice(gateway, id); });
  }
  notices_.handle_notice(origin.node, notice);
}

void OrbitalRole::apply_final_notice(const FinalNotice& notice) {
  CustodyEntry* entry = agent_.ledger.find_entry(notice.id);
  if (entry == nullptr) return;
  if (entry->direction == Direction::kPush) {
    TransferStatus status = describe_manifest(*entry->manifest);
    if (status.abandoned_by.empty()) status.abandoned_by = notice.abandoned_by;
    status.is_order_unproven = notice.is_order_unproven;
    // During a rename, the gateway that published the file may have had another name for this node.
    if (notice.receipt &&
        (notice.state == TransferState::kVisible || notice.state == TransferState::kRecovered))
      status.node_name =
          notice.node_name.empty() ? Path(notice.receipt->log).filename().string() : notice.node_name;
    statuses_.finalize_status(std::move(status), notice.state, notice.sequence, notice.time);
    push_failures_.erase(notice.id);
    if (notice.state == TransferState::kVisible) {
      chain_.record_publication(*entry->manifest);
      bases_.mark_visible(notice.id, notice.sequence);
    }
  }
  if (deferred_pulls_.contains(notice.id)) return deferred_pulls_.adopt_outcome(notice);
  if (entry->direction == Direction::kPull && !entry->is_closed())
    return inbox_.adopt_outcome(*entry, notice);
  if (auto status = catalog_.find_status(notice.id); entry->direction == Direction::kPull && status &&
                                                     is_final(status->state) &&
                                                     overrides_outcome(notice.state, status->state)) {
    status->reason = explain_lost_outcome(notice.state);
    catalog_.amend_status(*std::move(status));
  }
  agent_.ledger.release_entry(*entry);
}

void OrbitalRole::handle_command(const TransferCommand& command) {
  const Manifest& manifest = command.manifest;
  validate_manifest(manifest);
  if (manifest.orbital_node != agent_.context.self || is_released(manifest.id) ||
      is_final(manifest.outcome.state))
    return;
  CustodyEntry* entry = agent_.ledger.find_entry(manifest.id);
  if (entry == nullptr || entry->is_closed()) return;
  push_failures_.erase(entry->id);
  if (entry->direction == Direction::kPush && command.failure) push_failures_[entry->id] = *command.failure;
  push_wait_reasons_.erase(entry->id);
  if (command.wait_reason) push_wait_reasons_.edit(*entry) = *command.wait_reason;
  statuses_.schedule_update(entry->id);
  // The gateway's manifest is newer than this node's only if this disk has lost that revision.
  const PriorityRegister priority =
      command.requested_priority
          ? PriorityRegister{*command.requested_priority, command.priority_version, command.priority_revision}
          : get_priority_register(manifest);
  if (priority.is_newer_than(get_priority_register(*entry->manifest)) &&
      (command.requested_priority || priority.version != entry->manifest->priority_version)) {
    registry_.revise_manifest(*entry, [&](Manifest& revised) {
      revised.revision = std::max({revised.revision, manifest.revision, priority.revision});
      revised.priority = priority.priority;
      revised.priority_version = priority.version;
    });
    if (deferred_pulls_.contains(entry->id)) deferred_pulls_.apply_priority(entry->id);
    schedule_.add_entry(*entry);
  }
  if (!command.is_abandonment_requested || entry->direction != Direction::kPull) return;
  if (!deferred_pulls_.contains(entry->id))
    return inbox_.apply_abandonment(*entry, command.abandoned_prefix, command.abandoned_by);
  deferred_pulls_.abandon_request({entry->id, command.abandoned_by});
  if (command.abandoned_prefix)
    inbox_.abandon_deferred_predecessors({command.abandoned_prefix->successor_id, command.abandoned_by});
}

}  // namespace obt
