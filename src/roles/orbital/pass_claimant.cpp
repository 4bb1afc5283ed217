#include "roles/orbital/pass_claimant.h"

namespace obt {
namespace {

constexpr Duration kBusyDemandInterval = 20ms;  // The next source must learn soon that the backlog has ended.
constexpr Duration kIdleDemandInterval = 100ms;
constexpr Duration kLinkQueueDuration =
    120ms;  // Of the bundles that the link has taken, and their repair symbols.
constexpr Duration kToleratedDrainDifference = 200ms;
constexpr Duration kMaximumDrainDuration = 1s;

}  // namespace

PassClaimant::PassClaimant(CustodyAgent& agent, const DownlinkSelector& downlink, const PullPlanner& pulls)
    : agent_(agent), downlink_(downlink), pulls_(pulls) {
  schedule_update();
}

void PassClaimant::schedule_update() {
  if (agent_.context.cluster.has_crosslinks()) update_timer_.arm_after(0s);
}

// A new push can be sent only after its commit, which follows schedule_update().
void PassClaimant::handle_sendable_push() {
  if (!demand_.downlink) schedule_update();
}

// A transfer waits for its predecessors, so the claim has the most urgent values among `entries`.
std::optional<PassClaim> PassClaimant::compute_claim(const std::vector<const CustodyEntry*>& entries,
                                                     WallTime now) {
  if (entries.empty()) return std::nullopt;
  PassClaim claim{.priority = INT32_MIN, .submission_time = WallTime::max()};
  for (const CustodyEntry* entry : entries)
    claim.priority = std::max(claim.priority, entry->manifest->priority);
  for (const CustodyEntry* entry : entries) {
    if (entry->is_admitted && entry->manifest->deadline)
      admitted_deadlines_[entry->id] = *entry->manifest->deadline;
    claim.is_admitted |= admitted_deadlines_.contains(entry->id);
    if (entry->manifest->priority < claim.priority) continue;
    claim.submission_time = std::min(claim.submission_time, get_creation_time(entry->id));
    if (const std::optional<WallTime>& deadline = entry->manifest->deadline; deadline > now)
      claim.deadline = std::min(*deadline, claim.deadline.value_or(*deadline));
  }
  return claim;
}

std::map<NodeId, Duration> PassClaimant::estimate_drain_durations() const {
  std::map<NodeId, Duration> durations;
  for (const NodeId station : agent_.peers.get_open_peers()) {
    if (!agent_.context.link_obstacles.get_pass_grant(station).has_downlink) continue;
    const std::uint64_t size_bytes = agent_.get_flow(station).get_read_ahead_bytes();
    durations[station] =
        compute_transmission_time(size_bytes, agent_.link->get_status(station).send_rate).value_or(0s);
  }
  return durations;
}

// A contact whose share has fallen would still be sending long after the others have finished.
bool PassClaimant::discard_slow_read_ahead() {
  const std::map<NodeId, Duration> durations = estimate_drain_durations();
  Duration shortest = Duration::max();
  for (const auto& [station, duration] : durations) shortest = std::min(shortest, duration);
  bool has_discarded = false;
  for (const auto& [station, duration] : durations) {
    if (duration - shortest < kToleratedDrainDifference) continue;
    agent_.get_flow(station).discard_read_ahead();
    has_discarded = true;
  }
  return has_discarded;
}

// A claim outlasts the reading of its data by the time that the link needs to send what has been read ahead.
void PassClaimant::update_downlink_claim(PassDemand& demand, const std::optional<PassClaim>& claim) {
  const MonotonicTime now = agent_.context.get_time();
  const std::optional<PassClaim>& previous = demand_.downlink;
  if (!previous || (claim && get_claim_rank(*claim) <= get_claim_rank(*previous))) {
    drain_end_time_.reset();
  } else if (!drain_end_time_) {
    drain_end_time_ = now;
    for (const auto& [station, duration] : estimate_drain_durations()) {
      if (duration > 0s)
        drain_end_time_ =
            std::max(*drain_end_time_, now + std::min(duration, kMaximumDrainDuration) + kLinkQueueDuration);
    }
  }
  if (drain_end_time_ <= now) drain_end_time_.reset();
  demand.downlink = drain_end_time_ ? previous : claim;
  if (!claim) demand.downlink_end_time = drain_end_time_;
}

void PassClaimant::update_demand() {
  const WallTime now = agent_.get_wall_time();
  std::erase_if(admitted_deadlines_, [&](const auto& item) {
    return item.second < now || agent_.ledger.find_entry(item.first) == nullptr;
  });
  // A relayed contact must also stay open until a newer plan has arrived.
  const bool awaits_plan = std::ranges::any_of(agent_.peers.get_open_peers(), [this](NodeId station) {
    const PeerStatus* status = agent_.peers.find_status(station);
    return status != nullptr && status->plan_version > agent_.context.plan->get_version();
  });
  const WaitingPushes pushes = downlink_.list_waiting_pushes();
  PassDemand demand{.uplink = compute_claim(pulls_.list_waiting_pulls(), now),
                    .waiting_push_bytes = pushes.size_bytes,
                    .has_transfers = awaits_plan || !agent_.ledger.get_entries().empty()};
  std::optional<PassClaim> claim = compute_claim(pushes.entries, now);
  if (!claim && demand_.downlink && discard_slow_read_ahead()) claim = demand_.downlink;
  update_downlink_claim(demand, claim);
  if (std::exchange(demand_, demand) != demand) agent_.link->set_pass_demand(demand);
  const bool is_busy = demand.has_transfers && !agent_.peers.get_open_peers().empty();
  update_timer_.arm_after(is_busy ? kBusyDemandInterval : kIdleDemandInterval);
}

}  // namespace obt
