#include "transport/link/relay/neighbor_table.h"

namespace obt {
namespace {

constexpr Duration kAdvertisementDelay = 2ms;  // The changes of one packet share an update.

}  // namespace

NeighborTable::NeighborTable(NodeId self, EventLoop& loop, NeighborLinks& links, LinkClient& client)
    : self_(self),
      links_(links),
      client_(client),
      own_route_(std::make_shared<Neighbor>(Neighbor{self})),
      update_timer_(loop, [this] { update_routes(); }) {}

void NeighborTable::set_own_announcement(Bytes announcement) {
  own_route_ = std::make_shared<Neighbor>(Neighbor{self_, {}, std::move(announcement)});
  update_timer_.arm_after(0s);
}

void NeighborTable::add_crosslink(NodeId peer) {
  crosslinks_[peer] = {};
  update_timer_.arm_after(0s);
}

void NeighborTable::remove_crosslink(NodeId peer) {
  crosslinks_.erase(peer);
  update_timer_.arm_after(0s);
}

void NeighborTable::handle_advertisement(NodeId peer, const Neighbor& advertised) {
  const auto crosslink = crosslinks_.find(peer);
  if (crosslink == crosslinks_.end()) return;
  Routes& routes = crosslink->second.received;
  routes.erase(advertised.node);
  const std::vector<NodeId>& hops = advertised.hops;
  if (!hops.empty() && hops.size() <= kMaximumHopCount && hops.front() == peer &&
      hops.back() == advertised.node && std::ranges::count(hops, self_) == 0 &&
      advertised.announcement.size() <= kMaximumAnnouncementBytes && routes.size() <= kMaximumNeighborCount)
    routes[advertised.node] = std::make_shared<Neighbor>(advertised);
  update_timer_.arm_after(kAdvertisementDelay);
}

void NeighborTable::apply_changes(Routes& known, Routes current,
                                  const std::function<void(Neighbor)>& report_change) {
  for (const auto& [node, route] : known) {
    if (!current.contains(node)) report_change({node});
  }
  for (const auto& [node, route] : current) {
    if (route != known[node]) report_change(*route);
  }
  known = std::move(current);
}

NeighborTable::Routes NeighborTable::select_nearest_routes() const {
  std::vector<std::shared_ptr<const Neighbor>> candidates;
  for (const auto& [peer, crosslink] : crosslinks_) {
    for (const auto& [node, route] : crosslink.received) candidates.push_back(route);
  }
  std::ranges::stable_sort(candidates, {},
                           [](const auto& route) { return std::pair(route->hops.size(), route->node); });
  Routes routes;
  for (const std::shared_ptr<const Neighbor>& route : candidates) {
    if (routes.size() < kMaximumNeighborCount) routes.emplace(route->node, route);
  }
  return routes;
}

void NeighborTable::update_routes() {
  const Routes routes = select_nearest_routes();
  for (auto& [peer, crosslink] : crosslinks_) {
    Routes advertised{{self_, own_route_}};
    for (const auto& [node, route] : routes) {
      if (route->hops.size() < kMaximumHopCount && std::ranges::count(route->hops, peer) == 0)
        advertised.emplace(node, route);
    }
    apply_changes(crosslink.sent, std::move(advertised), [this, receiver = peer](Neighbor route) {
      if (route.node == self_ || !route.hops.empty()) route.hops.insert(route.hops.begin(), self_);
      links_.send_message(receiver, std::move(route));
    });
  }
  if (NeighborClient* client = client_.get_neighbor_client())
    apply_changes(reported_routes_, routes,
                  [client](const Neighbor& route) { client->handle_neighbor(route); });
}

}  // namespace obt
