#include "transport/link/session/contact_search.h"

namespace obt {
namespace {

constexpr std::int64_t kFleetSearchBeaconsPerSecond = 3000;
constexpr Duration kMinimumSearchPeriod = 70ms;
constexpr Duration kMaximumSearchPeriod = 2s;  // Of a node that has transfers and no contact.
constexpr Duration kMaximumIdleSearchPeriod = 8s;
constexpr Duration kMaximumSearchTimerInterval = 500ms;

}  // namespace

ContactSearch::ContactSearch(const LinkContext& context, std::function<void(NodeId station)> send_beacon)
    : context_(context),
      send_beacon_(std::move(send_beacon)),
      timer_(context.environment.loop, [this] { send_beacons(); }),
      next_station_index_(context.environment.random.draw_value<std::uint16_t>()) {
  timer_.arm_after(kMinimumSearchPeriod * next_station_index_ / UINT16_MAX);
}

void ContactSearch::update_stations() {
  const ClusterConfig& cluster = context_.environment.cluster;
  if (std::exchange(listed_node_count_, cluster.nodes.size()) == cluster.nodes.size()) return;
  stations_ = cluster.list_nodes(Role::kStation);
  const std::int64_t pair_count = stations_.size() * cluster.list_nodes(Role::kOrbital).size();
  idle_period_ = std::clamp(Duration(1s) * pair_count / kFleetSearchBeaconsPerSecond, kMinimumSearchPeriod,
                            kMaximumIdleSearchPeriod);
}

void ContactSearch::send_beacons() {
  update_stations();
  const bool should_search_faster =
      idle_period_ > kMaximumSearchPeriod && context_.contact_count == 0 && context_.client.has_transfers();
  const Duration period = should_search_faster ? kMaximumSearchPeriod : idle_period_;
  const Duration interval = std::min(period, kMaximumSearchTimerInterval);
  const std::int64_t station_count = std::ssize(stations_);
  for (auto count = (interval * station_count + period - 1ns) / period; count > 0; --count) {
    send_beacon_(stations_[next_station_index_++ % station_count]);
  }
  timer_.arm_after(interval);
}

}  // namespace obt
