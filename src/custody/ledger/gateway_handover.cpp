#include "custody/ledger/gateway_handover.h"

#include <cmath>

#include "base/core/rounding.h"
#include "custody/ledger/disk_probe.h"

namespace obt {
namespace {

using Step = GatewayComparison::Step;

constexpr ProblemKind kGatewaySlow{"gateway_slow", Severity::kWarning};
constexpr Duration kFlowCheckInterval = 100ms;
constexpr Duration kTrafficSampleTime = 250ms;
constexpr Duration kMinimumCongestionTime = 700ms;
constexpr int kRequiredSendingCheckCount = 3;
constexpr int kCongestionRoundTrips = 4;
constexpr Duration kProbeLinkTime = 500ms;  // At the congested rate.
constexpr std::uint64_t kMinimumProbeBytes = 64 * kKibibyte;
constexpr std::uint64_t kMaximumProbeBytes = 2 * kMebibyte;
constexpr Duration kMinimumProbeTime = 20ms;  // A shorter burst says nothing about a sustained rate.
constexpr Duration kMinimumProbeInterval = 8s;
constexpr Duration kMaximumProbeInterval = 64s;
constexpr std::uint64_t kRequiredRateRatio = 4;
constexpr Duration kMaximumMoveTime = 1min;  // A probe underestimates a fast link with a long round trip.
constexpr Duration kSlowCommitLatency = 250ms;
constexpr std::size_t kRequiredSlowCommitCount = 3;
constexpr std::size_t kMaximumSlowCommitCount = 16;  // Without a reply to the probe.
constexpr int kRequiredLatencyRatio = 8;
// With more than this being stored, staged or freed, the gateway's own work can explain slow commits.
constexpr std::uint64_t kLightLoadBytes = 256 * kMebibyte;
constexpr Duration kLoadDecayTime = 30s;
constexpr Duration kMinimumHandoverDuration = 1min;
constexpr Duration kMaximumHandoverDuration = 16min;

BitRate compute_rate(std::uint64_t size_bytes, Duration duration) {
  return {static_cast<std::uint64_t>(8.0 * size_bytes / to_seconds(duration))};
}

// Complete payloads may be being decoded and staged.
std::uint64_t count_complete_payload_bytes(const CustodyStore& store) {
  std::uint64_t size_bytes = 0;
  for (const PayloadDescriptor& payload : store.list_payloads()) {
    if (store.has_whole_payload(payload)) size_bytes += payload.size_bytes;
  }
  return size_bytes;
}

bool has_backlog(const OutboundFlow& flow) {
  return flow.is_sending() || flow.get_outstanding_bytes() >= kMinimumProbeBytes;
}

// The peer's free storage or memory then limits `flow`, and not the link.
bool is_limited_by_credit(const OutboundFlow& flow, const PeerStatus* peer_status) {
  return flow.is_peer_full() || (peer_status != nullptr &&
                                 peer_status->credit_units <=
                                     (flow.get_outstanding_bytes() + kMaximumSegmentBytes) / kLoadUnitBytes);
}

}  // namespace

GatewayHandover::GatewayHandover(NodeContext& context, const LinkLayer& link, PeerTable& peers,
                                 MessageRouter& router, Ledger& ledger, FlowTable& flows)
    : context_(context),
      link_(link),
      peers_(peers),
      router_(router),
      flows_(flows),
      prober_(context, link, router) {
  router_.add_handler<GatewayComparison>(std::bind_front(&GatewayHandover::handle_comparison, this));
  const bool is_gateway = context_.is_gateway(context_.self);
  flows_.sent_observers.add_observer([this, is_gateway](const CustodyEntry&, Range) {
    if (peers_.get_open_gateways().size() > (is_gateway ? 0 : 1)) flow_timer_.arm_after(kFlowCheckInterval);
  });
  if (!is_gateway) return;
  ledger.subscribe(kHoldingEvents | EntryEvents{EntryEvent::kCreated}, [this](const CustodyEntry&) {
    if (!peers_.get_open_gateways().empty()) disk_timer_.arm_after(kSlowCommitLatency);
  });
  peers_.status_observers.add_observer([this](NodeId peer, const PeerStatus& status) {
    if (context_.is_gateway(peer) && status.cannot_publish && !peers_.keeps_nodes(peer))
      announce_handover(peer);
  });
  peers_.ownership_observers.add_observer([this] {
    if (is_active_ && find_alternative(context_.self) == kNoNode) end_timer_.arm_after(0s);
  });
}

// Returns a gateway in contact, other than `gateway`, that can publish; or kNoNode.
NodeId GatewayHandover::find_alternative(NodeId gateway) const {
  for (const NodeId peer : peers_.get_open_gateways()) {
    if (peer != gateway && peers_.can_publish(peer)) return peer;
  }
  return kNoNode;
}

void GatewayHandover::check_flows() {
  const Role peer_role = context_.is_gateway(context_.self) ? Role::kStation : Role::kArchive;
  for (const NodeId peer : peers_.get_open_peers()) {
    if (!context_.has_role(peer, peer_role) || flows_.get_flow(peer).get_outstanding_bytes() == 0) continue;
    flow_timer_.arm_after(kFlowCheckInterval);
    check_busy_flow(peer, flow_states_[peer]);
  }
  for (auto& [peer, state] : flow_states_) {
    if (flows_.get_flow(peer).get_outstanding_bytes() == 0) state.busy_start_time.reset();
  }
}

void GatewayHandover::check_busy_flow(NodeId peer, FlowState& state) {
  const MonotonicTime now = context_.get_time();
  const OutboundFlow& flow = flows_.get_flow(peer);
  const bool is_push = context_.is_gateway(peer);
  GatewayComparison comparison{Step::kRequest, is_push ? peer : context_.self, is_push ? context_.self : peer,
                               is_push ? Direction::kPush : Direction::kPull};
  const NodeId alternative = find_alternative(comparison.gateway);
  if (!state.busy_start_time || now < state.next_probe_time || alternative == kNoNode) {
    state.busy_start_time = now;
    state.delivered_bytes = flow.get_delivered_bytes();
    state.other_delivered_bytes = count_other_delivered_bytes(peer);
    state.sending_check_count = 0;
    return;
  }
  // One check can coincide with the arrival of a fragment, also on a link that has spare capacity.
  const bool awaits_link = flow.is_sending() && !is_limited_by_credit(flow, peers_.find_status(peer));
  state.sending_check_count = awaits_link ? state.sending_check_count + 1 : 0;
  const Duration busy_time = now - *state.busy_start_time;
  if (busy_time <
      kMinimumCongestionTime + kCongestionRoundTrips * link_.get_status(alternative).round_trip_time)
    return;
  state.busy_start_time.reset();
  const std::uint64_t delivered_bytes = flow.get_delivered_bytes() - state.delivered_bytes;
  if (state.sending_check_count < kRequiredSendingCheckCount &&
      flow.get_outstanding_bytes() <= delivered_bytes)
    return;
  // A probe also gets the backhaul that the station's other flows have used. It must exceed twice that.
  const std::uint64_t other_bytes =
      is_push ? subtract_saturating(count_other_delivered_bytes(peer), state.other_delivered_bytes) : 0;
  // The link reports only whole fragments.
  comparison.rate = compute_rate(
      std::max<std::uint64_t>(delivered_bytes, kMinimumSegmentBytes) + 2 * other_bytes / kRequiredRateRatio,
      busy_time);
  const std::optional<BitRate> backhaul = context_.cluster.get_node(comparison.station).backhaul;
  const bool is_limited_by_station =
      backhaul && backhaul->bits_per_second < kRequiredRateRatio * comparison.rate.bits_per_second;
  if (is_limited_by_station || !peers_.can_publish(comparison.gateway)) return;
  state.probe_interval = std::clamp(2 * state.probe_interval, kMinimumProbeInterval, kMaximumProbeInterval);
  state.next_probe_time = now + state.probe_interval;
  is_push ? probe_link(alternative, comparison) : router_.send_message(alternative, comparison);
}

std::uint64_t GatewayHandover::count_other_delivered_bytes(NodeId excluded_peer) const {
  std::uint64_t size_bytes = 0;
  for (const NodeId gateway : peers_.get_open_gateways()) {
    if (gateway != excluded_peer) size_bytes += flows_.get_flow(gateway).get_delivered_bytes();
  }
  return size_bytes;
}

void GatewayHandover::probe_link(NodeId peer, GatewayComparison comparison) {
  const std::uint64_t size_bytes = std::clamp(compute_capacity_bytes(comparison.rate, kProbeLinkTime),
                                              kMinimumProbeBytes, kMaximumProbeBytes);
  prober_.measure_rate(peer, size_bytes, [this, peer, comparison](BitRate rate) mutable {
    if (context_.is_gateway(peer) && !has_backlog(flows_.get_flow(comparison.gateway))) return;
    comparison.step = Step::kResult;
    rate = std::min(rate, compute_rate(kMaximumProbeBytes, kMinimumProbeTime));
    if (std::exchange(comparison.rate, rate).bits_per_second < rate.bits_per_second / kRequiredRateRatio)
      router_.send_message(context_.is_gateway(peer) ? peer : comparison.gateway, comparison);
  });
}

void GatewayHandover::handle_comparison(const MessageOrigin& origin, const GatewayComparison& comparison) {
  if (context_.is_orbital(origin.node) || !context_.is_gateway(comparison.gateway) ||
      !context_.is_station(comparison.station))
    return;
  const bool is_from_gateway = context_.is_gateway(origin.node);
  if (context_.is_station(context_.self)) {
    const PeerStatus* known_status = peers_.find_status(comparison.gateway);
    if (comparison.step != Step::kHandover || !is_from_gateway || known_status == nullptr ||
        known_status->cannot_publish)
      return;
    PeerStatus status = *known_status;
    status.cannot_publish = true;
    peers_.set_status(comparison.gateway, status);
    router_.send_message(comparison.gateway, StatusRequest{});  // The handover may already have ended.
  } else if (comparison.step == Step::kRequest) {
    if (is_from_gateway && peers_.is_open(comparison.station)) probe_link(comparison.station, comparison);
  } else if (comparison.step == Step::kResult && comparison.gateway == context_.self) {
    compare_traffic(origin.node, comparison);
  } else if (comparison.step == Step::kResult && !is_from_gateway) {
    router_.send_message(comparison.gateway, comparison);
  }
}

// The status of `gateway` itself may wait behind pulls on its slow link.
void GatewayHandover::announce_handover(NodeId gateway) {
  for (const NodeId peer : peers_.get_open_peers()) {
    if (context_.is_station(peer))
      router_.send_message(peer, GatewayComparison{Step::kHandover, gateway, peer});
  }
}

std::uint64_t GatewayHandover::count_link_bytes(Direction direction) const {
  std::uint64_t size_bytes = 0;
  for (const LinkStatus& status : link_.list_statuses())
    size_bytes += direction == Direction::kPush ? status.received_bytes : status.sent_bytes;
  return size_bytes;
}

// A busy gateway is slow for each station, so the other link must be faster than all of its traffic together.
void GatewayHandover::compare_traffic(NodeId alternative, const GatewayComparison& result) {
  const auto is_pull_flow_idle = [this, result] {
    return result.direction == Direction::kPull && !has_backlog(flows_.get_flow(result.station));
  };
  if (is_pull_flow_idle()) return;
  // The congestion of a younger contact was an outage.
  if (peers_.get_state_age(result.station) < kMinimumCongestionTime) return;
  const std::uint64_t start_bytes = count_link_bytes(result.direction);
  context_.loop.schedule_callback(context_.get_time() + kTrafficSampleTime, [=, this] {
    if (is_pull_flow_idle()) return;  // The sample includes idle time, so it underestimates the link.
    const BitRate rate = compute_rate(count_link_bytes(result.direction) - start_bytes, kTrafficSampleTime);
    if (result.rate.bits_per_second < kRequiredRateRatio * rate.bits_per_second ||
        !has_congestion_outlasted_move(result))
      return;
    start_handover(fmt::format(
        "its congested link carries {:.2f} Mbit/s, and the link between {} and {} carries {:.2f} Mbit/s",
        rate.to_mbps(), context_.get_name(result.station), context_.get_name(alternative),
        result.rate.to_mbps()));
  });
}

// The next owner must receive this gateway's payloads again, so a shorter congestion costs less than a
// handover.
bool GatewayHandover::has_congestion_outlasted_move(const GatewayComparison& result) {
  const Duration move_time = std::min(
      compute_transmission_time(context_.store.get_used_bytes(), result.rate).value_or(0s), kMaximumMoveTime);
  if (move_time < kMinimumProbeInterval / 2) return true;
  const MonotonicTime now = context_.get_time();
  const std::uint64_t link_bytes = count_link_bytes(result.direction);
  const auto [item, is_new] = congestion_starts_.try_emplace(result.direction, now, link_bytes);
  const auto [start_time, start_bytes] = item->second;
  if (is_new || now - start_time < move_time) return false;
  item->second = {now, link_bytes};
  const BitRate mean_rate = compute_rate(subtract_saturating(link_bytes, start_bytes), now - start_time);
  return now - start_time < move_time + 2 * kMaximumProbeInterval &&
         result.rate.bits_per_second >= kRequiredRateRatio * mean_rate.bits_per_second;
}

void GatewayHandover::check_disk() {
  if (commit_start_time_) {
    record_commit_latency(context_.get_time() - *commit_start_time_);
    return disk_timer_.arm_after(kSlowCommitLatency);
  }
  commit_start_time_ = context_.get_time();
  disk_timer_.arm_after(kSlowCommitLatency);
  commit_probe_record(context_, [this] {
    record_commit_latency(context_.get_time() - *std::exchange(commit_start_time_, std::nullopt));
    if (slow_commit_count_ == 0) disk_timer_.cancel();
  });
}

std::uint64_t GatewayHandover::estimate_load_bytes() const {
  return static_cast<std::uint64_t>(recent_bytes_) + count_complete_payload_bytes(context_.store) +
         context_.store.get_integrity().get_releasing_bytes();
}

void GatewayHandover::record_commit_latency(Duration latency) {
  const Duration sample_age = context_.get_time() - std::exchange(sample_time_, context_.get_time());
  const std::uint64_t stored_bytes = context_.counters.stored_bytes;
  recent_bytes_ += stored_bytes - std::exchange(sampled_stored_bytes_, stored_bytes);
  recent_bytes_ *= std::exp(-to_seconds(sample_age) / to_seconds(kLoadDecayTime));
  const NodeId alternative = find_alternative(context_.self);
  if (latency < kSlowCommitLatency || alternative == kNoNode || is_active_ ||
      estimate_load_bytes() > kLightLoadBytes) {
    slow_commit_count_ = 0;
  } else if (++slow_commit_count_ == 1) {
    alternative_latency_.reset();
    prober_.measure_commit_latency(alternative,
                                   [this](Duration other_latency) { alternative_latency_ = other_latency; });
  } else if (slow_commit_count_ >= kRequiredSlowCommitCount && alternative_latency_) {
    slow_commit_count_ = 0;
    if (latency < kRequiredLatencyRatio * *alternative_latency_) return;
    start_handover(fmt::format("a commit takes at least {:.3f} s on its disk, and {:.3f} s on that of {}",
                               to_seconds(latency), to_seconds(*alternative_latency_),
                               context_.get_name(alternative)));
  }
  if (slow_commit_count_ > kMaximumSlowCommitCount) slow_commit_count_ = 0;
}

void GatewayHandover::start_handover(const std::string& cause) {
  if (is_active_ || find_alternative(context_.self) == kNoNode) return;
  const bool is_recurrence = context_.get_time() < handover_end_time_ + kMaximumHandoverDuration;
  handover_duration_ = std::clamp<Duration>(is_recurrence ? 2 * handover_duration_ : 0s,
                                            kMinimumHandoverDuration, kMaximumHandoverDuration);
  handover_end_time_ = context_.get_time() + handover_duration_;
  end_timer_.arm_at(handover_end_time_);
  is_active_ = true;
  context_.problems.report_problem(
      kGatewaySlow,
      {.message = fmt::format("{} has handed its orbital nodes to other gateways for {:.0f} s: {}",
                              context_.get_name(context_.self), to_seconds(handover_duration_), cause),
       .remedy = "Repair that gateway's network link or disk."});
  change_observers.notify_observers();
}

void GatewayHandover::end_handover() {
  is_active_ = false;
  context_.problems.clear_problem(kGatewaySlow);
  change_observers.notify_observers();
}

}  // namespace obt
