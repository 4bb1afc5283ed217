#include "roles/orbital/pass_bidder.h"

namespace obt {
namespace {

constexpr Duration kBusyDemandInterval = 20ms;  // The next source must learn soon that the backlog has ended.
constexpr Duration kIdleDemandInterval = 100ms;
constexpr Duration kLinkQueueDuration =
    120ms;  // Of the bundles that the link has taken, and their repair symbols.
constexpr Duration kToleratedDrainDifference = 200ms;
constexpr Duration kMaximumDrainDuration = 1s;

}  // namespace

PassBidder::PassBidder(CustodyAgent& agent, const DownlinkSelector& downlink, const PullPlanner& pulls,
                       const ShardLister& lister)
    : agent_(agent), downlink_(downlink), pulls_(pulls), lister_(lister) {
  schedule_update();
}

void PassBidder::schedule_update() {
  if (agent_.context.cluster.has_crosslinks()) update_timer_.arm_after(0s);
}

// A new push can be sent only after its commit, which follows schedule_update().
void PassBidder::handle_sendable_push() {
  if (!demand_.downlink) schedule_update();
}

// A transfer waits for its predecessors, so the bid has the most urgent values among `entries`.
std::optional<PassBid> PassBidder::compute_bid(const std::vector<const CustodyEntry*>& entries,
                                               WallTime now) {
  if (entries.empty()) return std::nullopt;
  PassBid bid{.priority = INT32_MIN, .submission_time = WallTime::max()};
  for (const CustodyEntry* entry : entries) bid.priority = std::max(bid.priority, entry->manifest->priority);
  for (const CustodyEntry* entry : entries) {
    if (entry->is_admitted && entry->manifest->deadline)
      admitted_deadlines_[entry->id] = *entry->manifest->deadline;
    bid.is_admitted |= admitted_deadlines_.contains(entry->id);
    if (entry->manifest->priority < bid.priority) continue;
    bid.submission_time = std::min(bid.submission_time, get_creation_time(entry->id));
    if (const std::optional<WallTime>& deadline = entry->manifest->deadline; deadline > now)
      bid.deadline = std::min(*deadline, bid.deadline.value_or(*deadline));
  }
  return bid;
}

std::map<NodeId, Duration> PassBidder::estimate_drain_durations() const {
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
bool PassBidder::discard_slow_read_ahead() {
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

// A bid outlasts the reading of its data by the time that the link needs to send what has been read ahead.
void PassBidder::update_downlink_bid(PassDemand& demand, const std::optional<PassBid>& bid) {
  const MonotonicTime now = agent_.context.get_time();
  const std::optional<PassBid>& previous = demand_.downlink;
  if (!previous || (bid && get_bid_rank(*bid) <= get_bid_rank(*previous))) {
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
  demand.downlink = drain_end_time_ ? previous : bid;
  if (!bid) demand.downlink_end_time = drain_end_time_;
}

void PassBidder::update_demand() {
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
  PassDemand demand{
      .uplink = compute_bid(pulls_.list_waiting_pulls(), now),
      .waiting_push_bytes = pushes.size_bytes,
      .has_transfers = awaits_plan || lister_.is_listing() || !agent_.ledger.get_entries().empty()};
  std::optional<PassBid> bid = compute_bid(pushes.entries, now);
  if (!bid && demand_.downlink && discard_slow_read_ahead()) bid = demand_.downlink;
  update_downlink_bid(demand, bid);
  if (std::exchange(demand_, demand) != demand) agent_.link->set_pass_demand(demand);
  const bool is_busy = demand.has_transfers && !agent_.peers.get_open_peers().empty();
  update_timer_.arm_after(is_busy ? kBusyDemandInterval : kIdleDemandInterval);
}

}  // namespace obt
