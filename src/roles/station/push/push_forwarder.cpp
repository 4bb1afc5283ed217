#include "roles/station/push/push_forwarder.h"

#include "custody/messaging/planned_rate.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr Duration kDeliverySampleInterval = 250ms;
constexpr std::string_view kDrainingRecord = "draining";
// Storage for this much downlink time is never pinned, so that a file of any size passes through at full
// rate.
constexpr Duration kTransitTime = 1s;
// Without an acknowledgment for this long, forwarding has stopped.
constexpr Duration kForwardingTimeout = 30s;
// Without backhaul_mbps, a backhaul has failed if the station's downlink is more than this much faster.
constexpr std::uint64_t kMaximumDownlinkRatio = 20;
constexpr Duration kPinInterval = 100ms;
constexpr std::size_t kMaximumPinsPerRound = 4096;
constexpr Duration kFullPinInterval = 1s;
// While data arrives, shorter runs are left for later, which keeps the replicated set cheap to signal.
constexpr std::uint64_t kMinimumPinnedRunSegments = 32;
constexpr std::size_t kLongQueueLength = 128;
constexpr std::size_t kSharesPerLongQueue = 16;
constexpr Duration kDistantDeadlineMargin = 10min;
constexpr std::size_t kFragmentedRangeCount = 16;

// A fast lossy pass completes fragments out of order. Its gaps close within a few round trips, and waiting
// for that replaces thousands of small reads, and writes at the next hop, with a few large ones.
IntervalSet omit_growing_runs(const CustodyEntry& entry, IntervalSet ranges) {
  if (entry.receiving.empty() || ranges.size() < kFragmentedRangeCount) return ranges;
  IntervalSet long_runs = ranges.front();
  for (const Range run : ranges) {
    if (run.size() >= kMebibyte) long_runs.add_range(run);
  }
  return long_runs;
}

// The ranges that a live station pinned and then lost, and that no other station has pinned since. Their
// source may have evicted them. A silent station cannot take them back, so it must not block transit storage.
IntervalSet get_lost_pins(const NodeContext& context, const GroundTopology& topology,
                          const CustodyEntry& entry) {
  IntervalSet lost = entry.unite_ranges([&](NodeId peer, const PeerProgress& progress) {
    return topology.is_live(peer) ? progress.lost : IntervalSet();
  });
  for (const auto& [peer, progress] : entry.peers) {
    if (!lost.empty() && context.is_station(peer) && topology.is_live(peer))
      lost -= progress.claim.replicated;
  }
  return lost;
}

}  // namespace

PushForwarder::PushForwarder(NodeContext& context, PeerTable& peers, Ledger& ledger, StorageBudget& storage,
                             SignalSender& signals, BundleReceiver& receiver, FlowTable& flows,
                             GroundTopology& topology, Replicator& replicator)
    : context_(context),
      peers_(peers),
      ledger_(ledger),
      storage_(storage),
      signals_(signals),
      flows_(flows),
      topology_(topology),
      replicator_(replicator),
      is_draining_(read_node_record<bool>(context.store, kDrainingRecord)) {
  ledger_.subscribe(kSendEvents, std::bind_front(&PushForwarder::update_entry, this));
  receiver.stored_observers.add_observer(std::bind_front(&PushForwarder::handle_stored_fragment, this));
  ledger_.drop_observers.add_observer(std::bind_front(&PushForwarder::handle_dropped_ranges, this));
  ledger_.release_observers.add_observer([this](const CustodyEntry& entry) {
    set_retained_bytes(entry.id, 0);
    unforwarded_bytes_.set_bytes(entry.id, 0);
    update_slow_detector();
    pin_candidates_.erase(entry.id);
    shares_.remove_file(entry.id);
    urgencies_.remove_file(entry.id);
  });
  topology.reachability_observers.add_observer([this] { scan_.start(); });
  peers.pause_observers.add_observer([this] {
    scan_.start();
    signals_.broadcast_status();
  });
  peers.status_observers.add_observer([this](NodeId, const PeerStatus&) { update_slow_detector(); });
  peers.ownership_observers.add_observer([this] { signals_.broadcast_status(); });
}

void PushForwarder::set_draining(bool is_draining) {
  is_draining_ = is_draining;
  put_node_record(context_.store, kDrainingRecord, is_draining);
  scan_.start();
  signals_.broadcast_status();
}

std::uint64_t PushForwarder::get_pinnable_bytes() const {
  const std::uint64_t capacity_bytes = storage_.get_capacity_bytes();
  const BitRate downlink = estimate_planned_rate(context_, context_.self, Direction::kPush);
  // A remainder below kMaximumSegmentBytes takes no pin, so it counts toward the three quarters.
  const std::uint64_t maximum_transit_bytes =
      subtract_saturating(capacity_bytes / 4 * 3, kMaximumSegmentBytes);
  const std::uint64_t transit_bytes =
      std::max({std::min(compute_capacity_bytes(downlink, kTransitTime), maximum_transit_bytes),
                capacity_bytes / 8, kMinimumTransitBytes});
  return subtract_saturating(capacity_bytes, transit_bytes + retained_bytes_.get_total());
}

bool PushForwarder::is_paused(const CustodyEntry& entry) const {
  return peers_.is_push_paused(peers_.select_gateway(entry.orbital_node), entry.manifest);
}

// Paused ranges stay for an unknown time, like pinned ones, so they must not take the transit storage either.
void PushForwarder::update_retained_bytes(const CustodyEntry& entry) {
  const IntervalSet& pinned = pins_.get(entry.id).pinned;
  set_retained_bytes(entry.id, is_paused(entry) ? (pinned | get_unforwarded_ranges(entry)).count_bytes()
                                                : pinned.count_bytes());
}

void PushForwarder::set_retained_bytes(const TransferId& id, std::uint64_t size_bytes) {
  retained_bytes_.set_bytes(id, size_bytes);
  storage_.set_pinned_bytes(retained_bytes_.get_total());
}

std::uint64_t PushForwarder::count_handover_bytes() const {
  std::uint64_t size_bytes = 0;
  for (const auto& [id, entry] : ledger_.get_entries()) {
    if (entry.direction != Direction::kPush || entry.is_closed()) continue;
    const IntervalSet at_gateways = entry.unite_ranges([this](NodeId peer, const PeerProgress& progress) {
      return context_.is_gateway(peer) ? get_second_copy(peer, progress) : IntervalSet();
    });
    size_bytes += ((ledger_.get_held_ranges(entry) - at_gateways) | get_unforwarded_ranges(entry) |
                   get_unreplicated_ranges(entry))
                      .count_bytes();
  }
  return size_bytes;
}

std::uint64_t PushForwarder::get_backlog_bytes() const {
  return std::max(unforwarded_bytes_.get_total(), replicator_.get_unreplicated_bytes());
}

void PushForwarder::record_acknowledgment(NodeId peer, const CustodyEntry& entry, const IntervalSet& ranges) {
  if (entry.direction != Direction::kPush || context_.is_orbital(peer) || ranges.empty()) return;
  meter_.record_acknowledgment(context_.get_time(), ranges.count_bytes());
  slow_detector_.record_acknowledgment(context_.get_time(), ranges.count_bytes());
}

// Otherwise the archive limits the forwarding rate, and no other station would be faster.
bool PushForwarder::do_gateways_accept_data() const {
  return std::ranges::any_of(peers_.get_open_gateways(), [this](NodeId gateway) {
    return peers_.can_publish(gateway) && !flows_.get_flow(gateway).is_peer_full();
  });
}

void PushForwarder::update_slow_detector() {
  const bool is_accepted = do_gateways_accept_data();
  if (std::exchange(is_archive_stalled_, has_gateway() && !is_accepted) && is_accepted)
    recovery_end_time_ = context_.get_time() + kRateMeasurementTime;
  if (unforwarded_bytes_.get_total() == 0 || !is_accepted) {
    slow_detector_ = {};
  } else if (!slow_detector_.is_measuring()) {
    const BitRate downlink = estimate_planned_rate(context_, context_.self, Direction::kPush);
    const std::uint64_t minimum_bytes =
        compute_capacity_bytes(downlink, kRateMeasurementTime) / kMaximumDownlinkRatio;
    slow_detector_.start_measurement(context_.get_time(),
                                     std::min(minimum_bytes, unforwarded_bytes_.get_total()));
    delivery_timer_.arm_after(kDeliverySampleInterval);
  }
}

void PushForwarder::sample_deliveries() {
  const auto previous_bytes = std::exchange(delivered_bytes_, {});
  if (!slow_detector_.is_measuring()) return;
  for (const NodeId peer : peers_.get_open_peers()) {
    if (context_.is_orbital(peer)) continue;
    const std::uint64_t size_bytes = delivered_bytes_[peer] = flows_.get_flow(peer).get_delivered_bytes();
    if (previous_bytes.contains(peer))
      slow_detector_.record_delivery(context_.get_time(), size_bytes - previous_bytes.at(peer));
  }
  update_slow_detector();
  delivery_timer_.arm_after(kDeliverySampleInterval);
}

std::optional<Duration> PushForwarder::estimate_forwarding_delay() const {
  const std::uint64_t stored_bytes =
      has_gateway() ? unforwarded_bytes_.get_total() : replicator_.get_unreplicated_bytes();
  if (stored_bytes == 0) return std::nullopt;
  const MonotonicTime now = context_.get_time();
  const Duration delay = meter_.estimate_delay(now, stored_bytes + context_.store.get_pending_bytes());
  return std::max(delay, meter_.get_stall_time(now));
}

std::optional<Duration> PushForwarder::compute_nominal_delay() const {
  const auto is_spilling_slowly = [this](NodeId gateway) {
    const PeerStatus* status = peers_.find_status(gateway);
    return status != nullptr && status->is_spilling_slowly;
  };
  if (context_.get_time() < recovery_end_time_ ||
      std::ranges::any_of(peers_.get_open_gateways(), is_spilling_slowly))
    return kMaximumForwardingDelay;
  const std::optional<BitRate> backhaul = context_.cluster.get_node(context_.self).backhaul;
  if (!backhaul) {
    if (do_gateways_accept_data() && slow_detector_.is_slow(context_.get_time())) return std::nullopt;
    const bool is_forwarding =
        has_outage_backlog_ || meter_.get_stall_time(context_.get_time()) < kForwardingTimeout;
    return is_forwarding && has_gateway() ? std::optional(kMaximumForwardingDelay) : std::nullopt;
  }
  return compute_transmission_time(get_backlog_bytes() + context_.store.get_pending_bytes(), *backhaul);
}

void PushForwarder::update_entry(const CustodyEntry& entry) {
  if (entry.direction == Direction::kPush) {
    // A paused push is no backlog: no other station would deliver it sooner, so its source must not resend
    // it.
    const std::uint64_t unforwarded_bytes =
        is_paused(entry) ? 0 : get_unforwarded_ranges(entry).count_bytes();
    update_retained_bytes(entry);
    if (unforwarded_bytes > 0 && unforwarded_bytes_.get_total() == 0) {
      meter_.record_backlog_start(context_.get_time());
      has_outage_backlog_ = false;
    }
    has_outage_backlog_ |= !has_gateway();
    unforwarded_bytes_.set_bytes(entry.id, unforwarded_bytes);
    update_slow_detector();
    update_share(entry, /*is_waiting=*/unforwarded_bytes > 0);
    update_urgency(entry, unforwarded_bytes);
    replicator_.set_unreplicated_bytes(entry, get_unreplicated_ranges(entry).count_bytes());
    if (!get_pin_candidates(entry).empty()) {
      pin_candidates_.insert(entry.id);
      pin_timer_.arm_after(kPinInterval);
    }
  }
  offer_to_gateway(entry);
}

void PushForwarder::offer_to_gateway(const CustodyEntry& entry) {
  const NodeId gateway = peers_.select_gateway(entry.orbital_node);
  if (gateway != kNoNode) flows_.get_flow(gateway).offer_entry(entry);
}

void PushForwarder::reevaluate_entry(const CustodyEntry& entry) {
  update_entry(entry);
  storage_.update_evictable_bytes(entry);
  if (!ledger_.get_held_ranges(entry).empty() || pins_.contains(entry.id))
    signals_.schedule_signal(entry.orbital_node, entry.id);
}

// A node cannot take the backhaul by using many streams: those of a long queue divide a few shares.
std::string PushForwarder::select_share_name(const CustodyEntry& entry) const {
  std::size_t stream_hash = entry.manifest ? std::hash<std::string>()(entry.manifest->stream) : 0;
  if (ledger_.count_entries(entry.orbital_node) > kLongQueueLength) stream_hash %= kSharesPerLongQueue;
  return fmt::format("{}/{}", entry.orbital_node, stream_hash);
}

void PushForwarder::update_share(const CustodyEntry& entry, bool is_waiting) {
  const std::uint64_t sent_bytes = entry.get_claimed_ranges().count_bytes();
  if (is_waiting &&
      (!shares_.contains(entry.id) || ledger_.count_entries(entry.orbital_node) <= kLongQueueLength))
    shares_.add_file(entry.id, select_share_name(entry), entry.get_payload_range().size(), sent_bytes);
  if (const std::optional<TransferId> advanced_id = shares_.record_progress(entry.id, sent_bytes, is_waiting))
    offer_to_gateway(*ledger_.find_entry(*advanced_id));
}

// The measured rate varies by more than the margin of an admission, so backhaul_mbps is preferred.
Duration PushForwarder::estimate_delay(std::uint64_t size_bytes) const {
  const BitRate backhaul = context_.cluster.get_node(context_.self).backhaul.value_or(BitRate{});
  return compute_transmission_time(size_bytes, backhaul)
      .value_or(meter_.estimate_delay(context_.get_time(), size_bytes));
}

void PushForwarder::update_urgency(const CustodyEntry& entry, std::uint64_t unforwarded_bytes) {
  if (!entry.manifest || entry.is_closed()) return urgencies_.remove_file(entry.id);
  const bool is_rate_known = context_.cluster.get_node(context_.self).backhaul.has_value();
  const Duration minimum_delay = is_rate_known
                                     ? std::min(estimate_delay(unforwarded_bytes),
                                                meter_.estimate_delay(context_.get_time(), unforwarded_bytes))
                                     : 0s;
  const std::vector<TransferId> advanced_ids =
      urgencies_.update_file(context_.get_wall_time(), *entry.manifest, unforwarded_bytes, minimum_delay);
  const NodeId gateway = peers_.select_gateway(entry.orbital_node);
  if (advanced_ids.empty() || gateway == kNoNode) return;
  for (const TransferId& id : advanced_ids) offer_to_gateway(*ledger_.find_entry(id));
  flows_.get_flow(gateway).update_ranks();
}

SendRank PushForwarder::get_rank(const CustodyEntry& entry) const {
  SendRank rank = urgencies_.get_rank(entry.id);
  rank.finish_tag = shares_.get_finish_tag(entry.id);
  // A long queue cannot take the backhaul with deadlines that even the end of the backlog would meet.
  const bool is_deadline_distant = rank.deadline != WallTime::max() &&
                                   ledger_.count_entries(entry.orbital_node) > kLongQueueLength &&
                                   rank.deadline > context_.get_wall_time() + kDistantDeadlineMargin +
                                                       2 * estimate_forwarding_delay().value_or(0s);
  if (is_deadline_distant) rank.deadline = WallTime::max();
  return rank;
}

void PushForwarder::handle_stored_fragment(NodeId peer, CustodyEntry& entry, Range range) {
  if (entry.direction != Direction::kPush || context_.is_orbital(peer)) return;
  pins_.edit(entry).standby.add_range(range);
  pin_ranges(entry, range);
}

void PushForwarder::handle_dropped_ranges(const CustodyEntry& entry, const IntervalSet& ranges,
                                          TraceEventType cause) {
  if (entry.direction != Direction::kPush) return;
  if (cause == TraceEventType::kDiscarded)
    signals_.schedule_signal(peers_.select_gateway(entry.orbital_node), entry.id);
  if (cause == TraceEventType::kEvicted) {
    OBT_CHECK((ranges & pins_.get(entry.id).pinned).empty());
    pins_.edit(entry).evicted |= ranges;
  } else if (pins_.contains(entry.id)) {
    // A discarded range stays pinned: its source may evict it on an earlier signal, also after it arrives
    // again.
    if (cause != TraceEventType::kDiscarded) pins_.edit(entry).pinned -= ranges;
    pins_.edit(entry).standby -= ranges;
  }
}

IntervalSet PushForwarder::get_unforwarded_ranges(const CustodyEntry& entry) const {
  return ledger_.get_held_ranges(entry) - entry.unite_ranges([&](NodeId peer, const PeerProgress& progress) {
    const Claim& claim = progress.claim;
    if (topology_.is_forwarding(peer)) return (claim.ranges - claim.standby) & pins_.get(entry.id).standby;
    // A former owner forwards what it holds, unless it is too impaired for that.
    const bool is_usable = peers_.can_publish(peer) || peer == peers_.select_gateway(entry.orbital_node);
    return context_.is_gateway(peer) && topology_.is_live(peer) && is_usable ? claim.ranges : IntervalSet();
  });
}

IntervalSet PushForwarder::get_unreplicated_ranges(const CustodyEntry& entry) const {
  const NodeId gateway = peers_.select_gateway(entry.orbital_node);
  const bool is_archive_available = gateway != kNoNode && peers_.keeps_nodes(gateway);
  const bool is_handover = is_draining_ && gateway != kNoNode;
  if (entry.is_closed()) return {};
  // These ranges occupy transit storage until another station pins them again.
  IntervalSet retained = get_lost_pins(context_, topology_, entry);
  if (!retained.empty()) retained &= ledger_.get_held_ranges(entry) - pins_.get(entry.id).pinned;
  if (is_archive_available && !is_handover && !is_paused(entry)) return retained;
  IntervalSet required = ledger_.get_held_ranges(entry);
  // The source of a paused push keeps the second copy of what is not pinned.
  if (is_handover || is_archive_available) required &= pins_.get(entry.id).pinned;
  required -= entry.unite_ranges([&](NodeId peer, const PeerProgress& progress) {
    if (!topology_.is_live(peer)) return IntervalSet();
    if (context_.is_gateway(peer)) return is_handover ? IntervalSet() : progress.claim.ranges;
    return progress.claim.replicated | (progress.claim.ranges & pins_.get(entry.id).standby);
  });
  return required | retained;
}

// The ranges that `peer` keeps until the transfer is final, if it is a ground node in contact.
IntervalSet PushForwarder::get_second_copy(NodeId peer, const PeerProgress& progress) const {
  if (!peers_.is_open(peer) || context_.is_orbital(peer) || progress.is_claim_outdated) return {};
  return context_.is_gateway(peer) ? progress.claim.ranges : progress.claim.replicated;
}

IntervalSet PushForwarder::get_second_copies(const CustodyEntry& entry) const {
  return entry.unite_ranges(std::bind_front(&PushForwarder::get_second_copy, this));
}

// A range that no station pinned was never signalled as replicated, so its source still has it.
IntervalSet PushForwarder::select_evictable_ranges(const CustodyEntry& entry) const {
  return (ledger_.get_held_ranges(entry) - pins_.get(entry.id).pinned - get_unforwarded_ranges(entry) -
          get_lost_pins(context_, topology_, entry)) &
         get_second_copies(entry);
}

IntervalSet PushForwarder::get_pin_candidates(const CustodyEntry& entry) const {
  if (is_draining_) return {};
  return (ledger_.get_held_ranges(entry) & get_second_copies(entry)) - pins_.get(entry.id).pinned;
}

void PushForwarder::pin_ranges(const CustodyEntry& entry, const IntervalSet& ranges) {
  Pins& pins = pins_.edit(entry);
  pins.pinned |= ranges;
  pins.evicted -= ranges;
  update_retained_bytes(entry);
}

void PushForwarder::pin_replicated_ranges() {
  std::uint64_t pinnable_bytes = get_pinnable_bytes();
  auto id = pin_candidates_.begin();
  for (std::size_t count = 0;
       count < kMaximumPinsPerRound && id != pin_candidates_.end() && pinnable_bytes >= kMaximumSegmentBytes;
       ++count) {
    const CustodyEntry& entry = *ledger_.find_entry(*id);
    const IntervalSet candidates = get_pin_candidates(entry);
    const bool is_idle = context_.get_time() - entry.activity_time >= kPinInterval;
    IntervalSet runs;
    for (const Range run : candidates | pins_.get(entry.id).pinned) {
      if (is_idle || run.size() >= kMinimumPinnedRunSegments * entry.descriptor->segment_bytes)
        runs.add_range(run);
    }
    const IntervalSet ranges =
        (runs & candidates).get_prefix(pinnable_bytes / kMaximumSegmentBytes * kMaximumSegmentBytes);
    id = ranges == candidates ? pin_candidates_.erase(id) : std::next(id);
    if (ranges.empty()) continue;
    pin_ranges(entry, ranges);
    pinnable_bytes -= ranges.count_bytes();
    replication_observers.notify_observers(entry);
  }
  if (!pin_candidates_.empty())
    pin_timer_.arm_after(pinnable_bytes < kMaximumSegmentBytes ? kFullPinInterval : kPinInterval);
}

const Manifest* PushForwarder::select_manifest(const CustodyEntry& entry, NodeId peer) const {
  if (peer != peers_.select_gateway(entry.orbital_node)) return replicator_.select_manifest(entry, peer);
  return entry.get_progress(peer).claim.manifest_revision < entry.get_manifest_revision() ? &*entry.manifest
                                                                                          : nullptr;
}

IntervalSet PushForwarder::select_ranges(const CustodyEntry& entry, NodeId peer) const {
  if (peer != peers_.select_gateway(entry.orbital_node))
    return replicator_.select_ranges(entry, peer, get_unreplicated_ranges(entry));
  if (is_paused(entry)) return {};
  return omit_growing_runs(entry, get_unforwarded_ranges(entry) - entry.get_progress(peer).claim.ranges);
}

void PushForwarder::complete_claim(const CustodyEntry& entry, NodeId recipient, Claim& claim) const {
  claim.replicated = pins_.get(entry.id).pinned & claim.ranges;
  if (!context_.is_orbital(recipient)) {
    claim.standby = pins_.get(entry.id).standby;
    claim.evicted = pins_.get(entry.id).evicted;
    if (is_draining_) claim.replicated.clear();
    return;
  }
  claim.replicated &= get_second_copies(entry);
  for (const auto& [peer, progress] : entry.peers) {
    if (IntervalSet ranges = claim.replicated & get_second_copy(peer, progress); !ranges.empty())
      claim.second_copies[peer] = std::move(ranges);
  }
  // Custody of an evicted range has passed to the gateway, and lasts until another gateway replaces it.
  const bool has_replacement = peers_.can_signal(peers_.select_gateway(entry.orbital_node));
  claim.ranges |= entry.unite_ranges([&](NodeId peer, const PeerProgress& progress) {
    const bool is_counted = context_.is_gateway(peer) && (topology_.is_live(peer) || !has_replacement);
    return is_counted ? progress.claim.ranges : IntervalSet();
  });
  claim.evicted = claim.ranges - ledger_.get_held_ranges(entry);
}

}  // namespace obt
