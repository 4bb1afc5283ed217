#include "transport/link/relay/circuit_table.h"

namespace obt {
namespace {

constexpr Duration kClaimClockTolerance = 2s;  // It exceeds the delay of a request.

// Converts the times of a source whose clock is wrong, so that it gains and loses no precedence by that.
std::optional<PassClaim> convert_claim(std::optional<PassClaim> claim, WallTime send_time,
                                       WallTime wall_time) {
  const auto clamp_time = [](WallTime time) {
    return std::clamp(time, WallTime(), WallTime(std::chrono::years(130)));
  };
  const Duration offset = clamp_time(wall_time) - clamp_time(send_time);
  if (!claim || std::chrono::abs(offset) < kClaimClockTolerance) return claim;
  claim->submission_time = clamp_time(claim->submission_time) + offset;
  if (claim->deadline) claim->deadline = clamp_time(*claim->deadline) + offset;
  return claim;
}

}  // namespace

void CircuitTable::handle_request(NodeId neighbor, CircuitRequest request, WallTime wall_time) {
  const CircuitId id = request.circuit;
  const bool is_holder = request.remaining_hops.empty();
  const NodeId downstream = is_holder ? id.station : request.remaining_hops.front();
  if (const auto known = circuits_.find(id);
      known != circuits_.end() &&
      std::tie(known->second.number, known->second.upstream, known->second.downstream) !=
          std::tie(request.number, neighbor, downstream))
    end_circuit(known, /*informed_node=*/kNoNode);
  bool is_accepted = id.source != self_ && downstream != neighbor &&
                     request.remaining_hops.size() < kMaximumHopCount &&
                     (circuits_.size() < kMaximumCircuitCount || circuits_.contains(id));
  if (is_accepted && is_holder) {
    is_accepted = passes_.contains(id.station);
    if (is_accepted) add_applicant(neighbor, request, wall_time);
  } else if (is_accepted) {
    request.remaining_hops.erase(request.remaining_hops.begin());
    is_accepted = neighbors_.send_message(downstream, request);
  }
  if (is_accepted) {
    circuits_.try_emplace(id, Circuit{request.number, neighbor, downstream});
  } else {
    neighbors_.send_message(neighbor, CircuitEnd{id, request.number});
  }
}

void CircuitTable::add_applicant(NodeId neighbor, const CircuitRequest& request, WallTime wall_time) {
  SharedPass& pass = passes_.at(request.circuit.station);
  const std::optional<BitRate> crosslink_rate = neighbors_.find_planned_rate(neighbor);
  pass.downlink.set_applicant(request.circuit.source,
                              {convert_claim(request.downlink, request.send_time, wall_time),
                               request.crosslink_rate, neighbor, crosslink_rate});
  pass.uplink.set_applicant(request.circuit.source,
                            {convert_claim(request.uplink, request.send_time, wall_time),
                             request.crosslink_rate, neighbor, crosslink_rate});
}

void CircuitTable::handle_grant(NodeId neighbor, const CircuitGrant& grant) {
  const auto entry = circuits_.find(grant.circuit);
  if (entry != circuits_.end() && entry->second.number == grant.number &&
      entry->second.downstream == neighbor)
    neighbors_.send_message(entry->second.upstream, grant);
}

void CircuitTable::handle_end(NodeId neighbor, const CircuitEnd& end) {
  const auto entry = circuits_.find(end.circuit);
  if (entry != circuits_.end() && entry->second.number == end.number &&
      (entry->second.upstream == neighbor || entry->second.downstream == neighbor))
    end_circuit(entry, neighbor);
}

void CircuitTable::remove_neighbor(NodeId neighbor) {
  for (auto entry = circuits_.begin(); entry != circuits_.end();) {
    const bool is_adjacent = entry->second.upstream == neighbor || entry->second.downstream == neighbor;
    entry = is_adjacent ? end_circuit(entry, neighbor) : std::next(entry);
  }
}

CircuitTable::Circuits::iterator CircuitTable::end_circuit(Circuits::iterator circuit, NodeId informed_node) {
  const auto& [id, state] = *circuit;
  for (const NodeId node : {state.upstream, state.downstream}) {
    if (node != informed_node && node != id.station)
      neighbors_.send_message(node, CircuitEnd{id, state.number});
  }
  if (const auto pass = passes_.find(state.downstream); pass != passes_.end()) {
    pass->second.downlink.remove_applicant(id.source);
    pass->second.uplink.remove_applicant(id.source);
  }
  return circuits_.erase(circuit);
}

NodeId CircuitTable::route_datagram(const CircuitId& id, NodeId sender, std::size_t packet_bytes) {
  const auto entry = circuits_.find(id);
  if (entry == circuits_.end()) return kNoNode;
  const Circuit& circuit = entry->second;
  if (sender != circuit.upstream && sender != circuit.downstream) return kNoNode;
  const bool is_downlink = sender == circuit.upstream;
  if (const auto pass = passes_.find(circuit.downstream); pass != passes_.end())
    (is_downlink ? pass->second.downlink : pass->second.uplink).record_traffic(id.source, packet_bytes);
  return is_downlink ? circuit.downstream : circuit.upstream;
}

PassGrants CircuitTable::share_passes(MonotonicTime now, std::span<const OwnPass> own_passes,
                                      const PassDemand& own_demand) {
  std::erase_if(passes_, [&](const auto& entry) {
    return std::ranges::none_of(own_passes,
                                [&](const OwnPass& pass) { return pass.link.peer == entry.first; });
  });
  PassGrants own_grants;
  for (const auto& [path, link, has_downlink_queue] : own_passes) {
    SharedPass& pass = passes_[link.peer];
    pass.downlink.set_applicant(self_, {own_demand.downlink});
    pass.uplink.set_applicant(self_, {own_demand.uplink});
    if (const std::optional<LinkStatus> previous = std::exchange(pass.own_link, link)) {
      pass.downlink.record_traffic(self_, link.sent_bytes - previous->sent_bytes);
      pass.uplink.record_traffic(self_, link.received_bytes - previous->received_bytes);
    }
    pass.downlink.update_grants(now, path.downlink, has_downlink_queue);
    pass.uplink.update_grants(now, path.uplink, /*has_queue=*/false);
    own_grants[link.peer] = pass.get_grant(self_);
  }
  for (auto entry = circuits_.begin(); entry != circuits_.end();) {
    auto& [id, circuit] = *entry;
    if (circuit.downstream == id.station && !passes_.contains(id.station)) {
      entry = end_circuit(entry, /*informed_node=*/kNoNode);
      continue;
    }
    ++entry;
    if (circuit.downstream != id.station) continue;
    const PassGrant grant = passes_.at(id.station).get_grant(id.source);
    if (std::exchange(circuit.sent_grant, grant) != grant)
      neighbors_.send_message(circuit.upstream, CircuitGrant{id, circuit.number, grant});
  }
  return own_grants;
}

}  // namespace obt
