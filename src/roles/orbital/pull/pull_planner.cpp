#include "roles/orbital/pull/pull_planner.h"

namespace obt {
namespace {

constexpr Duration kMinimumUpdateInterval = 20ms;
constexpr Duration kRefreshInterval = 1s;
// For a lagging station, which ignores the demands that it reads just after a stall of its process.
constexpr Duration kMinimumRefreshInterval = 100ms;
// A grant covers the repair rounds of its oldest fragment and the round trip of the next demand.
constexpr Duration kWindowTime = 600ms;
constexpr int kWindowRoundTrips = 6;
constexpr std::uint64_t kMinimumWindowBytes = 2 * std::uint64_t{kMaximumSegmentBytes};
constexpr Duration kUplinkHandoverTime = 200ms;  // Between two sources that share a pass.
constexpr Duration kDeletionCheckInterval =
    50ms;  // While a stream at its prefetch limit leaves the uplink idle.
constexpr Duration kLagDuration = 2s;
constexpr double kLaggingRateRatio = 0.25;  // Of the planned rate.
constexpr std::size_t kMaximumRepeatedRequests = 128;
constexpr std::size_t kMaximumHeldDigests = 48;
constexpr std::uint64_t kLinkBytesPerDemandByte =
    1000;  // Demands take 0.1% of the downlink, if the window allows.

double compute_lagging_mbps(const NodeContext& context) {
  return kLaggingRateRatio * estimate_planned_rate(context, context.self, Direction::kPull).to_mbps();
}

}  // namespace

PullPlanner::PullPlanner(NodeContext& context, LinkLayer& link, PeerTable& peers, MessageRouter& router,
                         Ledger& ledger, StatusPublisher& statuses, PullQueue& queue, PullReserver& reserver,
                         const InboxSpace& space, NeighborCache& neighbors)
    : context_(context),
      link_(link),
      peers_(peers),
      router_(router),
      ledger_(ledger),
      statuses_(statuses),
      queue_(queue),
      reserver_(reserver),
      space_(space),
      neighbors_(neighbors) {
  neighbors_.update_demands = [this] { schedule_update(/*is_urgent=*/true); };
  queue_.rank_observers.add_observer([this] { schedule_update(/*is_urgent=*/true); });
  queue_.pull_observers.add_observer(
      [this](const CustodyEntry& entry) { schedule_update(/*is_urgent=*/entry.find_content() == nullptr); });
  context_.link_obstacles.grant_observers.add_observer([this] { schedule_update(/*is_urgent=*/true); });
}

void PullPlanner::handle_peer_status(NodeId station) {
  if (!is_stalled(station)) schedule_update(/*is_urgent=*/false);
}

void PullPlanner::handle_holding_change(const CustodyEntry& entry) {
  if (entry.direction == Direction::kPull) schedule_update(/*is_urgent=*/entry.find_content() == nullptr);
}

std::vector<const CustodyEntry*> PullPlanner::list_waiting_pulls() const {
  std::vector<const CustodyEntry*> pulls;
  for (const TransferId& id : next_pull_ids_) {
    const CustodyEntry* entry = ledger_.find_entry(id);
    if (entry != nullptr && needs_uplink(*entry)) pulls.push_back(entry);
  }
  return pulls;
}

// False once the rest of the pull is demanded and will arrive before another source can use the uplink.
bool PullPlanner::needs_uplink(const CustodyEntry& entry) const {
  if (entry.is_closed() || !space_.is_reserved(entry.id)) return false;
  const IntervalSet missing = get_missing_ranges(entry);
  std::uint64_t handover_bytes = 0;
  for (const auto& [station, grant] : grants_) {
    if (grant.ranges.contains(entry.id))
      handover_bytes += compute_capacity_bytes(link_.get_status(station).receive_rate, kUplinkHandoverTime);
  }
  return missing.count_bytes() > handover_bytes || !(missing - unite_grants(entry.id, kNoNode)).empty();
}

bool PullPlanner::needs_reply(const CustodyEntry& entry) const {
  return queue_.get_needs(entry.id).needs_reply || neighbors_.needs_ticket(entry.id);
}

bool PullPlanner::lacks_gateway(NodeId station) const {
  const PeerStatus* status = peers_.find_status(station);
  return status != nullptr && status->gateway == kNoNode;
}

// The station has nothing to send until it reaches a gateway, so repeating the demand is useless.
bool PullPlanner::is_stalled(NodeId station) const {
  const auto grant = grants_.find(station);
  return grant != grants_.end() && grant->second.is_without_gateway && grant->second.ranges.empty() &&
         lacks_gateway(station);
}

void PullPlanner::schedule_update(bool is_urgent) {
  update_timer_.arm_at(
      std::max({context_.get_time(), next_update_time_, is_urgent ? MonotonicTime() : next_routine_time_}));
}

void PullPlanner::handle_contact_state(NodeId station, ContactState state) {
  if (state == ContactState::kOpen) {
    grants_[station].send_time.reset();
    grants_[station].sent_prefetch_items.clear();
    next_prefetch_time_ = context_.get_time();
  }
  update_demands();
}

void PullPlanner::update_demands() {
  // Before a planned station is heard, the demand travels in beacons, so that the uplink starts at once.
  const std::set<NodeId>& stations =
      peers_.get_open_peers().empty() ? peers_.get_blind_peers() : peers_.get_open_peers();
  for (auto grant = grants_.begin(); grant != grants_.end();) {
    if (stations.contains(grant->first)) {
      ++grant;
      continue;
    }
    for (const auto& [id, ranges] : grant->second.ranges) statuses_.schedule_update(id);
    link_.set_beacon_payload(grant->first, {});
    grant = grants_.erase(grant);
  }
  reassign_lagging_grants();
  const std::vector<CustodyEntry*> pulls = select_pulls(stations);
  neighbors_.set_next_pulls(pulls);
  next_pull_ids_.clear();
  for (const CustodyEntry* entry : pulls) next_pull_ids_.push_back(entry->id);
  next_update_time_ = context_.get_time() + kMinimumUpdateInterval;
  for (const NodeId station : stations) send_demand(station, compute_demand(station, pulls));
  send_prefetch_list(pulls);

  const bool can_progress = !std::ranges::all_of(stations, std::bind_front(&PullPlanner::is_stalled, this));
  if (reserver_.is_short_of_storage() || reserver_.has_full_stream() || (!pulls.empty() && can_progress))
    update_timer_.arm_after(kRefreshInterval);
  if (reserver_.has_full_stream() && pulls.empty() && !stations.empty())
    update_timer_.arm_after(kDeletionCheckInterval);
}

// An idle contact takes over the grant of one that has sent almost nothing for kLagDuration.
void PullPlanner::reassign_lagging_grants() {
  const double lagging_mbps = compute_lagging_mbps(context_);
  for (auto& [station, grant] : grants_) {
    if (grant.ranges.empty() || !peers_.is_open(station) ||
        link_.get_status(station).receive_rate.to_mbps() > lagging_mbps)
      grant.progress_time = context_.get_time();
  }
  for (auto& [station, grant] : grants_) {
    if (context_.get_time() - grant.progress_time < kLagDuration) continue;
    const auto idle = std::ranges::find_if(grants_, [&](const auto& item) {
      return item.second.ranges.empty() && !lacks_gateway(item.first) &&
             context_.link_obstacles.get_pass_grant(item.first).has_uplink;
    });
    if (idle != grants_.end()) std::swap(idle->second.ranges, grant.ranges);
  }
}

// The next pulls that need data or a reply, in send order.
std::vector<CustodyEntry*> PullPlanner::select_pulls(const std::set<NodeId>& stations) {
  std::uint64_t lookahead_bytes = kMinimumWindowBytes + neighbors_.get_lookahead_bytes();
  for (const NodeId station : stations) lookahead_bytes += compute_window_bytes(station);
  std::vector<CustodyEntry*> pulls =
      queue_.add_unanswered(reserver_.select_pulls(lookahead_bytes), kMaximumPullsPerList);
  std::erase_if(pulls, [](const CustodyEntry* entry) { return entry->is_tentative; });
  return pulls;
}

std::uint64_t PullPlanner::compute_window_bytes(NodeId station) const {
  const LinkStatus link = link_.get_status(station);
  const BitRate rate =
      std::max(link.receive_rate, estimate_planned_rate(context_, context_.self, Direction::kPull));
  return std::max(kMinimumWindowBytes,
                  compute_capacity_bytes(rate, kWindowTime + kWindowRoundTrips * link.round_trip_time));
}

IntervalSet PullPlanner::get_missing_ranges(const CustodyEntry& entry) const {
  const Range payload = entry.descriptor ? entry.get_payload_range() : Range{0, kMaximumPayloadBytes};
  return payload - ledger_.get_held_ranges(entry) - entry.receiving - neighbors_.get_deferred_ranges(entry);
}

IntervalSet PullPlanner::get_grantable_ranges(const CustodyEntry& entry, NodeId station) const {
  IntervalSet ranges = get_missing_ranges(entry) - unite_grants(entry.id, station);
  // A station that reaches no gateway can send only what it has prefetched.
  if (lacks_gateway(station)) ranges &= entry.get_progress(station).claim.ranges;
  return ranges;
}

IntervalSet PullPlanner::unite_grants(const TransferId& id, NodeId excluded_station) const {
  IntervalSet ranges;
  for (const auto& [station, grant] : grants_) {
    const auto granted = grant.ranges.find(id);
    if (station != excluded_station && granted != grant.ranges.end()) ranges |= granted->second;
  }
  return ranges;
}

Demand PullPlanner::compute_demand(NodeId station, const std::vector<CustodyEntry*>& pulls) {
  const bool has_uplink = context_.link_obstacles.get_pass_grant(station).has_uplink;
  // A demand covers seconds of the uplink, so the station must not finish it while another source has the
  // pass.
  for (const CustodyEntry* entry : pulls) {
    if (!has_uplink && needs_uplink(*entry)) grants_[station].ranges.erase(entry->id);
  }
  std::map<TransferId, IntervalSet> previous_grants = std::exchange(grants_[station].ranges, {});
  grants_[station].is_without_gateway = lacks_gateway(station);
  Demand demand{.orbital_node = context_.self, .payload_version = kLatestPayloadVersion};
  const auto held_digests = space_.list_digests(kMaximumHeldDigests);
  std::uint64_t window_bytes = has_uplink ? compute_window_bytes(station) : 0;
  std::vector<DemandItem> reply_items;
  for (CustodyEntry* entry : pulls) {
    DemandItem item{.id = entry->id, .is_reply_demanded = needs_reply(*entry)};
    const bool has_size = entry->manifest->content.has_value();
    // Only the first pull is granted before its size is known: its reservation can displace no other.
    const bool may_grant = has_size ? space_.is_reserved(entry->id)
                                    : entry == pulls.front() && !queue_.get_needs(entry->id).has_reply &&
                                          held_digests && !reserver_.is_short_of_storage() &&
                                          entry->manifest->pull.prefetch_bytes == 0 &&
                                          (entry->manifest->deadline || !neighbors_.expects_shared_content());
    if (may_grant && (window_bytes > 0 || previous_grants.contains(entry->id))) {
      const IntervalSet grantable = get_grantable_ranges(*entry, station);
      item.ranges = previous_grants[entry->id] & grantable;
      const std::uint64_t extra_bytes = subtract_saturating(window_bytes, item.ranges.count_bytes());
      item.ranges |= (grantable - item.ranges).get_prefix(round_up_to_segments(extra_bytes));
      window_bytes = subtract_saturating(window_bytes, item.ranges.count_bytes());
    }
    if (!item.ranges.empty()) {
      if (previous_grants[entry->id].empty()) statuses_.schedule_update(entry->id);
      grants_[station].ranges[entry->id] = item.ranges;
      if (has_size) {
        item.payload_tag = entry->payload_tag;
        item.refetch_nonce = queue_.get_needs(entry->id).refetch_nonce;
        // The station may have another payload, from an earlier reply, until it has the request.
        if (!std::exchange(entry->peers[station].is_manifest_required, true))
          ledger_.raise_event(*entry, EntryEvent::kSendAborted);
      }
      demand.items.push_back(std::move(item));
      if (!has_size)
        std::ranges::transform(*held_digests, std::back_inserter(demand.held_digests), get_digest_prefix);
    } else if (item.is_reply_demanded && reply_items.size() < kMaximumPullsPerList) {
      reply_items.push_back(std::move(item));
    }
    if (demand.items.size() == kMaximumPullsPerList) break;
  }
  demand.items.insert(demand.items.end(), reply_items.begin(), reply_items.end());
  return demand;
}

void PullPlanner::send_demand(NodeId station, Demand demand) {
  if (!peers_.is_open(station)) {
    while (encode_message(demand).size() > kMaximumBeaconPayloadBytes)
      demand.items.resize(demand.items.size() / 2);
    link_.set_beacon_payload(station, demand.items.empty() ? Bytes() : encode_message(demand));
    grants_[station].sent_demand = std::move(demand);
    return;
  }
  StationGrant& grant = grants_[station];
  const std::optional<Duration> interval = compute_transmission_time(
      encode_tagged(demand).size() * kLinkBytesPerDemandByte, link_.get_status(station).send_rate);
  Duration refresh_interval = kRefreshInterval;
  if (!grant.ranges.empty() &&
      link_.get_status(station).receive_rate.to_mbps() <= compute_lagging_mbps(context_)) {
    refresh_interval =
        std::clamp(interval.value_or(kRefreshInterval), kMinimumRefreshInterval, kRefreshInterval);
    update_timer_.arm_after(refresh_interval);
  }
  const bool is_refresh_due = !grant.send_time || context_.get_time() - *grant.send_time >= refresh_interval;
  if (demand == grant.sent_demand && (demand.items.empty() || !is_refresh_due)) return;
  repeat_requests(station, demand);
  router_.send_message(station, demand);
  next_routine_time_ = std::max(
      next_routine_time_,
      context_.get_time() + std::clamp(interval.value_or(kWindowTime), kWindowTime / 4, kWindowTime / 2));
  grant.sent_demand = std::move(demand);
  grant.send_time = context_.get_time();
}

// A pull waits for both its request and the demand. For a new first pull, a copy of the request in the
// demand's packet saves a repair round. Other requests are repeated if the station has dropped them under
// overload.
void PullPlanner::repeat_requests(NodeId station, const Demand& demand) {
  const MonotonicTime now = context_.get_time();
  std::map<TransferId, MonotonicTime> times;
  const std::map<TransferId, MonotonicTime>& previous_times = grants_[station].request_times;
  ManifestList list;
  for (const DemandItem& item : demand.items) {
    if (!item.is_reply_demanded) continue;
    const CustodyEntry& entry = *ledger_.find_entry(item.id);
    const bool is_new = !previous_times.contains(item.id);
    MonotonicTime& time = times[item.id] =
        is_new ? std::max(entry.activity_time, now - peers_.get_state_age(station))
               : previous_times.at(item.id);
    const PeerProgress& progress = entry.get_progress(station);
    const bool is_dropped = progress.sent_manifest_revision > 0 && progress.claim.manifest_revision == 0 &&
                            now - time >= kRefreshInterval &&
                            list.manifests.size() < kMaximumRepeatedRequests;
    if (!is_dropped && !(is_new && &item == &demand.items.front())) continue;
    list.manifests.push_back(*entry.manifest);
    time = now;
  }
  grants_[station].request_times = std::move(times);
  if (!list.manifests.empty()) router_.send_message(station, list);
}

// The job will have made room for more of a full stream by the next pass.
void PullPlanner::send_prefetch_list(std::vector<CustodyEntry*> pulls) {
  if (context_.get_time() < next_prefetch_time_) return;
  for (CustodyEntry* entry :
       reserver_.list_pulls_of_full_streams(subtract_saturating(kMaximumPullsPerList, pulls.size()))) {
    if (!entry->is_tentative && std::ranges::count(pulls, entry) == 0) pulls.push_back(entry);
  }
  if (pulls.empty()) return;
  next_prefetch_time_ = context_.get_time() + kRefreshInterval;
  PrefetchList list{.orbital_node = context_.self};
  for (const CustodyEntry* entry : std::span(pulls).first(std::min(pulls.size(), kMaximumPullsPerList))) {
    list.items.push_back({entry->id, needs_reply(*entry), get_missing_ranges(*entry)});
  }
  for (const NodeId station : peers_.get_open_peers()) {
    if (std::exchange(grants_[station].sent_prefetch_items, list.items) != list.items)
      router_.send_message(station, list);
  }
}

}  // namespace obt
