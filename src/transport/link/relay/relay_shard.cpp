#include "transport/link/relay/relay_shard.h"

#include "transport/link/relay/crosslink_monitor.h"
#include "transport/link/relay/route_table.h"
#include "transport/link/relay/source_circuits.h"

namespace obt {
namespace {

constexpr Duration kRelayUpdateInterval = 100ms;  // For timeouts and for the rows of the plan.

ShardEnvironment replace_socket(const ShardEnvironment& environment, DatagramSocket& socket) {
  return {{environment.cluster, environment.loop, socket},
          environment.self,
          environment.boot_id,
          environment.keys,
          environment.random,
          environment.problems};
}

// It is the socket of its links to stations, and the client of its crosslinks.
class ForwardingShard final : public RelayShard, SocketDecorator, ShardClient, NeighborLinks {
 public:
  ForwardingShard(const ShardEnvironment& environment, ShardClient& client)
      : SocketDecorator(environment.socket),
        environment_(environment),
        client_(client),
        stations_(replace_socket(environment, *this), client),
        neighbors_(environment, *this, std::bind_front(&ForwardingShard::handle_station_datagram, this)) {
    stations_.get_context().handle_link_change = [this] { schedule_update(); };
    neighbors_.get_context().handle_relayed_segment =
        std::bind_front(&ForwardingShard::handle_relayed_segment, this);
    schedule_update();
  }

  void handle_datagrams(SourceAddress source, ByteView batch, std::size_t datagram_size) override {
    neighbors_.handle_datagrams(source, batch, datagram_size);
    neighbors_.get_context().batch.flush_datagrams();
    downlink_batch_.flush_datagrams();
  }

  void set_windows(SharedWindows windows) override { stations_.set_windows(std::move(windows)); }
  void set_crosslink_windows(SharedWindows windows) override { neighbors_.set_windows(std::move(windows)); }
  void set_pass_demand(const PassDemand& demand) override {
    demand_ = demand;
    schedule_update();
  }

  void request_contact(NodeId peer, MonotonicTime end_time) override {
    stations_.request_contact(peer, end_time);
  }
  void maintain_contact(NodeId peer) override { stations_.maintain_contact(peer); }
  void notify_bundle_ready(NodeId peer) override { stations_.notify_bundle_ready(peer); }
  void send_control_message(NodeId peer, Bytes message, Duration maximum_delay) override {
    stations_.send_control_message(peer, std::move(message), maximum_delay);
  }
  void set_beacon_payload(NodeId peer, Bytes payload) override {
    stations_.set_beacon_payload(peer, std::move(payload));
  }
  LinkStatus get_status(NodeId peer) const override { return stations_.get_status(peer); }
  std::vector<LinkStatus> list_statuses() const override { return stations_.list_statuses(); }

  RejectedPacketCounts get_rejected_packet_counts() const override {
    RejectedPacketCounts counts = stations_.get_rejected_packet_counts();
    counts += neighbors_.get_rejected_packet_counts();
    return counts;
  }

 private:
  // The datagrams of this node's contacts with stations.
  void send_datagrams(NodeId station, ByteView batch, std::size_t datagram_size) override {
    const std::map<NodeId, NodeId>& next_hops = stations_.get_context().next_hops;
    const auto next_hop = next_hops.find(station);
    if (next_hop == next_hops.end()) return get_socket().send_datagrams(station, batch, datagram_size);
    const Bytes header = encode_value(CircuitId{environment_.self, station});
    PeerLink& link = *neighbors_.find_or_create_link(next_hop->second);
    visit_datagrams(batch, datagram_size,
                    [&](ByteView datagram) { link.send_relayed_segment(header, datagram); });
    neighbors_.get_context().batch.flush_datagrams();
  }

  void handle_station_datagram(SourceAddress source, ByteView datagram) {
    if (datagram[0] != kRelayedUplinkFirstByte)
      return stations_.handle_datagrams(source, datagram, datagram.size());
    RejectedPacketCounts& rejected = stations_.get_context().rejected_packets;
    try {
      if (const std::optional<RelayedDatagram> relayed = open_relayed_uplink(datagram, environment_.keys))
        return forward_datagram(relayed->circuit.station, encode_value(relayed->circuit), *relayed);
      ++rejected.unauthenticated;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kMalformedData) throw;
      ++rejected.malformed;
    }
  }

  void handle_relayed_segment(NodeId neighbor, ByteView segment) {
    const RelayedDatagram relayed = parse_relayed_segment(segment);
    if (relayed.circuit.source == environment_.self)
      return stations_.handle_datagrams(relayed.circuit.station, relayed.bytes, relayed.bytes.size());
    forward_datagram(neighbor, segment.first(segment.size() - relayed.bytes.size()), relayed);
  }

  // The station gets the source's datagram without a header, as if it had come directly.
  void forward_datagram(NodeId sender, ByteView header, const RelayedDatagram& relayed) {
    const NodeId receiver =
        circuits_.route_datagram(relayed.circuit, sender, relayed.bytes.size() + kIpv4UdpHeaderBytes);
    if (receiver == kNoNode) return;
    if (receiver != relayed.circuit.station)
      return neighbors_.find_or_create_link(receiver)->send_relayed_segment(header, relayed.bytes);
    std::ranges::copy(relayed.bytes, downlink_batch_.get_next_datagram().begin());
    downlink_batch_.commit_datagram(receiver, relayed.bytes.size());
  }

  bool send_message(NodeId neighbor, const RelayMessage& message) override {
    if (!advertised_routes_.contains(neighbor)) return false;
    neighbors_.send_control_message(neighbor, encode_tagged(message), 0s);
    return true;
  }

  std::optional<BitRate> find_planned_rate(NodeId neighbor) const override {
    const WallTime now = environment_.loop.get_wall_time();
    const std::optional<PlannedWindow> window =
        neighbors_.get_links().at(neighbor).build_expectation().window;
    return window && window->plans_transmission(now) ? std::optional(window->send_rate) : std::nullopt;
  }

  void handle_contact_state(NodeId neighbor, ContactState state) override {
    schedule_update();
    if (state == ContactState::kOpen) {
      advertised_routes_[neighbor].clear();
      return;
    }
    advertised_routes_.erase(neighbor);
    routes_.remove_neighbor(neighbor);
    circuits_.remove_neighbor(neighbor);
    own_circuits_.remove_neighbor(neighbor);
  }

  void handle_control_message(NodeId neighbor, ByteView bytes) override {
    schedule_update();
    std::visit([&](const auto& message) { handle_message(neighbor, message); },
               decode_tagged<RelayMessage>(bytes));
  }

  void handle_message(NodeId neighbor, const RouteList& list) {
    routes_.set_neighbor_routes(neighbor, list.routes);
  }
  void handle_message(NodeId neighbor, const CircuitRequest& request) {
    circuits_.handle_request(neighbor, request, environment_.loop.get_wall_time());
  }
  void handle_message(NodeId neighbor, const CircuitGrant& grant) {
    grant.circuit.source == environment_.self ? own_circuits_.handle_grant(neighbor, grant)
                                              : circuits_.handle_grant(neighbor, grant);
  }
  void handle_message(NodeId neighbor, const CircuitEnd& end) {
    end.circuit.source == environment_.self ? own_circuits_.handle_end(neighbor, end)
                                            : circuits_.handle_end(neighbor, end);
  }

  // A crosslink carries no bundles.
  std::optional<OutboundBundle> take_bundle(NodeId) override { return std::nullopt; }
  void handle_bundle_outcome(NodeId, std::uint64_t, BundleOutcome) override {}
  void handle_partial_delivery(NodeId, std::uint64_t, const IntervalSet&) override {}
  void handle_blind_loss(NodeId, std::uint64_t) override {}
  void handle_bundle(NodeId, const Buffer&) override {}
  void handle_partial_bundle(NodeId, const PartialBundle&) override {}
  void handle_beacon_payload(NodeId, ByteView) override {}
  void handle_status_change(NodeId) override {}
  bool may_transmit(NodeId neighbor) const override { return client_.may_transmit(neighbor); }

  void schedule_update() { update_timer_.arm_after(0s); }

  std::vector<OwnPass> list_own_passes() const {
    std::vector<OwnPass> passes;
    for (const auto& [station, link] : stations_.get_links()) {
      if (!link.can_carry_relayed_contacts() || !client_.may_transmit(station)) continue;
      const PathExpectation expectation = link.build_expectation();
      const BitRate uplink =
          expectation.receive_rate > BitRate{} ? expectation.receive_rate : expectation.send_rate;
      passes.push_back({{environment_.self, expectation.send_rate, uplink,
                         expectation.window.value_or(PlannedWindow()).end},
                        link.get_status(),
                        link.has_queue()});
    }
    return passes;
  }

  void apply_grants(PassGrants grants) {
    for (const auto& [station, grant] : grants_) {
      if (!grants.contains(station)) stations_.find_or_create_link(station)->set_pass_grant({});
    }
    for (auto& [station, grant] : grants) {
      stations_.find_or_create_link(station)->set_pass_grant(grant);
      grant.downlink_limit.reset();
    }
    if (std::exchange(grants_, grants) != grants) client_.handle_pass_grants(grants);
  }

  void update_relay_state() {
    const std::vector<OwnPass> own_passes = list_own_passes();
    PassGrants grants = circuits_.share_passes(environment_.loop.get_time(), own_passes, demand_);

    std::vector<PassRoute> own_routes;
    own_routes.reserve(own_passes.size());
    for (const OwnPass& pass : own_passes)
      own_routes.push_back({.station = pass.link.peer, .path = pass.path});
    routes_.select_routes(std::move(own_routes), std::bind_front(&ForwardingShard::find_planned_rate, this));
    for (auto& [neighbor, advertised] : advertised_routes_) {
      const std::vector<PassRoute> routes = routes_.list_advertised_routes(neighbor);
      if (std::exchange(advertised, routes) != routes) send_message(neighbor, RouteList{routes});
    }

    // A relayed contact starts in a later callback, so the client has its grant first.
    own_circuits_.update_circuits(routes_.get_routes(), demand_);
    grants.merge(own_circuits_.list_grants());
    apply_grants(grants);
    crosslink_monitor_.update_problems();
    update_timer_.arm_after(kRelayUpdateInterval);
  }

  const ShardEnvironment environment_;
  ShardClient& client_;
  EncryptedShard stations_;
  EncryptedShard neighbors_;
  DatagramBatch downlink_batch_{get_socket()};  // Of other sources.
  RouteTable routes_{environment_.self};
  std::map<NodeId, std::vector<PassRoute>> advertised_routes_;  // By each neighbor in contact.
  CircuitTable circuits_{environment_.self, *this};
  SourceCircuits own_circuits_{*this, stations_};
  CrosslinkMonitor crosslink_monitor_{neighbors_};
  PassDemand demand_;
  PassGrants grants_;
  Timer update_timer_{environment_.loop, [this] { update_relay_state(); }};
};

}  // namespace

std::unique_ptr<RelayShard> create_relay_shard(const ShardEnvironment& environment, ShardClient& client) {
  return std::make_unique<ForwardingShard>(environment, client);
}

}  // namespace obt
