#include "roles/orbital/push/station_bypass.h"

#include <spdlog/spdlog.h>

#include "custody/messaging/planned_rate.h"
#include "roles/station/push/forwarding_meter.h"

namespace obt {
namespace {

constexpr Duration kAuditInterval = 250ms;
constexpr Duration kSilenceDetectionSkew = 1s;
constexpr Duration kReconnectionTime = 3s;  // For all stations to reach a gateway that has returned.
constexpr Duration kReplyTimeout = 750ms;   // For a late station to signal that it has caught up.
// To save link time, a file waits for a station for this fraction of its age at most.
constexpr double kWaitPerAge = 0.15;
constexpr Duration kPassEndMargin = 1s;
constexpr int kMaximumNominalSlowdown = 10;  // Relative to backhaul_mbps.

Duration clamp_delay(std::optional<Duration> delay) {
  return std::clamp<Duration>(delay.value_or(0s), 0s, kMaximumForwardingDelay);
}

}  // namespace

StationBypass::StationBypass(NodeContext& context, const LinkLayer& link, PeerTable& peers, Ledger& ledger,
                             ClaimTracker& claims, ClaimAuditor& auditor, const TransferSchedule& schedule)
    : context_(context),
      link_(link),
      peers_(peers),
      ledger_(ledger),
      claims_(claims),
      auditor_(auditor),
      schedule_(schedule) {}

void StationBypass::handle_peer_status(NodeId station, const PeerStatus& status) {
  custodians_[station].had_gateway = status.gateway != kNoNode;
  if (status.gateway == kNoNode) return;
  if (status.backlog_units == 0 && is_bypassed(station)) end_bypass(custodians_[station]);
  if (!audit_timer_.is_armed()) audit_timer_.arm_after(0s);
}

void StationBypass::handle_contact_change(NodeId station, ContactState state) {
  if (state != ContactState::kOpen) return;
  custodians_[station].signal_version = 0;  // The station may have restarted.
  end_bypass(custodians_[station]);
}

void StationBypass::handle_release(const CustodyEntry& entry) {
  for (const auto& [peer, progress] : entry.peers) {
    Custodian& state = custodians_[peer];
    for (ByteTotal* total : {&state.exclusive_bytes, &state.unacknowledged_bytes, &state.bypassable_bytes})
      total->set_bytes(entry.id, 0);
  }
}

void StationBypass::count_bytes(const CustodyEntry& entry) {
  if (entry.direction != Direction::kPush) return;
  for (const auto& [custodian, progress] : entry.peers) {
    const Claim& claim = progress.claim;
    IntervalSet ranges = claim.ranges | claim.provisional | (progress.unconfirmed - progress.blind);
    for (const auto& [peer, other] : entry.peers) {
      if (peer != custodian) ranges -= other.claim.ranges;
    }
    Custodian& state = custodians_[custodian];
    state.exclusive_bytes.set_bytes(entry.id, ranges.count_bytes());
    ranges -= claim.get_acknowledged_ranges();
    state.unacknowledged_bytes.set_bytes(entry.id, ranges.count_bytes());
    state.bypassable_bytes.set_bytes(entry.id, (ranges - claim.get_bypassed_ranges()).count_bytes());
  }
}

std::uint64_t StationBypass::get_exclusive_bytes(NodeId custodian) const {
  return custodians_.contains(custodian) ? custodians_.at(custodian).exclusive_bytes.get_total() : 0;
}

std::uint64_t StationBypass::get_unacknowledged_bytes(NodeId custodian) const {
  return custodians_.contains(custodian) ? custodians_.at(custodian).unacknowledged_bytes.get_total() : 0;
}

bool StationBypass::is_bypassed(NodeId station) const {
  return custodians_.contains(station) && custodians_.at(station).is_bypassed;
}

bool StationBypass::is_cut_off(NodeId station, Duration ground_silence) const {
  return context_.is_station(station) && link_.get_status(station).last_heard_time &&
         ground_silence >= kReconnectionTime &&
         ground_silence > peers_.get_silence(station) + kSilenceDetectionSkew;
}

void StationBypass::handle_station_signal(NodeId station, const CustodySignal& signal) {
  Custodian& state = custodians_[station];
  // A signal can be from an outage that has ended, because it has queued behind the station's backlog. The
  // reply to a later query is current, also after a restart.
  if (signal.version < state.signal_version && signal.query_nonce <= state.reply_nonce) return;
  state.reply_nonce = std::max(state.reply_nonce, signal.query_nonce);
  state.signal_version = signal.version;
  state.query_time.reset();
  state.forwarding_time = context_.get_time() + clamp_delay(signal.forwarding_delay);
  state.nominal_deadline = context_.get_time() + kMaximumNominalSlowdown * clamp_delay(signal.nominal_delay);
  // A reply from a station that is not in contact proves a path from it to the other ground nodes.
  if (!state.is_bypassed || signal.query_nonce == 0 || peers_.is_open(station) || is_degraded(station, state))
    return;
  end_bypass(state);
  for (const auto& [id, size_bytes] : state.unacknowledged_bytes.get_parts())
    claims_.cancel_bypass(*ledger_.find_entry(id), station);
}

void StationBypass::end_bypass(Custodian& state) {
  state.late_time.reset();
  if (std::exchange(state.is_bypassed, false)) change_observers.notify_observers();
}

// Returns another station in contact that takes data, preferably one whose gateway can publish, or kNoNode.
NodeId StationBypass::find_alternative(NodeId station) const {
  NodeId alternative = kNoNode;
  for (const NodeId peer : peers_.get_open_peers()) {
    const PeerStatus* status = peers_.find_status(peer);
    if (peer != station && status != nullptr && status->gateway != kNoNode && status->free_units > 0 &&
        !is_bypassed(peer) && !schedule_.is_withheld(peer)) {
      if (!status->cannot_publish) return peer;
      alternative = peer;
    }
  }
  return alternative;
}

Duration StationBypass::get_oldest_age(const Custodian& state) const {
  const TransferId& oldest_id = state.exclusive_bytes.get_parts().begin()->first;
  return std::max<Duration>(0s, context_.get_wall_time() - get_creation_time(oldest_id));
}

Duration StationBypass::estimate_resend_time(NodeId alternative, std::uint64_t size_bytes) const {
  const std::optional<Duration> link_time =
      compute_transmission_time(size_bytes, link_.get_status(alternative).send_rate);
  return std::max(link_time.value_or(kMaximumForwardingDelay),
                  schedule_.estimate_forwarding_time(alternative, size_bytes));
}

// Whether a station in contact would deliver the unacknowledged ranges of `station` clearly sooner.
bool StationBypass::is_late(NodeId station, const Custodian& state) const {
  const std::uint64_t size_bytes = state.unacknowledged_bytes.get_total();
  if (size_bytes == 0 || !context_.is_station(station)) return false;
  const NodeId alternative = find_alternative(station);
  // Without a gateway that can publish, a resend gains only copies, which only a cut-off station lacks.
  if (alternative == kNoNode || peers_.find_status(alternative)->cannot_publish) return false;
  // A station that has missed its own estimate is assumed to need as long again.
  Duration remaining_time = std::chrono::abs(state.forwarding_time - context_.get_time());
  // Its estimate does not cover ranges that it has yet to sync, which have been overdue since the pass.
  if (has_overdue_ranges(station, state))
    remaining_time = std::max(remaining_time, peers_.get_silence(station));
  const Duration tolerance = from_seconds(kWaitPerAge * to_seconds(get_oldest_age(state)));
  // A resend delays the unsent data, so it pays only if the link finishes both before the station would.
  const std::uint64_t unsent_bytes = schedule_.get_backlog_bytes(Direction::kPush);
  return remaining_time >
         estimate_resend_time(alternative, size_bytes + unsent_bytes) + std::max(kReplyTimeout, tolerance);
}

// A thin backhaul is part of the fleet's capacity, which a bypass would waste.
bool StationBypass::is_forwarding(const Custodian& state) const {
  const MonotonicTime now = context_.get_time();
  return std::max(state.forwarding_time, now) < state.nominal_deadline &&
         now - state.query_time.value_or(now) < kTransientPartitionTime;
}

// The station must have unacknowledged bytes.
bool StationBypass::has_overdue_ranges(NodeId station, const Custodian& state) const {
  const CustodyEntry& newest_entry =
      *ledger_.find_entry(state.unacknowledged_bytes.get_parts().rbegin()->first);
  return !peers_.is_open(station) && !newest_entry.get_progress(station).unconfirmed.empty();
}

bool StationBypass::is_degraded(NodeId station, const Custodian& state) const {
  return is_late(station, state) && (!is_forwarding(state) || has_overdue_ranges(station, state));
}

// Returns how long after late_time the bypass starts, or nullopt if the station is not to be bypassed.
std::optional<Duration> StationBypass::compute_grace_time(NodeId station, const Custodian& state,
                                                          const CustodySignal& reply) const {
  const auto silence = reply.silent_nodes.find(station);
  if (silence == reply.silent_nodes.end()) {
    if (!is_degraded(station, state)) return std::nullopt;
    const Duration nominal_delay = (state.nominal_deadline - context_.get_time()) / kMaximumNominalSlowdown;
    // A station needs time to reconnect and to measure its rate again, as after an outage of the archive.
    // Its replies then queue behind its backlog.
    if (!state.had_gateway) return kTransientPartitionTime;
    return std::clamp(nominal_delay, kReplyTimeout, kReconnectionTime);
  }
  // A station that nobody hears may be restarting, which ClaimRevoker waits for.
  const NodeId alternative = find_alternative(station);
  if (alternative == kNoNode || !is_cut_off(station, silence->second)) return std::nullopt;
  const Duration backlog_time =
      estimate_resend_time(alternative, schedule_.get_backlog_bytes(Direction::kPush));
  if (silence->second >= (backlog_time > kAuditInterval ? kLongPartitionTime : kTransientPartitionTime))
    return 0s;
  // While the link has other data to carry, a later resend does not delay the end of the queue.
  if (backlog_time > kAuditInterval) return kLongPartitionTime;
  const Duration pass_duration = estimate_pass_duration(context_, context_.self);
  const Duration resend_time = estimate_resend_time(alternative, state.exclusive_bytes.get_total());
  return std::min({from_seconds(kWaitPerAge * to_seconds(get_oldest_age(state))), pass_duration / 2,
                   pass_duration - resend_time * 3 / 2 - kPassEndMargin});
}

void StationBypass::handle_gateway_reply(NodeId gateway, const CustodySignal& reply) {
  std::set<NodeId> stations;
  for (const Holding& holding : reply.holdings) {
    const CustodyEntry* entry = ledger_.find_entry(holding.id);
    if (entry == nullptr) continue;
    count_bytes(*entry);
    for (const auto& [peer, progress] : entry->peers) {
      if (progress.is_custodian() && custodians_[peer].exclusive_bytes.get_bytes(entry->id) > 0)
        stations.insert(peer);
    }
  }
  const MonotonicTime now = context_.get_time();
  for (const NodeId station : stations) {
    Custodian& state = custodians_[station];
    const std::optional<Duration> grace_time = compute_grace_time(station, state, reply);
    state.late_time = grace_time ? std::optional(state.late_time.value_or(now)) : std::nullopt;
    if (!grace_time) continue;
    audit_timer_.arm_after(kAuditInterval);
    if (!state.is_bypassed && now - *state.late_time >= *grace_time) {
      spdlog::warn("event=station_bypassed station={} unacknowledged_bytes={}", context_.get_name(station),
                   state.unacknowledged_bytes.get_total());
      state.is_bypassed = true;
      change_observers.notify_observers();
    }
    if (state.is_bypassed) bypass_entries(station, gateway, reply);
  }
}

// Bypasses `station` for the transfers in `reply`, and asks the gateway about the next ones.
void StationBypass::bypass_entries(NodeId station, NodeId gateway, const CustodySignal& reply) {
  ByteTotal& bypassable_bytes = custodians_[station].bypassable_bytes;
  for (const Holding& holding : reply.holdings) {
    if (bypassable_bytes.get_bytes(holding.id) == 0) continue;
    bypassable_bytes.set_bytes(holding.id, 0);
    CustodyEntry& entry = *ledger_.find_entry(holding.id);
    if (is_forwarding(custodians_[station]) && !reply.silent_nodes.contains(station)) {
      claims_.forget_unconfirmed_ranges(entry, station);
    } else {
      claims_.bypass_station(entry, station);
    }
  }
  std::size_t audit_count = 0;
  for (const auto& [id, size_bytes] : bypassable_bytes.get_parts()) {
    if (++audit_count > kMaximumIdsPerMessage) break;
    auditor_.request_audit(*ledger_.find_entry(id), gateway);
  }
}

void StationBypass::audit_late_stations() {
  const NodeId gateway = peers_.select_gateway(context_.self);
  for (auto& [station, state] : custodians_) {
    if (state.exclusive_bytes.get_total() == 0 || gateway == kNoNode ||
        find_alternative(station) == kNoNode) {
      state.late_time.reset();
      state.query_time.reset();
    } else if (state.late_time || is_late(station, state)) {
      const ByteTotal& bytes =
          state.bypassable_bytes.get_total() > 0 ? state.bypassable_bytes : state.exclusive_bytes;
      const TransferId oldest_id = bytes.get_parts().begin()->first;
      if (!state.query_time) state.query_time = context_.get_time();
      for (const NodeId custodian : {station, gateway}) auditor_.send_query(custodian, {&oldest_id, 1});
      audit_timer_.arm_after(kAuditInterval);
    }
  }
}

}  // namespace obt
