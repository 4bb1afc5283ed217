#include "transport/link/session/contact_search.h"

namespace obt {
namespace {

constexpr std::int64_t kFleetSearchBeaconsPerSecond = 3000;
constexpr std::int64_t kNeighborSearchBeaconsPerSecond = 32;  // Of each node.
constexpr Duration kMinimumNeighborSearchPeriod = 250ms;
constexpr Duration kMinimumSearchPeriod = 70ms;
constexpr Duration kMaximumSearchPeriod = 2s;  // Of a node that has transfers and no contact.
constexpr Duration kMaximumIdleSearchPeriod = 8s;
constexpr Duration kMaximumSearchTimerInterval = 500ms;

}  // namespace

ContactSearch::ContactSearch(const LinkContext& context, Role peer_role,
                             std::function<void(NodeId peer)> send_beacon)
    : context_(context),
      peer_role_(peer_role),
      send_beacon_(std::move(send_beacon)),
      timer_(context.environment.loop, [this] { send_beacons(); }),
      next_peer_index_(context.environment.random.draw_value<std::uint16_t>()) {
  timer_.arm_after(kMinimumSearchPeriod * next_peer_index_ / UINT16_MAX);
}

void ContactSearch::update_peers() {
  const ClusterConfig& cluster = context_.environment.cluster;
  if (std::exchange(listed_node_count_, cluster.nodes.size()) == cluster.nodes.size()) return;
  peers_ = cluster.list_nodes(peer_role_);
  if (peer_role_ == Role::kOrbital) {
    std::erase(peers_, context_.environment.self);
    idle_period_ = std::max(kMinimumNeighborSearchPeriod,
                            Duration(1s) * std::ssize(peers_) / kNeighborSearchBeaconsPerSecond);
    return;
  }
  const std::int64_t pair_count = peers_.size() * cluster.list_nodes(Role::kOrbital).size();
  idle_period_ = std::clamp(Duration(1s) * pair_count / kFleetSearchBeaconsPerSecond, kMinimumSearchPeriod,
                            kMaximumIdleSearchPeriod);
}

void ContactSearch::send_beacons() {
  update_peers();
  const bool should_search_faster = peer_role_ == Role::kStation && idle_period_ > kMaximumSearchPeriod &&
                                    context_.contact_count == 0 && context_.client.has_transfers();
  const Duration period = should_search_faster ? kMaximumSearchPeriod : idle_period_;
  const Duration interval = std::min(period, kMaximumSearchTimerInterval);
  const std::int64_t peer_count = std::ssize(peers_);
  for (auto count = (interval * peer_count + period - 1ns) / period; count > 0; --count) {
    send_beacon_(peers_[next_peer_index_++ % peer_count]);
  }
  timer_.arm_after(interval);
}

}  // namespace obt
