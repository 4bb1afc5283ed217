#include "custody/ledger/claim_tracker.h"

namespace obt {
namespace {

constexpr Duration kMaximumSignalDelay = 3s;  // From its preparation to its arrival.
constexpr std::uint64_t kCapacityPerUnconfirmedByte = 100;

Claim convert_to_claim(const CustodyEntry& entry, const CustodySignal& signal, std::size_t holding_index) {
  const Holding& holding = signal.holdings[holding_index];
  if (holding.is_released && entry.direction == Direction::kPush) {
    const IntervalSet payload = entry.get_payload_range();
    return {.manifest_revision = entry.get_manifest_revision(), .ranges = payload, .replicated = payload};
  }
  const auto tag = signal.payload_tags.find(holding_index);
  if (!entry.descriptor ||
      (tag != signal.payload_tags.end() && !are_tags_compatible(entry.payload_tag, tag->second)))
    return {.manifest_revision = holding.manifest_revision};
  return {.manifest_revision = holding.manifest_revision,
          .ranges = convert_to_ranges(holding.segments, *entry.descriptor),
          .replicated = convert_to_ranges(holding.replicated_segments, *entry.descriptor),
          .standby = convert_to_ranges(holding.standby_segments, *entry.descriptor),
          .evicted = convert_to_ranges(holding.evicted_segments, *entry.descriptor)};
}

std::map<NodeId, IntervalSet> convert_to_second_copies(const CustodyEntry& entry, const CustodySignal& signal,
                                                       std::size_t holding_index) {
  if (!entry.descriptor) return {};
  std::map<NodeId, IntervalSet> second_copies;
  for (const SecondCopy& copy : signal.second_copies) {
    if (!copy.holding_indices.contains_range({holding_index, holding_index + 1})) continue;
    second_copies[copy.holder] = convert_to_ranges(
        signal.holdings[holding_index].replicated_segments - copy.excluded_segments, *entry.descriptor);
  }
  return second_copies;
}

// Confirming a payload below one segment takes uplink time, and frees next to nothing on an almost empty
// node.
bool needs_confirmation(const NodeContext& context, const CustodyEntry& entry) {
  if (entry.get_payload_range().size() >= kMinimumSegmentBytes) return true;
  const std::uint64_t capacity_bytes =
      std::min(context.cluster.get_node(context.self).storage_bytes.value_or(UINT64_MAX),
               context.store.get_available_disk_bytes());
  return context.store.get_used_bytes() >= capacity_bytes / kCapacityPerUnconfirmedByte;
}

}  // namespace

void ClaimTracker::handle_signal(const MessageOrigin& origin, const CustodySignal& signal) {
  for (std::size_t index = 0; index < signal.holdings.size(); ++index) apply_holding(origin, signal, index);
  if (origin.path != MessagePath::kPosted) observe_boot_id(origin.node, origin.boot_id);
  signal_observers.notify_observers(origin.node, signal);
  context_.listener->handle_custody_signal(origin.node, signal);
}

void ClaimTracker::observe_boot_id(NodeId custodian, const BootId& boot_id) {
  if (std::exchange(boot_ids_[custodian], boot_id) != boot_id) suspend_claims(custodian, boot_id);
}

void ClaimTracker::suspend_claims(NodeId custodian, const std::optional<BootId>& valid_boot_id) {
  bool has_outdated_claim = false;
  const std::vector<NodeId> nodes =
      context_.is_orbital(custodian) ? std::vector{custodian} : ledger_.list_orbital_nodes();
  for (const NodeId node : nodes) {
    for (CustodyEntry* entry : ledger_.list_entries(node)) {
      const Claim& claim = entry->get_progress(custodian).claim;
      if (claim.is_empty() || claim.boot_id == valid_boot_id) continue;
      PeerProgress& progress = entry->peers[custodian];
      progress.is_audit_due = progress.is_claim_outdated = has_outdated_claim = true;
      progress.implied.clear();
    }
  }
  if (has_outdated_claim) outdated_claim_scan_.start();
}

void ClaimTracker::announce_outdated_claims(const CustodyEntry& entry) {
  if (std::ranges::none_of(entry.peers, [](const auto& item) { return item.second.is_claim_outdated; }))
    return;
  ledger_.raise_event(entry, EntryEvent::kAuditDue);
  ledger_.raise_event(entry, EntryEvent::kClaimChanged);
}

// Boot ids have no order, so a posted signal, which may be hours old, never overrides another boot's.
bool ClaimTracker::is_outdated(const MessageOrigin& origin, std::uint64_t version, const Claim& known) const {
  const auto latest_boot = boot_ids_.find(origin.node);
  const bool is_known_boot = known.boot_id == origin.boot_id;
  if (origin.path == MessagePath::kPosted &&
      (latest_boot != boot_ids_.end() ? latest_boot->second != origin.boot_id
                                      : known.version != 0 && !is_known_boot)) {
    return true;
  }
  return is_known_boot && version <= known.version;
}

void ClaimTracker::apply_holding(const MessageOrigin& origin, const CustodySignal& signal,
                                 std::size_t holding_index) {
  const Holding& holding = signal.holdings[holding_index];
  CustodyEntry* entry = ledger_.find_entry(holding.id);
  if (entry == nullptr || (context_.is_orbital(origin.node) && origin.node != entry->orbital_node)) return;
  PeerProgress& progress = entry->peers[origin.node];
  if (!is_outdated(origin, signal.version, progress.claim)) {
    Claim claim = convert_to_claim(*entry, signal, holding_index);
    claim.boot_id = origin.boot_id;
    claim.version = signal.version;
    if (is_source(*entry)) claim.second_copies = convert_to_second_copies(*entry, signal, holding_index);
    progress.implied -= claim.ranges | claim.evicted;
    claim.ranges |= get_recently_implied_ranges(*entry, origin);
    if (is_source(*entry) && signal.forwarding_delay) {
      claim.provisional =
          claim.ranges - claim.replicated - claim.evicted - progress.claim.get_acknowledged_ranges();
      claim.ranges -= claim.provisional & progress.claim.get_bypassed_ranges();
    }
    // A posted signal may date from a gateway outage that has ended, so only an audit may confirm a loss.
    if (origin.path == MessagePath::kPosted && !(progress.claim.ranges - claim.ranges).empty()) {
      claim.provisional |= progress.claim.provisional - claim.ranges;
      claim.ranges |= progress.claim.ranges;
      progress.is_audit_due = true;
      ledger_.raise_event(*entry, EntryEvent::kAuditDue);
    }
    // Every signal follows a commit, but a posted one may be older than the failure of the disk.
    const bool may_predate_failure =
        origin.path == MessagePath::kPosted && peers_.has_failed_disk(origin.node);
    if (std::exchange(progress.is_claim_outdated, may_predate_failure) != may_predate_failure)
      ledger_.raise_event(*entry, EntryEvent::kClaimChanged);
    await_gateway_audit(*entry, origin.node, replace_claim(*entry, origin.node, std::move(claim)));
  }
  if (signal.query_nonce == 0 || signal.query_nonce < progress.audit_nonce) return;

  progress.audit_reply_time = context_.loop.get_time();
  const bool lacks_manifest = progress.sent_manifest_revision > holding.manifest_revision;
  if (lacks_manifest) progress.sent_manifest_revision = 0;
  if (lacks_manifest || progress.is_audit_due || !progress.audited.empty())
    ledger_.raise_event(*entry, EntryEvent::kSendAborted);
  progress.resolve_ranges(std::exchange(progress.audited, {}));
  progress.is_audit_due = progress.is_audit_due && !progress.unconfirmed.empty() &&
                          !(progress.blind.empty() && progress.cut_off.empty());
  if (progress.is_audit_due) ledger_.raise_event(*entry, EntryEvent::kAuditDue);
}

IntervalSet ClaimTracker::replace_claim(CustodyEntry& entry, NodeId custodian, Claim claim) {
  PeerProgress& progress = entry.peers[custodian];
  const IntervalSet acknowledged = claim.ranges - progress.claim.ranges;
  const IntervalSet lost = progress.claim.ranges - claim.ranges;
  progress.claim.version = claim.version;
  if (claim != progress.claim) {
    ledger_.save_entry(entry);
    ledger_.raise_event(entry, EntryEvent::kClaimChanged);
  }
  const IntervalSet delivered = acknowledged & (progress.in_flight | progress.unconfirmed);
  trace_acknowledgments(entry, custodian, claim);
  // Between stations, `lost` has the ranges that `custodian` had pinned and no longer holds.
  if (entry.direction == Direction::kPush && context_.is_station(context_.self) &&
      context_.is_station(custodian))
    progress.lost = (progress.lost | progress.claim.replicated) - claim.ranges;
  progress.claim = std::move(claim);
  if (is_source(entry)) {
    record_losses(entry, custodian, lost);
    audit_second_holders(entry, progress.claim);
  }

  // Any custodian's acknowledgment ends the sending from orbit. On the ground, each hop needs its own.
  for (auto& [peer, peer_progress] : entry.peers) {
    if (peer != custodian && !is_source(entry)) continue;
    peer_progress.in_flight -= progress.claim.ranges;
    peer_progress.resolve_ranges(progress.claim.ranges);
  }
  entry.revoked |= lost;
  if (!acknowledged.empty()) {
    entry.activity_time = context_.loop.get_time();
    acknowledgment_observers.notify_observers(custodian, entry, delivered);
  }
  return lost;
}

void ClaimTracker::trace_acknowledgments(const CustodyEntry& entry, NodeId custodian,
                                         const Claim& new_claim) const {
  if (context_.trace == nullptr) return;
  const IntervalSet previous = entry.get_progress(custodian).claim.get_acknowledged_ranges();
  const IntervalSet current = new_claim.get_acknowledged_ranges();
  ledger_.record_trace(TraceEventType::kAcknowledged, entry, custodian, current - previous);
  ledger_.record_trace(TraceEventType::kRevoked, entry, custodian, previous - current);
}

void ClaimTracker::record_losses(CustodyEntry& entry, NodeId custodian, const IntervalSet& withdrawn_ranges) {
  PeerProgress& progress = entry.peers[custodian];
  IntervalSet lost = progress.lost | withdrawn_ranges;
  for (auto& [peer, other] : entry.peers) {
    if (const auto copy = other.claim.second_copies.find(custodian); copy != other.claim.second_copies.end())
      lost |= copy->second;
    // A claim that names no second holder may depend on `custodian`.
    if (other.claim.second_copies.empty()) other.claim.replicated -= withdrawn_ranges;
  }
  lost -= progress.claim.ranges - progress.claim.evicted;
  if (std::exchange(progress.lost, lost) == lost) return;
  ledger_.save_entry(entry);
  ledger_.raise_event(entry, EntryEvent::kClaimChanged);
}

// Only its holder can confirm a second copy. A growing copy waits for the next routine round, which bounds
// the uplink's load. One that is complete, or was rebuilt after a reported loss, is audited at once.
void ClaimTracker::audit_second_holders(CustodyEntry& entry, const Claim& claim) {
  if (claim.second_copies.empty() || !needs_confirmation(context_, entry)) return;
  for (const auto& [holder, ranges] : claim.second_copies) {
    if (!context_.is_station(holder) && !context_.is_gateway(holder)) continue;
    PeerProgress& progress = entry.peers[holder];
    if ((ranges - (progress.claim.ranges - progress.claim.evicted)).empty()) continue;
    progress.is_audit_due = true;
    if (ranges.contains_range(entry.get_payload_range()) || !(ranges & progress.lost).empty())
      ledger_.raise_event(entry, EntryEvent::kAuditDue);
  }
}

bool ClaimTracker::is_source(const CustodyEntry& entry) const {
  return entry.direction == Direction::kPush && entry.orbital_node == context_.self;
}

void ClaimTracker::add_implied_claim(CustodyEntry& entry, NodeId custodian, Range range) {
  PeerProgress& progress = entry.peers[custodian];
  if (const auto boot = boot_ids_.find(custodian); boot != boot_ids_.end() && progress.claim.version == 0)
    progress.claim.boot_id = boot->second;
  progress.claim.ranges.add_range(range);
  progress.implied.add_range(range);
  ledger_.save_entry(entry);
  ledger_.raise_event(entry, EntryEvent::kClaimChanged);
}

void ClaimTracker::revoke_claim(CustodyEntry& entry, NodeId custodian) {
  PeerProgress& progress = entry.peers[custodian];
  replace_claim(entry, custodian, {.boot_id = progress.claim.boot_id, .version = progress.claim.version});
  progress.resolve_ranges(entry.get_payload_range());
  progress.is_audit_due = progress.is_claim_outdated = false;
  ledger_.raise_event(entry, EntryEvent::kSendAborted);
}

void ClaimTracker::bypass_station(CustodyEntry& entry, NodeId station) {
  PeerProgress& progress = entry.peers[station];
  Claim claim = progress.claim;
  claim.ranges -= claim.provisional;
  replace_claim(entry, station, std::move(claim));
  forget_unconfirmed_ranges(entry, station);
}

void ClaimTracker::forget_unconfirmed_ranges(CustodyEntry& entry, NodeId station) {
  entry.peers[station].resolve_ranges(entry.get_payload_range());
  ledger_.raise_event(entry, EntryEvent::kSendAborted);
}

void ClaimTracker::cancel_bypass(CustodyEntry& entry, NodeId station) {
  Claim claim = entry.get_progress(station).claim;
  claim.ranges |= claim.provisional;
  replace_claim(entry, station, std::move(claim));
}

// A station that lost ranges has usually forwarded most of them, so the source asks before it resends. They
// may be at any gateway, also at one that is silent for now.
void ClaimTracker::await_gateway_audit(CustodyEntry& entry, NodeId custodian,
                                       const IntervalSet& lost_ranges) {
  if (lost_ranges.empty() || !is_source(entry)) return;
  if (!context_.is_station(custodian) || peers_.select_gateway(entry.orbital_node) == kNoNode) return;
  const IntervalSet unclaimed = lost_ranges - entry.get_claimed_ranges();
  if (unclaimed.empty()) return;
  for (const NodeId gateway : context_.cluster.list_nodes(Role::kArchive)) {
    entry.peers[gateway].unconfirmed |= unclaimed;
    entry.peers[gateway].is_audit_due = true;
  }
  ledger_.raise_event(entry, EntryEvent::kAuditDue);
}

// A replica from another station implies that station's claim, and can overtake its older signals.
IntervalSet ClaimTracker::get_recently_implied_ranges(const CustodyEntry& entry,
                                                      const MessageOrigin& origin) const {
  const PeerProgress& progress = entry.get_progress(origin.node);
  const bool is_recent = context_.loop.get_time() - entry.activity_time < kMaximumSignalDelay;
  return is_recent ? progress.claim.ranges & progress.implied : IntervalSet();
}

}  // namespace obt
