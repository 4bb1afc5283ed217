#include "archive/status/eta_corrector.h"

#include "archive/status/reachability_monitor.h"
#include "format/plan/relayed_contacts.h"

namespace obt {
namespace {

constexpr std::size_t kCorrectionPassCount = 64;
constexpr double kLowestExtrapolatedFraction = 0.1;

}  // namespace

EtaCorrector::EtaCorrector(const NodeContext& context, const PeerTable& peers,
                           std::function<void()> handle_change)
    : context_(context), peers_(peers), handle_change_(std::move(handle_change)) {
  update_timer_.arm_after(kToleratedSilence);
}

void EtaCorrector::update_stations() {
  std::set<NodeId> stations;
  for (const NodeId station : context_.cluster.list_nodes(Role::kStation)) {
    const Duration silence = peers_.get_silence(station);
    if (silence >= kToleratedSilence) {
      stations.insert(station);
    } else if (!peers_.is_open(station)) {
      update_timer_.arm_after(kToleratedSilence - silence);
    }
  }
  if (std::exchange(unreachable_stations_, stations) != stations) handle_change_();
}

StationOutages EtaCorrector::list_station_outages() const {
  StationOutages outages;
  for (const NodeId station : unreachable_stations_) outages[station] = WallTime::max();
  return outages;
}

double EtaCorrector::compute_reachable_fraction(std::span<const Pass> passes, BitRate Contact::*rate) const {
  double total_bytes = 1;
  double reachable_bytes = 0;
  for (const Pass& pass : passes) {
    total_bytes += compute_pass_bytes(pass, rate);
    if (!unreachable_stations_.contains(pass.station)) reachable_bytes += compute_pass_bytes(pass, rate);
  }
  return reachable_bytes / total_bytes;
}

// The new ETA is the time at which the other stations have had the capacity that all had by the old one.
void EtaCorrector::correct_status(TransferStatus& status, const NodeSummary* summary) const {
  if (unreachable_stations_.empty() || !status.eta || !status.content ||
      status.custody_bytes >= status.content->payload_bytes)
    return;
  // An ETA from the orbital node counts on all passes since its last report.
  WallTime estimate_time = context_.get_wall_time();
  if (summary != nullptr && status.remote_update_time)
    estimate_time = std::min(estimate_time, summary->update_time);
  const auto rate = status.direction == Direction::kPush ? &Contact::downlink : &Contact::uplink;
  // An admission counts on no relayed pass, so none can make up for a lost one.
  const auto list_passes =
      status.deadline_status == DeadlineStatus::kOnTrack ? list_upcoming_passes : list_reachable_passes;
  std::vector<Pass> passes =
      list_passes(*context_.plan, status.orbital_node, estimate_time, kCorrectionPassCount);
  const bool has_later_passes = passes.size() == kCorrectionPassCount;
  if (summary != nullptr) {
    const std::vector<NodeId>& omitted_stations = status.direction == Direction::kPush
                                                      ? summary->omitted_push_stations
                                                      : summary->omitted_pull_stations;
    std::erase_if(passes,
                  [&](const Pass& pass) { return std::ranges::count(omitted_stations, pass.station) > 0; });
  }
  double lost_bytes = 0;
  for (const Pass& pass : passes) {
    if (unreachable_stations_.contains(pass.station))
      lost_bytes += compute_pass_bytes(clip_pass(pass, estimate_time, *status.eta), rate);
  }
  if (lost_bytes == 0) return;
  const WallTime reported_eta = *std::exchange(status.eta, std::nullopt);
  for (const Pass& pass : passes) {
    if (unreachable_stations_.contains(pass.station)) continue;
    const double size_bytes = compute_pass_bytes(clip_pass(pass, reported_eta, pass.end), rate);
    if (size_bytes >= lost_bytes) {
      const WallTime start = std::max(pass.start, reported_eta);
      status.eta = start + from_seconds(to_seconds(pass.end - start) * lost_bytes / size_bytes);
      break;
    }
    lost_bytes -= size_bytes;
  }
  if (!status.eta && has_later_passes) {
    // The passes beyond those that were examined are assumed to lose the same fraction.
    if (const double fraction = compute_reachable_fraction(passes, rate);
        fraction >= kLowestExtrapolatedFraction)
      status.eta = estimate_time + from_seconds(to_seconds(reported_eta - estimate_time) / fraction);
  }
  if (status.deadline && (!status.eta || status.eta > status.deadline))
    status.deadline_status = DeadlineStatus::kInfeasible;
}

}  // namespace obt
