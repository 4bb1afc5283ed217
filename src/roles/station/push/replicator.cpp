#include "roles/station/push/replicator.h"

namespace obt {
namespace {

constexpr ProblemKind kNoSecondCopy{"no_second_copy", Severity::kWarning};
constexpr Duration kProblemDelay = 5s;
constexpr Duration kUpdateInterval = 250ms;
constexpr Duration kStalledUpdateInterval = 1s;
constexpr Duration kTargetBacklogTime = 250ms;
constexpr std::uint64_t kReplacementSpaceRatio =
    2;  // A station replaces a selected one if it has this much more room.
constexpr std::size_t kMaximumStationCount = 8;
constexpr std::size_t kMinimumSearchWidth = 4;
constexpr std::size_t kMaximumSearchWidth = 32;

}  // namespace

std::set<NodeId> select_replica_stations(std::vector<ReplicaCandidate> candidates,
                                         std::uint64_t backlog_bytes) {
  std::ranges::stable_sort(candidates, std::greater(), [](const ReplicaCandidate& candidate) {
    return candidate.free_bytes * (candidate.is_selected ? kReplacementSpaceRatio : 1);
  });
  // A small backlog shows only that the selected stations keep up, so their number does not fall.
  const std::size_t minimum_count =
      std::max<std::size_t>(1, std::ranges::count_if(candidates, &ReplicaCandidate::is_selected));
  std::set<NodeId> stations;
  std::uint64_t cleared_bytes = 0;
  for (const ReplicaCandidate& candidate : candidates) {
    if (stations.size() == kMaximumStationCount ||
        (stations.size() >= minimum_count && cleared_bytes >= backlog_bytes))
      break;
    stations.insert(candidate.station);
    cleared_bytes +=
        std::min(candidate.free_bytes, compute_capacity_bytes(candidate.rate, kTargetBacklogTime));
  }
  return stations;
}

Replicator::Replicator(NodeContext& context, const LinkLayer& link, PeerTable& peers, MessageRouter& router,
                       Ledger& ledger, FlowTable& flows)
    : context_(context),
      link_(link),
      peers_(peers),
      router_(router),
      flows_(flows),
      offer_scan_(context.loop, ledger, std::bind_front(&Replicator::offer_entry, this)) {
  ledger.release_observers.add_observer(
      [this](const CustodyEntry& entry) { unreplicated_bytes_.set_bytes(entry.id, 0); });
  peers.contact_observers.add_observer([this](NodeId peer, ContactState) { stations_.erase(peer); });
  peers.disk_failure_observers.add_observer([this](NodeId) { offer_scan_.start(); });
  peers.status_observers.add_observer([this](NodeId peer, const PeerStatus&) {
    if (context_.is_station(peer) && !stations_.contains(peer) && get_unreplicated_bytes() > 0)
      update_timer_.arm_after(0s);
  });
}

void Replicator::set_unreplicated_bytes(const CustodyEntry& entry, std::uint64_t size_bytes) {
  unreplicated_bytes_.set_bytes(entry.id, size_bytes);
  if (size_bytes > 0 && !update_timer_.is_armed()) update_timer_.arm_after(0s);
  offer_entry(entry);
}

BitRate Replicator::get_saturated_rate() const {
  if (context_.get_time() - spare_station_time_ < 2 * kUpdateInterval) return {};
  BitRate rate;
  for (const NodeId station : stations_)
    rate.bits_per_second += link_.get_status(station).send_rate.bits_per_second;
  return rate;
}

void Replicator::offer_entry(const CustodyEntry& entry) {
  if (unreplicated_bytes_.get_bytes(entry.id) > 0) {
    for (const NodeId station : stations_) flows_.get_flow(station).offer_entry(entry);
  }
  for (const auto& [peer, progress] : entry.peers) {
    if (select_manifest(entry, peer) != nullptr) flows_.get_flow(peer).offer_entry(entry);
  }
}

// A copy is of use only with its manifest.
const Manifest* Replicator::select_manifest(const CustodyEntry& entry, NodeId station) const {
  const PeerProgress& progress = entry.get_progress(station);
  const bool has_copy =
      !progress.in_flight.empty() || !progress.unconfirmed.empty() || !progress.claim.standby.empty();
  const bool is_required = has_copy && entry.direction == Direction::kPush && context_.is_station(station) &&
                           progress.claim.manifest_revision < entry.get_manifest_revision();
  return is_required ? &*entry.manifest : nullptr;
}

IntervalSet Replicator::select_ranges(const CustodyEntry& entry, NodeId station,
                                      const IntervalSet& unreplicated) const {
  if (!stations_.contains(station)) return {};
  return unreplicated - entry.get_progress(station).claim.ranges -
         entry.unite_ranges([&](NodeId peer, const PeerProgress& progress) {
           return peers_.can_signal(peer) ? progress.in_flight | progress.unconfirmed : IntervalSet();
         });
}

void Replicator::update_stations() {
  if (get_unreplicated_bytes() == 0) {
    stations_.clear();
    search_width_ = 0;
    return update_problem();
  }
  const std::vector<ReplicaCandidate> candidates = list_candidates();
  const std::set<NodeId> previous_stations =
      std::exchange(stations_, select_replica_stations(candidates, get_unreplicated_bytes()));
  if (!std::ranges::includes(previous_stations, stations_)) offer_scan_.start();
  if (search_width_ == 0 || stations_.size() < std::min(candidates.size(), kMaximumStationCount))
    spare_station_time_ = context_.get_time();
  request_statuses(/*needs_more_candidates=*/stations_.size() == candidates.size());
  update_problem();
  const bool is_stalled = stall_time_ && context_.get_time() - *stall_time_ >= kStalledUpdateInterval;
  update_timer_.arm_after(is_stalled ? kStalledUpdateInterval : kUpdateInterval);
}

std::vector<ReplicaCandidate> Replicator::list_candidates() const {
  std::vector<ReplicaCandidate> candidates;
  for (const NodeId peer : peers_.get_open_peers()) {
    const PeerStatus* status = context_.is_station(peer) ? peers_.find_status(peer) : nullptr;
    if (status == nullptr || status->free_units < kMaximumSegmentBytes / kLoadUnitBytes) continue;
    candidates.push_back({peer, status->free_units * kLoadUnitBytes, link_.get_status(peer).send_rate,
                          stations_.contains(peer)});
  }
  return candidates;
}

// Asks the stations in rendezvous order, so that different nodes prefer different ones.
void Replicator::request_statuses(bool needs_more_candidates) {
  if (context_.get_time() < next_search_time_) return;
  next_search_time_ = context_.get_time() + kUpdateInterval;
  search_width_ =
      std::clamp(search_width_ * (needs_more_candidates ? 2 : 1), kMinimumSearchWidth, kMaximumSearchWidth);
  std::vector<NodeId> stations = context_.cluster.list_nodes(Role::kStation);
  std::erase(stations, context_.self);
  std::ranges::sort(stations, std::greater(), [this](NodeId station) {
    return std::pair(stations_.contains(station), compute_rendezvous_weight(context_.self, station));
  });
  stations.resize(std::min(stations.size(), std::max(search_width_, stations_.size())));
  for (const NodeId station : stations) router_.send_message(station, StatusRequest{});
}

void Replicator::update_problem() {
  if (get_unreplicated_bytes() == 0 || !stations_.empty()) {
    if (std::exchange(stall_time_, std::nullopt)) context_.problems.clear_problem(kNoSecondCopy);
    return;
  }
  if (!stall_time_) stall_time_ = context_.get_time();
  if (context_.get_time() - *stall_time_ < kProblemDelay) return;
  context_.problems.report_problem(
      kNoSecondCopy,
      {.message = fmt::format(
           "{} bytes have no second copy on the ground, and no reachable station has room for one",
           get_unreplicated_bytes()),
       .remedy = "Restore the contact with a station, or raise its storage_bytes."});
}

}  // namespace obt
