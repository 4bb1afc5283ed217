#include "push/relay/push_forwarder.h"

#include "store/node_records.h"
#include "transfer/transfer_factory.h"

namespace obt {
namespace {

constexpr std::string_view kDrainingRecord = "draining";
// Storage for this much downlink time is never pinned, so that a file of any size passes through at full
// rate.
constexpr Duration kTransitTime = 1s;
constexpr Duration kPinInterval = 100ms;
constexpr Duration kFullPinInterval = 1s;
// While data arrives, shorter runs are left for later, which keeps the replicated set cheap to signal.
constexpr std::uint64_t kMinimumPinnedRunSegments = 32;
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

}  // namespace

PushForwarder::PushForwarder(CustodyAgent& agent)
    : agent_(agent), is_draining_(read_node_record<bool>(agent.context.store, kDrainingRecord)) {
  agent_.ledger.change_observers.add_observer(std::bind_front(&PushForwarder::handle_change, this));
  agent_.receiver.stored_observers.add_observer(
      std::bind_front(&PushForwarder::handle_stored_fragment, this));
  agent_.ledger.drop_observers.add_observer([this](const CustodyEntry& entry, const IntervalSet& ranges) {
    if (!pins_.contains(entry.id)) return;
    pins_.edit(entry).pinned -= ranges;
    pins_.edit(entry).standby -= ranges;
  });
  agent_.ledger.release_observers.add_observer([this](const CustodyEntry& entry) {
    for (ByteTotal* total : {&pinned_bytes_, &unforwarded_bytes_, &unreplicated_bytes_})
      total->set_bytes(entry.id, 0);
    topology_.set_replica_station_required(unreplicated_bytes_.get_total() > 0);
  });
}

void PushForwarder::set_draining(bool is_draining) {
  is_draining_ = is_draining;
  put_node_record(agent_.context.store, kDrainingRecord, is_draining);
  for (const auto& [id, entry] : agent_.ledger.get_entries()) agent_.ledger.schedule_notification(entry);
  for (const NodeId peer : agent_.peers.get_open_peers()) agent_.signals.send_status(peer);
}

std::uint64_t PushForwarder::get_pinnable_bytes() const {
  const std::uint64_t capacity_bytes = agent_.storage.get_capacity_bytes();
  const BitRate downlink = estimate_planned_rate(agent_.context, agent_.context.self, Direction::kPush);
  const std::uint64_t transit_bytes = std::max(
      std::clamp(compute_capacity_bytes(downlink, kTransitTime), capacity_bytes / 8, capacity_bytes / 4 * 3),
      2 * std::uint64_t{kMaximumSegmentBytes});
  return subtract_saturating(capacity_bytes, transit_bytes + pinned_bytes_.get_total());
}

std::uint64_t PushForwarder::get_backlog_bytes() const {
  return std::max(unforwarded_bytes_.get_total(), unreplicated_bytes_.get_total());
}

void PushForwarder::handle_change(CustodyEntry& entry) {
  const NodeId gateway = agent_.peers.select_gateway(entry.orbital_node);
  if (gateway != kNoNode) agent_.get_flow(gateway).offer_entry(entry);
  if (entry.direction != Direction::kPush) return;

  const IntervalSet unreplicated = get_unreplicated_ranges(entry);
  pinned_bytes_.set_bytes(entry.id, pins_.get(entry.id).pinned.count_bytes());
  unforwarded_bytes_.set_bytes(entry.id, get_unforwarded_ranges(entry).count_bytes());
  unreplicated_bytes_.set_bytes(entry.id, unreplicated.count_bytes());
  topology_.set_replica_station_required(unreplicated_bytes_.get_total() > 0);
  if (const NodeId station = topology_.get_replica_station(); station != kNoNode)
    agent_.get_flow(station).offer_entry(entry);
  pin_candidates_.insert(entry.id);
  pin_timer_.arm_after(kPinInterval);
}

void PushForwarder::handle_stored_fragment(NodeId peer, CustodyEntry& entry, Range range) {
  if (!agent_.context.is_station(peer)) return;
  pins_.edit(entry).pinned.add_range(range);
  pins_.edit(entry).standby.add_range(range);
  agent_.claims.add_implied_claim(entry, peer, range);
  pinned_bytes_.set_bytes(entry.id, pins_.get(entry.id).pinned.count_bytes());
  agent_.ledger.mark_changed(entry);
}

IntervalSet PushForwarder::get_unforwarded_ranges(const CustodyEntry& entry) const {
  return agent_.ledger.get_held_ranges(entry) -
         entry.unite_ranges([&](NodeId peer, const PeerProgress& progress) {
           const Claim& claim = progress.claim;
           if (topology_.is_forwarding(peer))
             return (claim.ranges - claim.standby) & pins_.get(entry.id).standby;
           return agent_.context.is_gateway(peer) && topology_.is_live(peer) ? claim.ranges : IntervalSet();
         });
}

IntervalSet PushForwarder::get_unreplicated_ranges(const CustodyEntry& entry) const {
  const bool is_handover = is_draining_ && topology_.has_gateway();
  if (entry.is_closed() || (topology_.has_gateway() && !is_handover)) return {};
  const IntervalSet& required =
      is_handover ? pins_.get(entry.id).pinned : agent_.ledger.get_held_ranges(entry);
  return required - entry.unite_ranges([&](NodeId peer, const PeerProgress& progress) {
    if (!topology_.is_live(peer)) return IntervalSet();
    if (agent_.context.is_gateway(peer)) return is_handover ? IntervalSet() : progress.claim.ranges;
    return progress.claim.replicated | (progress.claim.ranges & pins_.get(entry.id).standby);
  });
}

// The ranges that another ground node in contact keeps until the transfer is final.
IntervalSet PushForwarder::get_second_copies(const CustodyEntry& entry) const {
  return entry.unite_ranges([&](NodeId peer, const PeerProgress& progress) {
    if (!agent_.peers.is_open(peer) || agent_.context.is_orbital(peer) || progress.is_claim_outdated)
      return IntervalSet();
    return agent_.context.is_gateway(peer) ? progress.claim.ranges : progress.claim.replicated;
  });
}

// An unpinned range was never signalled as replicated, so its source still has it.
IntervalSet PushForwarder::select_evictable_ranges(const CustodyEntry& entry) const {
  return (agent_.ledger.get_held_ranges(entry) - pins_.get(entry.id).pinned - get_unforwarded_ranges(entry)) &
         get_second_copies(entry);
}

void PushForwarder::pin_replicated_ranges() {
  for (const TransferId& id : std::exchange(pin_candidates_, {})) {
    CustodyEntry* entry = agent_.ledger.find_entry(id);
    if (entry == nullptr || is_draining_) continue;
    const IntervalSet candidates =
        (agent_.ledger.get_held_ranges(*entry) & get_second_copies(*entry)) - pins_.get(entry->id).pinned;
    const bool is_idle = agent_.get_time() - entry->activity_time >= kPinInterval;
    IntervalSet runs;
    for (const Range run : candidates | pins_.get(entry->id).pinned) {
      if (is_idle || run.size() >= kMinimumPinnedRunSegments * entry->descriptor->segment_bytes)
        runs.add_range(run);
    }
    const IntervalSet ranges =
        (runs & candidates).get_prefix(get_pinnable_bytes() / kMaximumSegmentBytes * kMaximumSegmentBytes);
    if (ranges != candidates) pin_candidates_.insert(id);
    if (ranges.empty()) continue;
    pins_.edit(*entry).pinned |= ranges;
    pinned_bytes_.set_bytes(id, pins_.get(entry->id).pinned.count_bytes());
    agent_.ledger.mark_changed(*entry);
    replication_observers.notify_observers(*entry);
  }
  if (pin_candidates_.empty()) return;
  pin_timer_.arm_after(get_pinnable_bytes() < kMaximumSegmentBytes ? kFullPinInterval : kPinInterval);
}

const Manifest* PushForwarder::select_manifest(const CustodyEntry& entry, NodeId peer) const {
  const PeerProgress& progress = entry.get_progress(peer);
  const bool is_recipient =
      peer == agent_.peers.select_gateway(entry.orbital_node) ||
      (agent_.context.is_station(peer) && (!progress.in_flight.empty() || progress.is_custodian()));
  return is_recipient && progress.claim.manifest_revision < entry.get_manifest_revision() ? &*entry.manifest
                                                                                          : nullptr;
}

IntervalSet PushForwarder::select_ranges(const CustodyEntry& entry, NodeId peer) const {
  const IntervalSet& acknowledged = entry.get_progress(peer).claim.ranges;
  if (peer == agent_.peers.select_gateway(entry.orbital_node))
    return omit_growing_runs(entry, get_unforwarded_ranges(entry) - acknowledged);
  return peer == topology_.get_replica_station() ? get_unreplicated_ranges(entry) - acknowledged
                                                 : IntervalSet();
}

void PushForwarder::complete_claim(const CustodyEntry& entry, NodeId recipient, Claim& claim) const {
  claim.replicated = pins_.get(entry.id).pinned & claim.ranges;
  if (!agent_.context.is_orbital(recipient)) {
    claim.standby = pins_.get(entry.id).standby;
    if (is_draining_) claim.replicated.clear();
    return;
  }
  claim.replicated &= get_second_copies(entry);
  // Custody of an evicted range has passed to the gateway, and lasts until another gateway replaces it.
  claim.ranges |= entry.unite_ranges([&](NodeId peer, const PeerProgress& progress) {
    const bool is_counted =
        agent_.context.is_gateway(peer) && (topology_.is_live(peer) || !topology_.has_gateway());
    return is_counted ? progress.claim.ranges : IntervalSet();
  });
}

}  // namespace obt
