#include "transport/link/relay/circuit_table.h"

namespace obt {
namespace {

constexpr Duration kBidClockTolerance = 2s;  // It exceeds the delay of a request.
constexpr Duration kUsagePeriod = 200ms;
constexpr Duration kMaximumRequestDuration = 10s;  // Of each duration in a request.
constexpr double kAnnouncedRateChange = 0.015;
constexpr CircuitRates kUnlimitedShares{kUnlimitedShare, kUnlimitedShare};

// Converts the times of a sender whose clock is wrong, so that it gains and loses no precedence by that.
void convert_bid(std::optional<PassBid>& bid, WallTime send_time, WallTime wall_time) {
  const auto clamp_time = [](WallTime time) {
    return std::clamp(time, WallTime(), WallTime(std::chrono::years(130)));
  };
  const Duration offset = clamp_time(wall_time) - clamp_time(send_time);
  if (!bid || std::chrono::abs(offset) < kBidClockTolerance) return;
  bid->submission_time = clamp_time(bid->submission_time) + offset;
  if (bid->deadline) bid->deadline = clamp_time(*bid->deadline) + offset;
}

BitRate convert_to_rate(double mbps) { return BitRate::from_mbps(std::min(mbps, kUnlimitedShare.to_mbps())); }

// Stores `rates` in sent_rates and returns true if they differ enough to be sent.
bool update_sent_rates(std::optional<CircuitRates>& sent_rates, const CircuitRates& rates) {
  const auto is_similar = [](BitRate sent, BitRate rate) {
    return std::abs(rate.to_mbps() - sent.to_mbps()) <= kAnnouncedRateChange * sent.to_mbps();
  };
  if (sent_rates && is_similar(sent_rates->downlink, rates.downlink) &&
      is_similar(sent_rates->uplink, rates.uplink))
    return false;
  sent_rates = rates;
  return true;
}

}  // namespace

void CircuitTable::handle_request(NodeId sender, CircuitRequest request) {
  const CircuitId id = request.circuit;
  const bool is_holder = request.remaining_hops.empty();
  const NodeId downstream = is_holder ? id.station : request.remaining_hops.front();
  if (const auto known = circuits_.find(id);
      known != circuits_.end() && id.source != self_ &&
      std::tie(known->second.request.number, known->second.upstream, known->second.downstream) !=
          std::tie(request.number, sender, downstream))
    end_circuit(known, /*informed_node=*/kNoNode);
  const bool is_valid = (id.source == self_) == (sender == self_) && downstream != sender &&
                        request.remaining_hops.size() <= kMaximumHopCount;
  const bool has_link =
      is_holder ? passes_.contains(downstream) : downstream != id.station && crosslinks_.contains(downstream);
  if (!is_valid || !has_link ||
      (sender != self_ && circuits_.size() >= kMaximumCircuitCount && !circuits_.contains(id))) {
    if (sender != self_) neighbors_.send_message(sender, CircuitEnd{id, request.number});
    return;
  }
  if (!is_holder) request.remaining_hops.erase(request.remaining_hops.begin());
  convert_bid(request.downlink, request.send_time, loop_.get_wall_time());
  convert_bid(request.uplink, request.send_time, loop_.get_wall_time());
  request.round_trip_time = std::clamp<Duration>(request.round_trip_time, 0s, kMaximumRequestDuration);

  Circuit& circuit = circuits_[id];
  if (request.downlink != circuit.request.downlink || request.uplink != circuit.request.uplink ||
      request.downlink_duration.has_value() != circuit.downlink_end_time.has_value())
    circuit.sent_request_limits.reset();
  circuit.downlink_end_time.reset();
  if (request.downlink_duration)
    circuit.downlink_end_time =
        loop_.get_time() + std::clamp<Duration>(*request.downlink_duration, 0s, kMaximumRequestDuration);
  circuit.request = std::move(request);
  circuit.upstream = sender;
  circuit.downstream = downstream;
  if (is_holder) circuit.downstream_limits = kUnlimitedShares;
}

void CircuitTable::handle_grant(NodeId sender, const CircuitGrant& grant) {
  const auto entry = circuits_.find(grant.circuit);
  if (entry != circuits_.end() && entry->second.request.number == grant.number &&
      entry->second.downstream == sender)
    entry->second.downstream_limits = grant.limits;
}

void CircuitTable::handle_end(NodeId sender, const CircuitEnd& end) {
  const auto entry = circuits_.find(end.circuit);
  if (entry != circuits_.end() && entry->second.request.number == end.number &&
      (entry->second.upstream == sender || entry->second.downstream == sender))
    end_circuit(entry, sender);
}

void CircuitTable::remove_neighbor(NodeId neighbor) {
  crosslinks_.erase(neighbor);
  for (auto entry = circuits_.begin(); entry != circuits_.end();) {
    const bool is_adjacent = entry->second.upstream == neighbor || entry->second.downstream == neighbor;
    entry = is_adjacent ? end_circuit(entry, neighbor) : std::next(entry);
  }
}

CircuitTable::Circuits::iterator CircuitTable::end_circuit(Circuits::iterator circuit, NodeId informed_node) {
  const auto& [id, state] = *circuit;
  for (const NodeId node : {state.upstream, state.downstream}) {
    if (node != informed_node && node != id.station && node != self_)
      neighbors_.send_message(node, CircuitEnd{id, state.request.number});
  }
  return circuits_.erase(circuit);
}

std::array<SharedLink*, 2> CircuitTable::list_links(const Circuit& circuit, Direction direction) {
  const bool is_push = direction == Direction::kPush;
  std::array<SharedLink*, 2> links{};
  if (const auto crosslink = crosslinks_.find(is_push ? circuit.downstream : circuit.upstream);
      crosslink != crosslinks_.end())
    links[0] = &crosslink->second.outbound;
  if (const auto pass = passes_.find(circuit.downstream); pass != passes_.end())
    links[1] = is_push ? &pass->second.downlink : &pass->second.uplink;
  return links;
}

void CircuitTable::record_traffic(Circuit& circuit, Direction direction, std::size_t size_bytes) {
  (direction == Direction::kPush ? circuit.downlink : circuit.uplink).usage.record_traffic(size_bytes);
  for (SharedLink* link : list_links(circuit, direction)) {
    if (link != nullptr) link->record_traffic(size_bytes);
  }
}

NodeId CircuitTable::route_datagram(const CircuitId& id, NodeId sender, ByteView datagram) {
  const auto entry = circuits_.find(id);
  if (entry == circuits_.end()) return kNoNode;
  Circuit& circuit = entry->second;
  if (sender != circuit.upstream && sender != circuit.downstream) return kNoNode;
  const bool is_downlink = sender == circuit.upstream;
  record_traffic(circuit, is_downlink ? Direction::kPush : Direction::kPull,
                 datagram.size() + kIpv4UdpHeaderBytes);
  if (const std::optional<ShortHeader> header = parse_short_header(datagram);
      circuit.ends_here() && header && header->kind != PacketKind::kFrames) {
    RelayedBytes& bytes = relayed_traffic_[id.station][id.source];
    (is_downlink ? bytes.downlink : bytes.uplink) += datagram.size() - kPacketOverheadBytes;
  }
  return is_downlink ? circuit.downstream : circuit.upstream;
}

void CircuitTable::set_links(std::span<const ObservedCrosslink> crosslinks,
                             std::span<const ObservedPass> passes) {
  for (const ObservedCrosslink& observed : crosslinks) {
    Crosslink& crosslink = crosslinks_[observed.neighbor];
    crosslink.outbound.add_observation(observed.outbound);
    crosslink.round_trip_time = observed.round_trip_time;
  }
  std::erase_if(passes_, [&](const auto& entry) {
    return std::ranges::find(passes, entry.first, &ObservedPass::station) == passes.end();
  });
  for (const auto& [station, downlink, uplink, own_bytes, planned_end] : passes) {
    SharedPass& pass = passes_[station];
    pass.downlink.add_observation(downlink);
    pass.uplink.add_observation(uplink);
    if (const std::optional<RelayedBytes> previous = std::exchange(pass.own_bytes, own_bytes)) {
      record_traffic(pass.own_circuit, Direction::kPush, own_bytes.downlink - previous->downlink);
      record_traffic(pass.own_circuit, Direction::kPull, own_bytes.uplink - previous->uplink);
    } else {
      pass.own_circuit = {.request = {.circuit = {self_, station}, .limits = kUnlimitedShares},
                          .upstream = self_,
                          .downstream = station,
                          .downstream_limits = kUnlimitedShares};
    }
  }
  for (auto entry = circuits_.begin(); entry != circuits_.end();) {
    const bool has_ended = entry->second.ends_here() && !passes_.contains(entry->first.station);
    entry = has_ended ? end_circuit(entry, /*informed_node=*/kNoNode) : std::next(entry);
  }
}

std::vector<CircuitTable::Circuit*> CircuitTable::list_circuits() {
  std::vector<Circuit*> circuits;
  circuits.reserve(passes_.size() + circuits_.size());
  for (auto& [station, pass] : passes_) circuits.push_back(&pass.own_circuit);
  for (auto& [id, circuit] : circuits_) circuits.push_back(&circuit);
  return circuits;
}

void CircuitTable::end_usage_period() {
  const Duration duration = loop_.get_time() - std::exchange(period_start_, loop_.get_time());
  for (auto& [neighbor, crosslink] : crosslinks_) crosslink.outbound.end_period(duration);
  for (auto& [station, pass] : passes_) {
    pass.downlink.end_period(duration);
    pass.uplink.end_period(duration);
  }
  for (Circuit* circuit : list_circuits()) {
    const auto has_queue = [&](Direction direction) {
      return std::ranges::any_of(list_links(*circuit, direction),
                                 [](const SharedLink* link) { return link != nullptr && link->has_queue(); });
    };
    circuit->downlink.usage.end_period(duration, has_queue(Direction::kPush));
    circuit->uplink.usage.end_period(duration, has_queue(Direction::kPull));
  }
}

void CircuitTable::share_links(const PassDemand& own_demand) {
  if (loop_.get_time() - period_start_ >= kUsagePeriod) end_usage_period();
  for (auto& [neighbor, crosslink] : crosslinks_) crosslink.outbound.clear_bookings();
  for (auto& [station, pass] : passes_) {
    pass.downlink.clear_bookings();
    pass.uplink.clear_bookings();
    pass.has_other_bids = pass.is_downlink_shared = pass.is_uplink_shared = false;
    pass.own_circuit.request.downlink = own_demand.downlink;
    pass.own_circuit.request.uplink = own_demand.uplink;
    pass.own_circuit.downlink_end_time = own_demand.downlink_end_time;
  }

  // All nodes agree on this order, so a share depends only on earlier ones, and the shares converge. The
  // holder's admitted deadlines count on its pass, so no other source can take it from them. Among a source's
  // circuits the shortest go first, which leaves the most to other sources.
  using Rank = std::tuple<bool, bool, decltype(get_bid_rank({})), NodeId, std::uint8_t, std::uint64_t>;
  std::vector<std::tuple<Rank, Direction, Circuit*>> flows;
  has_bids_ = has_ending_bids_ = false;
  // A source's bid changes with each file, and arrives later over a longer route. So all its circuits rank
  // by the bid of the shortest, or the outdated ones would take the link from it.
  std::map<std::pair<NodeId, Direction>, PassBid> source_bids;
  std::vector<Circuit*> circuits = list_circuits();
  std::ranges::stable_sort(circuits, {}, [](const Circuit* circuit) { return circuit->request.hop_count; });
  for (Circuit* circuit : circuits) {
    const CircuitRequest& request = circuit->request;
    const bool is_own_pass = circuit->upstream == self_ && circuit->ends_here();
    for (const Direction direction : {Direction::kPush, Direction::kPull}) {
      const std::optional<PassBid>& bid = direction == Direction::kPush ? request.downlink : request.uplink;
      has_bids_ |= bid.has_value();
      if (!bid && !is_own_pass) {
        (direction == Direction::kPush ? circuit->downlink : circuit->uplink) = {};
        continue;
      }
      const PassBid source_bid =
          bid ? source_bids.try_emplace({request.circuit.source, direction}, *bid).first->second : PassBid();
      flows.emplace_back(Rank{!bid, !(is_own_pass && bid && bid->is_admitted), get_bid_rank(source_bid),
                              request.circuit.source, request.hop_count, request.number},
                         direction, circuit);
    }
    has_ending_bids_ |= circuit->downlink_end_time > loop_.get_time();
  }
  std::ranges::stable_sort(flows, {}, [](const auto& flow) -> const Rank& { return std::get<Rank>(flow); });
  for (const auto& [rank, direction, circuit] : flows) book_flow(*circuit, direction);
  for (auto& [id, circuit] : circuits_) send_changes(circuit);
}

// A circuit without a bid gets an offer, so that the holder can start at once on a pass that is free.
void CircuitTable::book_flow(Circuit& circuit, Direction direction) {
  const bool is_push = direction == Direction::kPush;
  Flow& flow = is_push ? circuit.downlink : circuit.uplink;
  const std::array<SharedLink*, 2> links = list_links(circuit, direction);
  flow.offer = kUnlimitedShare.to_mbps();
  flow.is_first = true;
  // A source that is about to finish cannot take over from another, or from its own other circuits.
  const MonotonicTime arrival_time =
      loop_.get_time() + (circuit.downlink_end_time ? 0s : circuit.request.round_trip_time);
  for (const SharedLink* link : links) {
    if (link == nullptr) continue;
    flow.offer = std::min(flow.offer, link->compute_offer(arrival_time));
    flow.is_first &= !link->is_booked();
  }
  const auto rate = is_push ? &CircuitRates::downlink : &CircuitRates::uplink;
  // The later hops get only what this one delivers.
  const double delivered_fraction = is_push && links[0] != nullptr ? links[0]->get_delivered_fraction() : 1;
  const bool has_bid = (is_push ? circuit.request.downlink : circuit.request.uplink).has_value();
  const double other_hops_mbps =
      std::min((circuit.request.limits.*rate).to_mbps(),
               (circuit.downstream_limits.value_or(CircuitRates()).*rate).to_mbps() / delivered_fraction);
  const double route_mbps = has_bid ? std::min(flow.offer, other_hops_mbps) : 0;
  flow.booking = flow.usage.book_rate(route_mbps);
  for (SharedLink* link : links) {
    if (link == nullptr) continue;
    link->add_booking(flow.booking, is_push ? circuit.downlink_end_time : std::nullopt);
    if (has_bid && flow.offer == 0 && other_hops_mbps > 0) link->add_waiting_circuit(arrival_time);
  }
  if (circuit.ends_here() && circuit.upstream != self_) {
    SharedPass& pass = passes_.at(circuit.downstream);
    pass.has_other_bids = true;
    (is_push ? pass.is_downlink_shared : pass.is_uplink_shared) |= route_mbps > 0;
  }
}

void CircuitTable::send_changes(Circuit& circuit) {
  const Crosslink* next = circuit.ends_here() ? nullptr : &crosslinks_.at(circuit.downstream);
  const double delivered_fraction = next != nullptr ? next->outbound.get_delivered_fraction() : 1;
  const CircuitRates& upstream = circuit.request.limits;
  if (next != nullptr &&
      update_sent_rates(circuit.sent_request_limits,
                        {convert_to_rate(std::min(circuit.downlink.offer, upstream.downlink.to_mbps()) *
                                         delivered_fraction),
                         convert_to_rate(std::min(circuit.uplink.offer, upstream.uplink.to_mbps()))})) {
    CircuitRequest request = circuit.request;
    request.limits = *circuit.sent_request_limits;
    if (circuit.downlink_end_time) request.downlink_duration = *circuit.downlink_end_time - loop_.get_time();
    request.round_trip_time += next->round_trip_time;
    request.send_time = loop_.get_wall_time();
    neighbors_.send_message(circuit.downstream, request);
  }
  const std::optional<CircuitRates>& downstream = circuit.downstream_limits;
  if (downstream &&
      update_sent_rates(circuit.sent_grant_limits,
                        {convert_to_rate(std::min(circuit.downlink.offer,
                                                  downstream->downlink.to_mbps() / delivered_fraction)),
                         convert_to_rate(std::min(circuit.uplink.offer, downstream->uplink.to_mbps()))}) &&
      circuit.upstream != self_) {
    neighbors_.send_message(circuit.upstream, CircuitGrant{circuit.request.circuit, circuit.request.number,
                                                           *circuit.sent_grant_limits});
  }
}

Duration CircuitTable::get_round_trip_time(NodeId neighbor) const {
  const auto crosslink = crosslinks_.find(neighbor);
  return crosslink != crosslinks_.end() ? crosslink->second.round_trip_time : 0s;
}

std::optional<CircuitRates> CircuitTable::find_own_shares(const CircuitId& id) const {
  const auto entry = circuits_.find(id);
  return entry != circuits_.end() ? entry->second.sent_grant_limits : std::nullopt;
}

std::map<NodeId, OwnPassShare> CircuitTable::list_own_pass_shares() const {
  const auto get_share = [](const Flow& flow) {
    return flow.is_first && flow.offer > 0 ? std::nullopt : std::optional(convert_to_rate(flow.offer));
  };
  std::map<NodeId, OwnPassShare> shares;
  for (const auto& [station, pass] : passes_) {
    shares[station] = {get_share(pass.own_circuit.downlink), get_share(pass.own_circuit.uplink),
                       convert_to_rate(pass.downlink.get_capacity_mbps()), pass.is_downlink_shared,
                       pass.is_uplink_shared};
  }
  return shares;
}

}  // namespace obt
