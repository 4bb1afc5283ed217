#include "transport/link/relay/source_circuits.h"

#include <set>

namespace obt {
namespace {

constexpr std::size_t kMaximumOwnCircuitCount = 16;
constexpr std::uint64_t kCircuitIndexCount = 128;    // An index then takes one byte.
constexpr Duration kContactLingerDuration = 1500ms;  // For the custody signals of the last data.
constexpr Duration kGroundPollInterval = 20s;
constexpr Duration kContactOpeningTimeout = 3s;
constexpr Duration kShortBackoff = 250ms;
constexpr Duration kUnansweredBackoff = 20s;  // The share of a source that is not answered is wasted.
constexpr Duration kAssumedPassRoundTrip = 30ms;
constexpr Duration kStallTimeout = 300ms;
constexpr Duration kOwnPassProbeInterval = 45ms;
constexpr Duration kOwnPassOpeningTime = 300ms;  // Until then, no relayed contact replaces an own one.

}  // namespace

PeerLink& SourceCircuits::get_link(NodeId station, std::size_t subflow_index) const {
  return *stations_.get_subflow(subflow_index).find_or_create_link(station);
}

PeerLink* SourceCircuits::find_link(const Circuit& circuit) const {
  return circuit.subflow_index ? &get_link(circuit.id.station, *circuit.subflow_index) : nullptr;
}

// An own pass must be the primary subflow, because only then can its holder share it.
void SourceCircuits::probe_own_passes() {
  const MonotonicTime now = environment_.loop.get_time();
  const bool is_probe_due = now >= next_probe_time_;
  if (is_probe_due) next_probe_time_ = now + kOwnPassProbeInterval;
  for (Circuit& circuit : circuits_) {
    if (circuit.subflow_index != kPrimarySubflow) continue;
    const NodeId station = circuit.id.station;
    PeerLink& probe = get_link(station, kProbeSubflow);
    if (probe.get_status().state == ContactState::kOpen) {
      own_pass_times_[station] = now;
      disconnect_subflow(circuit);
      get_link(station, kPrimarySubflow).request_contact(now);
    } else if (is_probe_due) {
      probe.send_search_beacon();
    }
  }
}

void SourceCircuits::remove_failed_circuits() {
  const MonotonicTime now = environment_.loop.get_time();
  std::erase_if(backoffs_, [&](const Backoff& backoff) { return backoff.end_time <= now; });
  for (auto circuit = circuits_.begin(); circuit != circuits_.end();) {
    const PeerLink* link = find_link(*circuit);
    if (link != nullptr &&
        link->get_status().pass_holder == kNoNode) {  // It closed with the primary subflow.
      disconnect_subflow(*circuit);
      link = nullptr;
    }
    const bool is_heard = link != nullptr && link->is_heard();
    const bool has_closed = circuit->has_opened && !is_heard;
    circuit->has_opened |= is_heard;
    const bool is_unanswered =
        link != nullptr && !circuit->has_opened && now > circuit->connection_time + kContactOpeningTimeout;
    if (table_.has_circuit(circuit->id) && !has_closed && !is_unanswered) {
      ++circuit;
      continue;
    }
    backoffs_.push_back({circuit->id.station, circuit->route.hops,
                         now + (is_unanswered ? kUnansweredBackoff : kShortBackoff)});
    circuit = remove_circuit(circuit);
  }
}

// Whether the primary subflow is reserved for an own pass that cannot have secondary ones, or not yet.
bool SourceCircuits::is_own_pass_expected(NodeId station) const {
  const PeerLink& link = get_link(station, kPrimarySubflow);
  if (link.can_carry_relayed_contacts()) return false;
  const WallTime wall_time = environment_.loop.get_wall_time();
  const std::optional<PlannedWindow> window =
      primary_links_.get_context().windows->find_nearest_window(station, wall_time);
  const bool is_planned = window && window->plans_transmission(wall_time);
  if (is_planned && window->receive_rate == BitRate{}) return true;  // Such a pass answers no probe.
  const LinkStatus& status = link.get_status();
  if (status.pass_holder != kNoNode) return false;
  if (const auto answer = own_pass_times_.find(station);
      answer != own_pass_times_.end() && environment_.loop.get_time() < answer->second + kOwnPassOpeningTime)
    return true;
  return status.state == ContactState::kOpen ||
         (status.state == ContactState::kBlind &&
          (!is_planned || wall_time < window->start + kOwnPassOpeningTime));
}

bool SourceCircuits::is_usable(const PassRoute& route) const {
  const NodeConfig* station = environment_.cluster.find_node(route.station);
  return station != nullptr && station->role == Role::kStation && !is_own_pass_expected(route.station) &&
         std::ranges::none_of(backoffs_, [&](const Backoff& backoff) {
           return backoff.station == route.station && backoff.hops == route.hops;
         });
}

// A circuit with a subflow stays, even if a neighbor now advertises another route.
std::vector<PassRoute> SourceCircuits::select_routes(std::span<const PassRoute> routes) const {
  std::vector<PassRoute> selected;
  const auto select_route = [&](const PassRoute& route) {
    if (selected.size() == kMaximumOwnCircuitCount || !is_usable(route)) return;
    std::size_t subflow_count = get_link(route.station, kPrimarySubflow).can_carry_relayed_contacts() ? 1 : 0;
    for (const PassRoute& other : selected) {
      if (other.station != route.station) continue;
      if (other.hops == route.hops) return;
      ++subflow_count;
    }
    if (subflow_count < kDataSubflowCount) selected.push_back(route);
  };
  for (const Circuit& circuit : circuits_) {
    if (!circuit.subflow_index) continue;
    const auto current = std::ranges::find_if(routes, [&](const PassRoute& route) {
      return route.station == circuit.id.station && route.hops == circuit.route.hops;
    });
    select_route(current != routes.end() ? *current : circuit.route);
  }
  std::ranges::for_each(routes, select_route);
  return selected;
}

// A node without a pass of its own keeps one contact for control messages while it has transfers. Otherwise
// it polls for commands, pulls and plans.
bool SourceCircuits::needs_control_contact(const PassDemand& demand) {
  const MonotonicTime now = environment_.loop.get_time();
  bool has_own_contact = false;
  for (const auto& [station, link] : primary_links_.get_links()) {
    if (!link.is_heard()) continue;
    next_poll_time_ = now + kGroundPollInterval;
    has_own_contact |= link.get_status().pass_holder == kNoNode;
  }
  return !has_own_contact && (demand.has_transfers || now >= next_poll_time_);
}

void SourceCircuits::update_circuits(std::span<const PassRoute> all_routes, const PassDemand& demand) {
  probe_own_passes();
  remove_failed_circuits();
  needs_control_contact_ = needs_control_contact(demand);
  const bool has_bid = demand.downlink || demand.uplink;
  if (!has_bid && !needs_control_contact_ && circuits_.empty()) return;
  std::vector<PassRoute> routes = select_routes(all_routes);
  std::size_t idle_count = has_bid ? SIZE_MAX : needs_control_contact_ && !has_contacts() ? 1 : 0;

  for (auto circuit = circuits_.begin(); circuit != circuits_.end();) {
    const auto route = std::ranges::find_if(routes, [&](const PassRoute& other) {
      return other.station == circuit->id.station && other.hops == circuit->route.hops;
    });
    if (route == routes.end() || (!circuit->subflow_index && idle_count == 0)) {
      circuit = remove_circuit(circuit);
      continue;
    }
    if (!circuit->subflow_index) --idle_count;
    circuit->route = std::move(*route);
    routes.erase(route);
    ++circuit;
  }
  for (const PassRoute& route : std::span(routes).first(std::min(routes.size(), idle_count)))
    add_circuit(route);
  send_requests(demand);
}

void SourceCircuits::add_circuit(const PassRoute& route) {
  // An index is not reused at once, so the datagrams of an old circuit find no route.
  CircuitId id{environment_.self, route.station,
               static_cast<std::uint8_t>(++circuit_count_ % kCircuitIndexCount)};
  while (std::ranges::count(circuits_, id, &Circuit::id) > 0) id.index = (id.index + 1) % kCircuitIndexCount;
  const auto longer = std::ranges::find_if(
      circuits_, [&](const Circuit& other) { return other.route.hops.size() > route.hops.size(); });
  circuits_.insert(longer, {route, id, circuit_count_});
}

// Until data that the source decides to send now could be on the pass. It is 0 for a circuit that is sending.
Duration SourceCircuits::estimate_startup_time(const Circuit& circuit) const {
  if (circuit.has_opened && circuit.shares.downlink > BitRate{}) return 0s;
  const Duration round_trip_time =
      table_.get_round_trip_time(circuit.route.hops.front()) * std::ssize(circuit.route.hops);
  return circuit.has_opened ? round_trip_time : 2 * round_trip_time + kAssumedPassRoundTrip;
}

// A route gets no downlink bid if the shorter ones will have sent everything before it could start. It
// would only keep other sources off its links.
void SourceCircuits::send_requests(const PassDemand& demand) {
  const MonotonicTime now = environment_.loop.get_time();
  const std::uint64_t previous_bytes = std::exchange(waiting_push_bytes_, demand.waiting_push_bytes);
  if (previous_bytes == 0 || waiting_push_bytes_ < previous_bytes) progress_time_ = now;
  const bool is_stalled =
      now > progress_time_ + kStallTimeout;  // A share can lead to a station that is full.
  BitRate total_rate;
  for (const auto& [station, share] : table_.list_own_pass_shares())
    total_rate.bits_per_second += share.downlink.value_or(share.downlink_capacity).bits_per_second;
  for (const Circuit& circuit : circuits_) {
    const bool is_useful =
        is_stalled ||
        compute_transmission_time(demand.waiting_push_bytes, total_rate).value_or(Duration::max()) >=
            estimate_startup_time(circuit);
    if (is_useful) total_rate.bits_per_second += circuit.shares.downlink.bits_per_second;
    CircuitRequest request{.circuit = circuit.id,
                           .number = circuit.number,
                           .remaining_hops = circuit.route.hops,
                           .hop_count = static_cast<std::uint8_t>(circuit.route.hops.size()),
                           .downlink = is_useful ? demand.downlink : std::nullopt,
                           .uplink = demand.uplink,
                           .limits = {kUnlimitedShare, kUnlimitedShare},
                           .send_time = environment_.loop.get_wall_time()};
    if (request.downlink && demand.downlink_end_time)
      request.downlink_duration = *demand.downlink_end_time - now;
    table_.handle_request(environment_.self, std::move(request));
  }
}

std::list<SourceCircuits::Circuit>::iterator SourceCircuits::remove_circuit(
    std::list<Circuit>::iterator circuit) {
  disconnect_subflow(*circuit);
  table_.handle_end(environment_.self, {circuit->id, circuit->number});
  return circuits_.erase(circuit);
}

// It replaces an own pass that is sent blind only if no other route has answered.
const SourceCircuits::Circuit* SourceCircuits::select_control_circuit() const {
  if (!needs_control_contact_) return nullptr;
  const Circuit* selected = nullptr;
  const auto get_cost = [&](const Circuit& circuit) {
    return std::tuple(
        circuit.subflow_index != kPrimarySubflow, !circuit.has_share(),
        get_link(circuit.id.station, kPrimarySubflow).get_status().state == ContactState::kBlind);
  };
  for (const Circuit& circuit : circuits_) {
    if (table_.find_own_shares(circuit.id) &&
        (selected == nullptr || get_cost(circuit) < get_cost(*selected)))
      selected = &circuit;
  }
  return selected;
}

PassGrants SourceCircuits::apply_shares() {
  std::set<NodeId> needed_stations;
  for (Circuit& circuit : circuits_) {
    circuit.shares = table_.find_own_shares(circuit.id).value_or(CircuitRates());
    const PeerLink* link = find_link(circuit);
    if (circuit.has_share() || (link != nullptr && link->has_outstanding_bundles()))
      needed_stations.insert(circuit.id.station);
  }
  const Circuit* control_circuit = select_control_circuit();
  PassGrants grants;
  for (Circuit& circuit : circuits_) {
    const NodeId station = circuit.id.station;
    update_subflow(
        circuit, circuit.has_share() || (&circuit == control_circuit && !needed_stations.contains(station)) ||
                     (circuit.subflow_index == kPrimarySubflow && needed_stations.contains(station)));
    if (!circuit.subflow_index) continue;
    PassGrant& grant = grants[station];
    grant.has_downlink |= circuit.shares.downlink > BitRate{};
    grant.has_uplink |= circuit.shares.uplink > BitRate{};
  }
  for (const auto& [station, share] : table_.list_own_pass_shares()) {
    get_link(station, kPrimarySubflow).set_shares(share.downlink, share.uplink);
    PassGrant& grant = grants[station];
    if (share.is_downlink_shared || grant.has_downlink)
      grant.shared_downlink_capacity = share.downlink_capacity;
    grant.is_uplink_shared = share.is_uplink_shared || grant.has_uplink;
    grant.has_downlink |= share.downlink != BitRate{};
    grant.has_uplink |= share.uplink != BitRate{};
  }
  return grants;
}

void SourceCircuits::update_subflow(Circuit& circuit, bool is_needed) {
  const MonotonicTime now = environment_.loop.get_time();
  if (is_needed && !circuit.subflow_index) {
    circuit.subflow_index = find_free_subflow(circuit.id.station);
    circuit.connection_time = now;
  }
  PeerLink* link = find_link(circuit);
  if (link == nullptr) return;
  if (is_needed || link->has_outstanding_bundles()) circuit.needed_time = now;
  // The primary subflow has taken it along, after this update's remove_failed_circuits().
  const bool has_closed = circuit.connection_time != now && link->get_status().pass_holder == kNoNode;
  if (has_closed || now >= circuit.needed_time + kContactLingerDuration) return disconnect_subflow(circuit);
  RelayPath path = circuit.route.path;
  path.circuit_index = circuit.id.index;
  link->set_relay_path(circuit.route.hops.front(), path);
  link->set_shares(circuit.shares.downlink, circuit.shares.uplink);
}

// A secondary subflow starts only after the station has opened the primary one, which closes earlier ones.
std::optional<std::size_t> SourceCircuits::find_free_subflow(NodeId station) const {
  const PeerLink& primary = get_link(station, kPrimarySubflow);
  if (!primary.is_heard()) {
    return primary.get_status().pass_holder == kNoNode ? std::optional(kPrimarySubflow) : std::nullopt;
  }
  for (std::size_t index = kPrimarySubflow + 1; index < kDataSubflowCount; ++index) {
    if (std::ranges::none_of(circuits_, [&](const Circuit& circuit) {
          return circuit.id.station == station && circuit.subflow_index == index;
        }))
      return index;
  }
  return std::nullopt;
}

void SourceCircuits::disconnect_subflow(Circuit& circuit) {
  if (PeerLink* link = find_link(circuit)) link->disconnect();
  circuit.subflow_index.reset();
  circuit.has_opened = false;
}

bool SourceCircuits::has_contacts() const {
  return std::ranges::any_of(circuits_,
                             [](const Circuit& circuit) { return circuit.subflow_index.has_value(); });
}

std::vector<RouteStatus> SourceCircuits::list_routes() const {
  std::vector<RouteStatus> routes;
  for (const Circuit& circuit : circuits_) {
    if (circuit.has_opened)
      routes.push_back(
          {circuit.id.station, circuit.route.hops, circuit.shares.downlink, circuit.shares.uplink});
  }
  return routes;
}

}  // namespace obt
