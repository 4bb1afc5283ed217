#include "roles/station/station_role.h"

#include "archive/status/link_reason.h"
#include "roles/station/push/survey_responder.h"

namespace obt {
namespace {

constexpr Duration kStatusInterval = 1s;
constexpr Duration kBacklogStatusInterval = 200ms;
// With less backlog than this, the rate to the gateway shows the demand and not the backhaul.
constexpr Duration kSaturatedBacklogTime = 300ms;
// Contact time is scarcer than storage, so a push that its gateway has paused crosses the downlink until this
// fraction of the storage is left. The second fraction is for a node that ignores the pause, as 0.4.0 does.
constexpr double kPausingStorageFraction = 0.5;
constexpr double kRejectingStorageFraction = 0.25;
constexpr Duration kPauseStatusDelay = 10ms;

}  // namespace

StationRole::StationRole(const RoleServices& services)
    : agent_(services.agent),
      catalog_(services.catalog),
      storage_monitor_(services.storage_monitor),
      scope_(agent_, services.disk_monitor, services.file_plan),
      reporter_(agent_.context, agent_.peers, agent_.router, services.passes,
                [this] { return StationRole::list_summaries().front(); }) {
  agent_.router.add_handler<FileNotice>([this](const MessageOrigin& origin, const FileNotice& notice) {
    if (!agent_.context.is_gateway(origin.node)) return;
    for (const TransferId& id : notice.missing_ids) released_pushes_.remove_push(id);
  });
  services.passes.change_observers.add_observer([this](const PassRecord& pass) {
    if (pass.is_open) return_detector_.sample_link(pass.node);
  });
  serve_survey_queries(agent_.context, agent_.router, agent_.ledger, scope_);
  agent_.router.add_handler<FinalNotice>(
      [this, &receipts = services.receipts](const MessageOrigin& origin, const FinalNotice& notice) {
        if (!receipts.accept_receipt(origin, notice.receipt)) return;
        handle_final_notice(origin, notice);
        // A release that outlasts its receipt would hide a rollback, and keep the source from resending.
        if (released_pushes_.contains_push(notice.id)) receipts.flush_receipts();
      });
  agent_.claims.acknowledgment_observers.add_observer(
      std::bind_front(&PushForwarder::record_acknowledgment, &forwarder_));
  forwarder_.replication_observers.add_observer(std::bind_front(&SignalMerger::record_change, &merger_));
  agent_.context.listener = this;
  // These must precede the engine's PassRecorder and FleetDistributor, and a listener follows all observers.
  agent_.peers.contact_observers.add_observer(std::bind_front(&StationRole::apply_contact_change, this));
  agent_.peers.status_observers.add_observer(std::bind_front(&StationRole::apply_peer_status, this));
}

void StationRole::handle_entry_events(CustodyEntry&, const EntryEvents& events) {
  if (events.intersects(kHoldingEvents)) reporter_.schedule_report();
}

void StationRole::handle_entry_release(const CustodyEntry& entry) {
  catalog_.erase_status(entry.id);
  reporter_.schedule_report();
}

void StationRole::handle_custody_signal(NodeId peer, const CustodySignal& signal) {
  release_empty_pushes(peer, signal);
  shard_cache_.release_unknown_pulls(peer, signal);
}

void StationRole::apply_contact_change(NodeId peer, ContactState state) {
  shard_cache_.handle_contact_state(peer, state);
  merger_.handle_contact_change(peer, state);
  if (agent_.context.is_gateway(peer)) reporter_.handle_gateway_contact(peer, state);
  status_timer_.arm_after(kBacklogStatusInterval);
  scope_.handle_contact_change(peer, state);
}

void StationRole::apply_peer_status(NodeId peer, const PeerStatus& status) {
  drain_.handle_peer_status(peer, status);
  return_detector_.handle_peer_status(peer, status);
  if (agent_.context.is_gateway(peer)) scope_.handle_generation(peer, status.scope_generation);
}

void StationRole::handle_ownership_change() {
  shard_cache_.handle_ownership_change();
  statuses_.schedule_updates();
}

bool StationRole::set_draining(bool is_draining) {
  drain_.set_draining(is_draining);
  return drain_.is_drain_pending();
}

std::vector<NodeSummary> StationRole::list_summaries() const {
  NodeSummary summary = storage_monitor_.summarize_node();
  summary.is_draining = forwarder_.is_draining();
  summary.push_backlog_bytes = forwarder_.get_backlog_bytes();
  return {summary};
}

std::uint64_t StationRole::get_acceptable_bytes(NodeId peer, Direction direction) const {
  if (agent_.peers.has_failed_disk(agent_.context.self)) return 0;
  if ((forwarder_.is_draining() || drain_.is_out_of_service()) && direction == Direction::kPush) return 0;
  const std::uint64_t obtainable_bytes = agent_.storage.get_obtainable_bytes();
  if (direction == Direction::kPull || agent_.context.is_orbital(peer)) return obtainable_bytes;
  return std::min(obtainable_bytes, subtract_saturating(forwarder_.get_pinnable_bytes(),
                                                        agent_.context.store.get_pending_bytes()));
}

bool StationRole::is_storage_below(double free_fraction) const {
  return agent_.storage.get_obtainable_bytes() < free_fraction * agent_.storage.get_capacity_bytes();
}

bool StationRole::admit_manifest(const Manifest& manifest) {
  return !drain_.is_out_of_service() || is_pull_reply(manifest);
}

bool StationRole::admit_fragment(NodeId peer, const PayloadDescriptor& descriptor, Range range) {
  if (scope_.awaits_record(peer)) return false;
  const CustodyEntry* entry = agent_.ledger.find_entry(descriptor.id);
  if (entry != nullptr && agent_.context.is_orbital(peer) && forwarder_.is_paused(*entry)) {
    if (is_storage_below(kPausingStorageFraction)) status_timer_.arm_after(kPauseStatusDelay);
    if (is_storage_below(kRejectingStorageFraction)) return false;
  }
  return range.size() <= get_acceptable_bytes(peer, descriptor.direction) &&
         agent_.storage.evict_until_free(range.size());
}

std::uint64_t StationRole::get_credit_bytes(NodeId peer) const {
  if (scope_.awaits_record(peer)) return 0;
  const std::uint64_t acceptable_bytes =
      get_acceptable_bytes(peer, agent_.context.is_gateway(peer) ? Direction::kPull : Direction::kPush);
  return std::max(acceptable_bytes / agent_.receiver.count_active_senders(peer),
                  std::min<std::uint64_t>(acceptable_bytes, kMaximumSegmentBytes));
}

void StationRole::complete_status(NodeId peer, PeerStatus& status) const {
  status.gateway = get_gateway(peer);
  status.is_draining = forwarder_.is_draining() || drain_.is_out_of_service();
  if (agent_.context.is_gateway(peer)) {
    status.service = drain_.get_report();
    status.returned_nodes = return_detector_.list_returned_nodes(peer);
  }
  status.free_units = get_acceptable_bytes(peer, Direction::kPush) / kLoadUnitBytes;
  status.lacks_pull_storage = get_acceptable_bytes(peer, Direction::kPull) < kMaximumSegmentBytes;
  BitRate rate = replicator_.get_saturated_rate();
  for (const NodeId gateway : agent_.peers.get_open_gateways()) {
    if (agent_.get_flow(gateway).is_sending())
      rate.bits_per_second += agent_.link->get_status(gateway).send_rate.bits_per_second;
  }
  const bool has_gateway = status.gateway != kNoNode;
  if (agent_.context.is_orbital(peer)) status.cannot_publish = !agent_.peers.can_publish(status.gateway);
  if (const PeerStatus* gateway = agent_.peers.find_status(status.gateway);
      gateway != nullptr && agent_.context.is_orbital(peer)) {
    status.unreachable_stations = gateway->unreachable_stations;
    for (const PausedPushes& pushes : gateway->paused_pushes) {
      if (pushes.orbital_node == peer && is_storage_below(kPausingStorageFraction))
        status.paused_pushes.push_back(pushes);
    }
  }
  const std::uint64_t backlog_bytes =
      has_gateway ? forwarder_.get_backlog_bytes() : replicator_.get_unreplicated_bytes();
  status.backlog_units = backlog_bytes / kLoadUnitBytes;
  if (!has_gateway) status.backhaul = BitRate{};
  if (rate > BitRate{} && backlog_bytes > compute_capacity_bytes(rate, kSaturatedBacklogTime))
    (has_gateway ? status.backhaul : status.replication_rate) = rate;
}

void StationRole::complete_signal(NodeId recipient, CustodySignal& signal) const {
  if (agent_.context.is_orbital(recipient)) signal.forwarding_delay = forwarder_.estimate_forwarding_delay();
  if (signal.forwarding_delay) signal.nominal_delay = forwarder_.compute_nominal_delay();
}

void StationRole::complete_claim(const CustodyEntry& entry, NodeId recipient, Claim& claim) const {
  if (entry.direction == Direction::kPush) forwarder_.complete_claim(entry, recipient, claim);
}

IntervalSet StationRole::select_evictable_ranges(const CustodyEntry& entry) const {
  return entry.direction == Direction::kPush ? forwarder_.select_evictable_ranges(entry)
                                             : shard_cache_.select_evictable_ranges(entry);
}

const Manifest* StationRole::select_manifest(const CustodyEntry& entry, NodeId peer) const {
  return agent_.context.is_orbital(peer) ? demands_.select_reply(entry, peer)
                                         : forwarder_.select_manifest(entry, peer);
}

IntervalSet StationRole::select_ranges(const CustodyEntry& entry, NodeId peer) const {
  if (entry.direction == Direction::kPush) return forwarder_.select_ranges(entry, peer);
  if (shard_cache_.is_withheld(entry)) return {};
  return demands_.get_demanded_ranges(entry, peer) & agent_.ledger.get_held_ranges(entry);
}

void StationRole::handle_final_notice(const MessageOrigin& origin, const FinalNotice& notice) {
  CustodyEntry* entry = agent_.ledger.find_entry(notice.id);
  if (entry == nullptr || !agent_.context.is_gateway(origin.node)) return;
  if (entry->direction == Direction::kPull) return deduplicator_.release_pull(*entry);
  released_pushes_.add_push(notice.id, notice.receipt.value_or(Receipt()).position.epoch);
  agent_.ledger.release_entry(*entry);
}

// No final notice will come for a push of which neither this station nor its gateway has anything left.
void StationRole::release_empty_pushes(NodeId peer, const CustodySignal& signal) {
  for (const Holding& holding : signal.holdings) {
    if (holding.is_released || holding.manifest_revision != 0 || !holding.segments.empty()) continue;
    CustodyEntry* entry = agent_.ledger.find_entry(holding.id);
    if (entry != nullptr && entry->direction == Direction::kPush &&
        peer == get_gateway(entry->orbital_node) && agent_.ledger.is_empty(*entry)) {
      agent_.ledger.release_entry(*entry);
    }
  }
}

void StationRole::describe_transfer(const CustodyEntry& entry, TransferStatus& status) const {
  // A station that prefetches a pull has only the archive's reply.
  if (const Manifest* reply = entry.manifest ? nullptr : replies_.find_reply(entry.id)) {
    status.stream = reply->stream;
    status.name = reply->get_resolved_name();
  }
  IntervalSet crossed_ranges = entry.get_progress(entry.orbital_node).claim.ranges;
  if (entry.direction == Direction::kPush)
    crossed_ranges = entry.get_claimed_ranges() | agent_.ledger.get_held_ranges(entry);
  status.custody_bytes = crossed_ranges.count_bytes();
  const NodeId next_hop =
      entry.direction == Direction::kPush ? get_gateway(entry.orbital_node) : entry.orbital_node;
  if (const std::optional<Reason> reason = replies_.find_missing_object_reason(entry)) {
    status.state = TransferState::kFailed;
    status.reason = *reason;
  } else if (!agent_.peers.can_publish(next_hop) && agent_.peers.is_open(next_hop)) {
    status.reason = explain_impaired_gateway(agent_.context.get_name(next_hop));
  } else if (forwarder_.is_paused(entry)) {
    status.reason = {ReasonCode::kStoreUnavailable,
                     "waiting for space at " + agent_.context.get_name(next_hop)};
  } else if (agent_.peers.is_open(next_hop)) {
    status.state = TransferState::kActive;
    status.reason = {ReasonCode::kForwarding, "forwarding to " + agent_.context.get_name(next_hop)};
    if (entry.direction == Direction::kPush && entry.manifest &&
        entry.get_progress(next_hop).claim.ranges.contains_range(entry.get_payload_range())) {
      status.reason = {
          ReasonCode::kInGroundCustody,
          fmt::format("{} has the whole file; waiting for its outcome", agent_.context.get_name(next_hop))};
    }
  } else {
    status.reason = {next_hop == kNoNode ? ReasonCode::kArchiveUnreachable : ReasonCode::kWaitingForContact,
                     next_hop == kNoNode ? "waiting for a contact with an archive node"
                                         : "waiting for a contact with " + agent_.context.get_name(next_hop)};
  }
}

void StationRole::send_statuses() {
  for (const NodeId peer : agent_.peers.get_open_peers()) {
    if (!agent_.context.is_orbital(peer)) continue;
    agent_.signals.send_status(peer);
    PeerStatus status;
    complete_status(peer, status);
    // A thin backhaul saturates early in a contact.
    const bool is_contact_new = agent_.peers.get_state_age(peer) < kStatusInterval;
    status_timer_.arm_after(status.backhaul > BitRate{} || is_contact_new ? kBacklogStatusInterval
                                                                          : kStatusInterval);
  }
}

PassLoad StationRole::get_pass_load(NodeId orbital_node) const {
  const PeerStatus* status = agent_.peers.find_status(orbital_node);
  LinkLoad downlink{.is_saturated = status != nullptr && status->backlog_units > 0};
  if (get_acceptable_bytes(orbital_node, Direction::kPush) <
      compute_saturating_bytes(agent_.context, orbital_node, Direction::kPush)) {
    downlink.obstacle = forwarder_.is_draining() ? PassCause::kStationDraining : PassCause::kStationFull;
  }
  return {downlink, get_uplink_load(orbital_node)};
}

LinkLoad StationRole::get_uplink_load(NodeId orbital_node) const {
  std::uint64_t cached_bytes = 0;
  std::uint64_t uncached_bytes = 0;
  for (const DemandItem& item : demands_.list_items(orbital_node, orbital_node)) {
    const CustodyEntry* entry = agent_.ledger.find_entry(item.id);
    if (entry == nullptr) continue;
    const PeerProgress& progress = entry->get_progress(orbital_node);
    const IntervalSet unsent = demands_.get_demanded_ranges(*entry, orbital_node) - progress.unconfirmed;
    cached_bytes += (unsent & agent_.ledger.get_held_ranges(*entry)).count_bytes();
    uncached_bytes += (unsent - agent_.ledger.get_held_ranges(*entry)).count_bytes();
  }
  const std::uint64_t saturating_bytes =
      compute_saturating_bytes(agent_.context, orbital_node, Direction::kPull);
  const bool is_starved = uncached_bytes > 0 && cached_bytes < saturating_bytes;
  return {.is_saturated = agent_.get_flow(orbital_node).is_sending() || uncached_bytes > saturating_bytes,
          .obstacle = is_starved ? PassCause::kShardsNotCached : PassCause::kLowRate};
}

}  // namespace obt
