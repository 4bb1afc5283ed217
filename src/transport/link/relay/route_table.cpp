#include "transport/link/relay/route_table.h"

namespace obt {
namespace {

constexpr double kDetourRateRatio =
    1.5;  // A longer route is preferred if its crosslinks are this much faster.

// The pass's rate plays no part: its changes arrive later over longer routes, which would then seem faster.
bool is_detour_faster(const PassRoute& detour, const PassRoute& route) {
  return detour.crosslink_rate && route.crosslink_rate &&
         detour.crosslink_rate->to_mbps() > kDetourRateRatio * route.crosslink_rate->to_mbps();
}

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
  neighbors_[neighbor].routes = std::move(routes);
  has_changed_ = true;
}

void RouteTable::set_crosslink_rate(NodeId neighbor, std::optional<BitRate> rate) {
  has_changed_ |= std::exchange(neighbors_[neighbor].rate, rate) != rate;
}

void RouteTable::remove_neighbor(NodeId neighbor) { has_changed_ |= neighbors_.erase(neighbor) > 0; }

void RouteTable::set_own_passes(std::vector<PassRoute> passes) {
  has_changed_ |= passes != own_passes_;
  own_passes_ = std::move(passes);
}

bool RouteTable::update_routes() {
  if (!std::exchange(has_changed_, false)) return false;
  routes_.clear();
  for (const auto& [id, neighbor] : neighbors_) {
    for (PassRoute route : neighbor.routes) {
      if (const std::optional<BitRate>& rate = neighbor.rate) {
        route.path.downlink = std::min(route.path.downlink, *rate);
        route.path.uplink = std::min(route.path.uplink, *rate);
        route.crosslink_rate = std::min(*rate, route.crosslink_rate.value_or(*rate));
      }
      routes_.push_back(std::move(route));
    }
  }
  std::ranges::stable_sort(routes_, {}, [](const PassRoute& route) { return route.hops.size(); });
  return true;
}

std::vector<PassRoute> RouteTable::list_advertised_routes(NodeId neighbor) const {
  std::vector<PassRoute> routes = own_passes_;
  for (const PassRoute& route : routes_) {
    if (route.hops.size() == kMaximumHopCount || std::ranges::count(route.hops, neighbor) > 0) continue;
    const auto shorter = std::ranges::find_if(routes, [&](const PassRoute& other) {
      return other.station == route.station && other.path.pass_holder == route.path.pass_holder;
    });
    if (shorter == routes.end()) {
      routes.push_back(route);
    } else if (is_detour_faster(route, *shorter)) {
      *shorter = route;
    }
  }
  routes.resize(std::min(routes.size(), kMaximumRouteCount));
  return routes;
}

}  // namespace obt
