#include "transport/link/relay/source_circuits.h"

#include <bit>
#include <set>

namespace obt {
namespace {

constexpr Duration kContactLingerDuration = 1500ms;  // For the custody signals of the last data.
constexpr Duration kGroundPollInterval = 20s;
constexpr Duration kContactOpeningTimeout = 3s;
constexpr Duration kShortBackoff = 250ms;
constexpr Duration kUnansweredBackoff = 20s;  // The grant of a source that is not answered is wasted.
constexpr Duration kOwnPassMargin = 100ms;
constexpr Duration kOwnPassProbeDuration = 500ms;
constexpr int kProbeDurationsPerInterval = 16;

// A planned pass may be missed or late, and a relayed contact with its station would hide it. So the node
// probes for it at doubling intervals, up to a limit. A pass without an uplink never answers.
bool is_own_pass_probed(const PlannedWindow& window, WallTime wall_time) {
  const std::uint64_t index = std::max<Duration>(wall_time - window.start, 0s) / kOwnPassProbeDuration;
  return window.receive_rate == BitRate{} || std::has_single_bit(index) ||
         index % kProbeDurationsPerInterval == 0;
}

}  // namespace

SourceCircuits::Circuit* SourceCircuits::find_circuit(NodeId neighbor, const CircuitId& id,
                                                      std::uint64_t number) {
  const auto entry = circuits_.find(id.station);
  if (entry == circuits_.end()) return nullptr;
  Circuit& circuit = entry->second;
  return circuit.request.number == number && circuit.route.hops.front() == neighbor ? &circuit : nullptr;
}

void SourceCircuits::handle_grant(NodeId neighbor, const CircuitGrant& grant) {
  if (Circuit* circuit = find_circuit(neighbor, grant.circuit, grant.number)) circuit->grant = grant.grant;
}

void SourceCircuits::handle_end(NodeId neighbor, const CircuitEnd& end) {
  if (Circuit* circuit = find_circuit(neighbor, end.circuit, end.number)) circuit->has_ended = true;
}

void SourceCircuits::remove_neighbor(NodeId neighbor) {
  for (auto& [station, circuit] : circuits_) circuit.has_ended |= circuit.route.hops.front() == neighbor;
}

PassGrants SourceCircuits::list_grants() const {
  PassGrants grants;
  for (const auto& [station, circuit] : circuits_) grants[station] = circuit.grant.value_or(PassGrant());
  return grants;
}

// A node has one contact with each station, and its own pass takes precedence.
bool SourceCircuits::is_usable(const PassRoute& route) const {
  const NodeConfig* station = environment_.cluster.find_node(route.station);
  if (route.hops.empty() || station == nullptr || station->role != Role::kStation) return false;
  const LinkStatus link = stations_.get_status(route.station);
  const WallTime wall_time = environment_.loop.get_wall_time();
  const std::optional<PlannedWindow> window =
      stations_.get_context().windows->find_nearest_window(route.station, wall_time);
  const bool is_planned = window && window->get_distance(wall_time) <= kOwnPassMargin;
  if (is_planned && is_own_pass_probed(*window, wall_time)) return false;
  if (link.pass_holder == kNoNode &&
      (link.state == ContactState::kOpen || (link.state == ContactState::kBlind && !is_planned)))
    return false;
  const auto backoff = backoffs_.find(route.station);
  return backoff == backoffs_.end() || backoff->second.hops != route.hops ||
         backoff->second.end_time <= environment_.loop.get_time();
}

bool SourceCircuits::check_circuit(Circuit& circuit) {
  const MonotonicTime now = environment_.loop.get_time();
  const bool is_heard = circuit.connection_time && get_link(circuit.route.station).is_heard();
  const bool has_closed = circuit.has_opened && !is_heard;
  circuit.has_opened |= is_heard;
  const bool is_unanswered = circuit.connection_time && !circuit.has_opened &&
                             now > *circuit.connection_time + kContactOpeningTimeout;
  if (!circuit.has_ended && !has_closed && !is_unanswered) return true;
  backoffs_[circuit.route.station] = {circuit.route.hops,
                                      now + (is_unanswered ? kUnansweredBackoff : kShortBackoff)};
  return false;
}

// A node without a pass of its own keeps one contact for control messages while it has transfers. Otherwise
// it polls for commands, pulls and plans. Returns kNoNode if it needs no such contact.
NodeId SourceCircuits::select_control_station(std::span<const PassRoute> routes, const PassDemand& demand) {
  const MonotonicTime now = environment_.loop.get_time();
  bool has_own_contact = false;
  for (const auto& [station, link] : stations_.get_links()) {
    if (!link.is_heard()) continue;
    next_poll_time_ = now + kGroundPollInterval;
    has_own_contact |= link.get_status().pass_holder == kNoNode;
  }
  if (has_own_contact || routes.empty() || (!demand.has_transfers && now < next_poll_time_)) return kNoNode;
  const auto connected = std::ranges::find_if(routes, [&](const PassRoute& route) {
    return circuits_.contains(route.station) && circuits_.at(route.station).connection_time;
  });
  return (connected != routes.end() ? *connected : routes.front()).station;
}

void SourceCircuits::update_circuits(std::span<const PassRoute> all_routes, const PassDemand& demand) {
  std::set<NodeId> failed_stations;
  for (auto& [station, circuit] : circuits_) {
    if (!check_circuit(circuit)) failed_stations.insert(station);
  }
  std::vector<PassRoute> routes;
  std::ranges::copy_if(all_routes, std::back_inserter(routes),
                       std::bind_front(&SourceCircuits::is_usable, this));
  const NodeId control_station = select_control_station(routes, demand);
  const auto is_requested = [&](NodeId station) {
    return demand.downlink || demand.uplink || station == control_station;
  };

  for (auto entry = circuits_.begin(); entry != circuits_.end();) {
    auto& [station, circuit] = *entry;
    const auto route = std::ranges::find(routes, station, &PassRoute::station);
    if (route != routes.end() && route->hops == circuit.route.hops && !failed_stations.contains(station) &&
        (is_requested(station) || circuit.connection_time)) {
      ++entry;
      continue;
    }
    close_contact(circuit);
    neighbors_.send_message(circuit.route.hops.front(),
                            CircuitEnd{circuit.request.circuit, circuit.request.number});
    entry = circuits_.erase(entry);
  }

  // The node claims no more downlinks than its own crosslinks can fill, and keeps those that it has.
  std::ranges::stable_partition(routes, [&](const PassRoute& route) {
    const auto entry = circuits_.find(route.station);
    return entry != circuits_.end() && entry->second.has_downlink();
  });
  std::map<NodeId, double> booked_mbps;  // By neighbor.
  for (const PassRoute& route : routes) {
    if (!is_requested(route.station) && !circuits_.contains(route.station)) continue;
    Circuit& circuit = circuits_[route.station];
    circuit.route = route;
    PassDemand route_demand = demand;
    const std::optional<BitRate> rate = neighbors_.find_planned_rate(route.hops.front());
    if (rate && booked_mbps[route.hops.front()] >= kFullLinkFraction * rate->to_mbps())
      route_demand.downlink.reset();
    send_request(circuit, route_demand);
    if (circuit.has_downlink())
      booked_mbps[route.hops.front()] +=
          std::min(route.path.downlink, circuit.grant->downlink_limit.value_or(route.path.downlink))
              .to_mbps();
    if (!circuit.grant) continue;
    update_contact(circuit, route.station == control_station || circuit.has_downlink() ||
                                (demand.uplink && circuit.grant->has_uplink));
  }
}

void SourceCircuits::send_request(Circuit& circuit, const PassDemand& demand) {
  const PassRoute& route = circuit.route;
  CircuitRequest request{.circuit = {environment_.self, route.station},
                         .number = circuit.request.number != 0 ? circuit.request.number : ++circuit_count_,
                         .remaining_hops = {route.hops.begin() + 1, route.hops.end()},
                         .downlink = demand.downlink,
                         .uplink = demand.uplink,
                         .crosslink_rate = route.crosslink_rate};
  if (std::exchange(circuit.request, request) == request) return;
  request.send_time = environment_.loop.get_wall_time();
  circuit.has_ended |= !neighbors_.send_message(route.hops.front(), request);
}

void SourceCircuits::update_contact(Circuit& circuit, bool is_needed) {
  const MonotonicTime now = environment_.loop.get_time();
  PeerLink& link = get_link(circuit.route.station);
  if (is_needed || (circuit.connection_time && link.has_outstanding_bundles())) {
    circuit.needed_time = now;
    circuit.connection_time = circuit.connection_time.value_or(now);
    link.set_relay_path(circuit.route.hops.front(), circuit.route.path);
  } else if (now >= circuit.needed_time + kContactLingerDuration) {
    close_contact(circuit);
  }
}

void SourceCircuits::close_contact(Circuit& circuit) {
  if (std::exchange(circuit.connection_time, std::nullopt))
    get_link(circuit.route.station).clear_relay_path();
  circuit.has_opened = false;
}

}  // namespace obt
