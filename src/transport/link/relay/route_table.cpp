#include "transport/link/relay/route_table.h"

namespace obt {
namespace {

constexpr double kRouteChangeRateRatio = 1.5;  // A change of route closes the contacts that use it.

}  // namespace

void RouteTable::set_neighbor_routes(NodeId neighbor, std::vector<PassRoute> routes) {
  std::erase_if(routes, [&](const PassRoute& route) {
    return route.hops.size() >= kMaximumHopCount || std::ranges::count(route.hops, self_) > 0;
  });
  routes.resize(std::min(routes.size(), kMaximumRouteCount));
  for (PassRoute& route : routes) {
    route.hops.insert(route.hops.begin(), neighbor);
    route.path.pass_holder = route.hops.back();
  }
  neighbor_routes_[neighbor] = std::move(routes);
}

// The pass's rate plays no part: its changes arrive later over longer routes, which would then seem faster.
bool RouteTable::is_preferable(const PassRoute& route, const PassRoute& other) const {
  if (other.hops.empty()) return false;
  if (route.crosslink_rate && other.crosslink_rate) {
    const double ratio = route.crosslink_rate->to_mbps() / other.crosslink_rate->to_mbps();
    if (std::max(ratio, 1 / ratio) > kRouteChangeRateRatio) return ratio > 1;
  }
  const auto get_cost = [this](const PassRoute& candidate) {
    const bool is_current = std::ranges::any_of(routes_, [&](const PassRoute& current) {
      return current.station == candidate.station && current.hops == candidate.hops;
    });
    return std::pair(!is_current, candidate.hops.size());
  };
  return get_cost(route) < get_cost(other);
}

void RouteTable::select_routes(std::vector<PassRoute> own_passes,
                               const std::function<std::optional<BitRate>(NodeId)>& get_crosslink_rate) {
  std::map<NodeId, PassRoute> best_routes;
  for (PassRoute& route : own_passes) best_routes[route.station] = std::move(route);
  for (const auto& [neighbor, routes] : neighbor_routes_) {
    const std::optional<BitRate> rate = get_crosslink_rate(neighbor);
    for (PassRoute route : routes) {
      for (BitRate* limit : {&route.path.downlink, &route.path.uplink})
        *limit = std::min(*limit, rate.value_or(*limit));
      if (rate) route.crosslink_rate = std::min(*rate, route.crosslink_rate.value_or(*rate));
      PassRoute& best = best_routes.try_emplace(route.station, route).first->second;
      if (is_preferable(route, best)) best = std::move(route);
    }
  }
  routes_.clear();
  for (auto& [station, route] : best_routes) routes_.push_back(std::move(route));
  std::ranges::stable_sort(routes_, {}, [](const PassRoute& route) { return route.hops.size(); });
  routes_.resize(std::min(routes_.size(), kMaximumRouteCount));
}

std::vector<PassRoute> RouteTable::list_advertised_routes(NodeId neighbor) const {
  std::vector<PassRoute> routes = routes_;
  std::erase_if(routes, [&](const PassRoute& route) { return std::ranges::count(route.hops, neighbor) > 0; });
  return routes;
}

}  // namespace obt
