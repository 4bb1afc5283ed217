#include "archive/status/ground_obstacles.h"

#include "archive/status/link_reason.h"

namespace obt {
namespace {

constexpr Duration kMinimumFullDuration = 900ms;  // A station sends its status at least once a second.

}  // namespace

GroundObstacles::GroundObstacles(const NodeContext& context, PeerTable& peers,
                                 std::function<void()> handle_change)
    : context_(context), peers_(peers), handle_change_(std::move(handle_change)) {}

void GroundObstacles::handle_contact_change(NodeId station) {
  full_since_times_.erase(station);
  full_stations_.erase(station);
}

void GroundObstacles::handle_status(NodeId station, const PeerStatus& status) {
  const std::optional<Reason> previous_obstacle = std::exchange(archive_obstacle_, find_archive_obstacle());
  if (update_fullness(station, status) || previous_obstacle != archive_obstacle_) handle_change_();
}

bool GroundObstacles::update_fullness(NodeId station, const PeerStatus& status) {
  if (status.free_units >= kMaximumSegmentBytes / kLoadUnitBytes) {
    full_since_times_.erase(station);
    return full_stations_.erase(station) > 0;
  }
  const MonotonicTime now = context_.get_time();
  return now - full_since_times_.try_emplace(station, now).first->second >= kMinimumFullDuration &&
         full_stations_.insert(station).second;
}

std::optional<Reason> GroundObstacles::find_archive_obstacle() const {
  std::optional<Reason> obstacle;
  for (const NodeId station : peers_.get_open_peers()) {
    const PeerStatus* status = peers_.find_status(station);
    if (status == nullptr) continue;
    if (status->gateway != kNoNode && !status->cannot_publish) return std::nullopt;
    if (status->gateway != kNoNode) {
      obstacle = explain_impaired_gateway(context_.get_name(status->gateway));
    } else if (!obstacle) {
      obstacle = {ReasonCode::kArchiveUnreachable,
                  fmt::format("waiting for the archive: {} last reported that it reaches no archive node",
                              context_.get_name(station))};
    }
  }
  return obstacle;
}

}  // namespace obt
