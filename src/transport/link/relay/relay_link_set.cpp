#include "transport/link/relay/relay_link_set.h"

#include "transport/link/relay/crosslink_monitor.h"
#include "transport/link/relay/message_forwarder.h"
#include "transport/link/relay/neighbor_table.h"
#include "transport/link/relay/pass_monitor.h"
#include "transport/link/relay/route_table.h"
#include "transport/link/relay/source_circuits.h"
#include "transport/link/relay/uplink_tunnel.h"

namespace obt {
namespace {

// For timeouts, measurements and the rows of the plan.
constexpr Duration kIdleUpdateInterval = 100ms;
constexpr Duration kBusyUpdateInterval = 50ms;
constexpr Duration kSharingUpdateInterval = 15ms;
constexpr Duration kRelayReportInterval = 250ms;

// It is the client of its crosslinks.
class ForwardingLinkSet final : public RelayLinkSet, LinkSetClient, NeighborLinks {
 public:
  ForwardingLinkSet(const LinkSetEnvironment& environment, LinkSetClient& client)
      : environment_(environment),
        client_(client),
        stations_(environment, client, std::bind_front(&ForwardingLinkSet::send_own_datagrams, this),
                  [this] { schedule_update(); }),
        neighbors_(
            environment, *this,
            {.has_crosslinks = true,
             .handle_foreign_datagram = std::bind_front(&ForwardingLinkSet::handle_station_datagram, this)}) {
    neighbors_.get_context().handle_relayed_segment =
        std::bind_front(&ForwardingLinkSet::handle_relayed_segment, this);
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

  void set_announcement(Bytes announcement) override {
    neighborhood_.set_own_announcement(std::move(announcement));
  }
  void send_neighbor_message(const std::vector<NodeId>& hops, const Buffer& message) override {
    forwarder_.send_message(hops, message);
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
    const NodeConfig* node = environment_.cluster.find_node(peer);
    if (node != nullptr && node->role == Role::kOrbital)
      return neighbors_.set_beacon_payload(peer, std::move(payload));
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
  void send_own_datagrams(const RelayHop& hop, ByteView batch, std::size_t datagram_size) {
    const Bytes header = encode_value(hop.circuit);
    visit_datagrams(batch, datagram_size, [&](ByteView datagram) {
      forward_datagram(environment_.self, header, {hop.circuit, datagram});
    });
    neighbors_.get_context().batch.flush_datagrams();
  }

  void handle_station_datagram(SourceAddress source, ByteView datagram) {
    if (datagram[0] != kRelayedUplinkFirstByte)
      return stations_.handle_datagrams(source, datagram, datagram.size());
    RejectedPacketCounts& rejected = neighbors_.get_context().rejected_packets;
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
    forward_datagram(neighbor, segment.first(segment.size() - relayed.bytes.size()), relayed);
  }

  // The station gets the source's datagram without a header, as if it had come directly.
  void forward_datagram(NodeId sender, ByteView header, const RelayedDatagram& relayed) {
    const NodeId receiver = circuits_.route_datagram(relayed.circuit, sender, relayed.bytes);
    if (receiver == kNoNode) return;
    if (receiver == environment_.self)
      return stations_.handle_datagrams(relayed.circuit.station, relayed.bytes, relayed.bytes.size());
    if (receiver != relayed.circuit.station)
      return neighbors_.find_or_create_link(receiver)->send_relayed_segment(header, relayed.bytes);
    std::copy_n(relayed.bytes.data(), relayed.bytes.size(), downlink_batch_.get_next_datagram().data());
    downlink_batch_.commit_datagram(receiver, relayed.bytes.size());
  }

  void send_message(NodeId neighbor, const RelayMessage& message) override {
    if (advertised_routes_.contains(neighbor))
      neighbors_.send_control_message(neighbor, encode_tagged(message), 0s);
  }

  void handle_contact_state(NodeId neighbor, ContactState state) override {
    schedule_update();
    if (state == ContactState::kOpen) {
      advertised_routes_[neighbor].reset();
      neighborhood_.add_crosslink(neighbor);
      return;
    }
    neighborhood_.remove_crosslink(neighbor);
    forwarder_.remove_crosslink(neighbor);
    advertised_routes_.erase(neighbor);
    routes_.remove_neighbor(neighbor);
    circuits_.remove_neighbor(neighbor);
  }

  void handle_control_message(NodeId neighbor, ByteView bytes) override {
    const auto message = decode_tagged<RelayMessage>(bytes);
    if (!std::holds_alternative<Neighbor>(message)) schedule_update();
    std::visit([&](const auto& alternative) { handle_message(neighbor, alternative); }, message);
  }

  void handle_message(NodeId neighbor, const RouteList& list) {
    routes_.set_neighbor_routes(neighbor, list.routes);
  }
  void handle_message(NodeId neighbor, const CircuitRequest& request) {
    circuits_.handle_request(neighbor, request);
  }
  void handle_message(NodeId neighbor, const CircuitGrant& grant) { circuits_.handle_grant(neighbor, grant); }
  void handle_message(NodeId neighbor, const CircuitEnd& end) { circuits_.handle_end(neighbor, end); }
  void handle_message(NodeId neighbor, const Neighbor& advertised) {
    neighborhood_.handle_advertisement(neighbor, advertised);
  }

  // A crosslink's bundles are messages between neighbors, whose ends repeat what is lost.
  std::optional<OutboundBundle> take_bundle(NodeId neighbor) override {
    return forwarder_.take_bundle(neighbor);
  }
  void handle_bundle(NodeId neighbor, const Buffer& bundle) override {
    forwarder_.handle_bundle(neighbor, bundle);
  }
  void handle_bundle_outcome(NodeId, std::uint64_t, BundleOutcome) override {}
  void handle_partial_delivery(NodeId, std::uint64_t, const IntervalSet&) override {}
  void handle_blind_loss(NodeId, std::uint64_t) override {}
  void handle_partial_bundle(NodeId, const PartialBundle&) override {}
  void handle_beacon_payload(NodeId neighbor, ByteView payload) override {
    client_.handle_beacon_payload(neighbor, payload);
  }
  void handle_status_change(NodeId) override {}
  bool may_transmit(NodeId neighbor) const override { return client_.may_transmit(neighbor); }

  void schedule_update() { update_timer_.arm_after(0s); }

  std::vector<ObservedCrosslink> observe_crosslinks() {
    const WallTime wall_time = environment_.loop.get_wall_time();
    std::vector<ObservedCrosslink> crosslinks;
    for (const auto& [neighbor, routes] : advertised_routes_) {
      const PeerLink& link = *neighbors_.find_link(neighbor);
      const std::optional<PlannedWindow> window = link.build_expectation().window;
      LinkObservation outbound{.packets = link.get_status().outbound_packets,
                               .counts_all_packets = true,
                               .bundle_packet_bytes = link.get_data_packet_bytes()};
      if (window && window->plans_transmission(wall_time)) outbound.planned_rate = window->send_rate;
      const PathSample* sample = link.find_latest_sample();
      if (sample != nullptr) outbound.delay = sample->one_way_delay;
      crosslinks.push_back({neighbor, outbound, link.get_minimum_round_trip_time()});
      routes_.set_crosslink_rate(neighbor, outbound.planned_rate);
    }
    return crosslinks;
  }

  void advertise_routes(std::span<const ObservedPass> passes) {
    std::vector<PassRoute> own_routes;
    own_routes.reserve(passes.size());
    for (const ObservedPass& pass : passes) {
      own_routes.push_back({.station = pass.station,
                            .path = {environment_.self, *pass.downlink.planned_rate,
                                     *pass.uplink.planned_rate, pass.planned_end}});
    }
    routes_.set_own_passes(std::move(own_routes));
    const bool has_changed = routes_.update_routes();
    for (auto& [neighbor, advertised] : advertised_routes_) {
      if (advertised && !has_changed) continue;
      const std::vector<PassRoute> routes = routes_.list_advertised_routes(neighbor);
      if (std::exchange(advertised, routes) != routes) send_message(neighbor, RouteList{routes});
    }
  }

  // A share also paces control messages, so a crosslink without bundles has none.
  void limit_bundle_rates() {
    for (const auto& [neighbor, routes] : advertised_routes_) {
      PeerLink& link = *neighbors_.find_link(neighbor);
      link.set_shares(
          link.has_outstanding_bundles() ? circuits_.compute_unbooked_share(neighbor) : std::nullopt,
          std::nullopt);
    }
  }

  void send_due_report() {
    if (environment_.loop.get_time() < next_report_time_) return;
    next_report_time_ = environment_.loop.get_time() + kRelayReportInterval;
    RelayReport report{.traffic = circuits_.take_relayed_traffic(), .routes = own_circuits_.list_routes()};
    for (const auto& [neighbor, routes] : advertised_routes_)
      report.crosslinks.push_back(neighbors_.get_status(neighbor));
    client_.handle_relay_report(report);
    crosslink_monitor_.update_problems();
  }

  void update_relay_state() {
    const std::vector<ObservedPass> passes = pass_monitor_.observe_passes(circuits_);
    circuits_.set_links(observe_crosslinks(), passes);
    advertise_routes(passes);
    own_circuits_.update_circuits(routes_.get_routes(), demand_);
    circuits_.share_links(demand_);
    limit_bundle_rates();
    // A relayed contact starts in a later callback, so the client has its grant first.
    const PassGrants grants = own_circuits_.apply_shares();
    if (std::exchange(grants_, grants) != grants) client_.handle_pass_grants(grants);
    send_due_report();
    const bool is_busy = circuits_.has_bids() || own_circuits_.has_contacts();
    update_timer_.arm_after(circuits_.has_ending_bids() || (circuits_.has_bids() && !passes.empty())
                                ? kSharingUpdateInterval
                            : is_busy ? kBusyUpdateInterval
                                      : kIdleUpdateInterval);
  }

  const LinkSetEnvironment environment_;
  LinkSetClient& client_;
  MultipathLinkSet stations_;
  EncryptedLinkSet neighbors_;
  DatagramBatch downlink_batch_{environment_.socket};  // Of other sources.
  RouteTable routes_{environment_.self};
  // By each neighbor in contact. Empty until the first list is sent.
  std::map<NodeId, std::optional<std::vector<PassRoute>>> advertised_routes_;
  CircuitTable circuits_{environment_.self, environment_.loop, *this};
  SourceCircuits own_circuits_{circuits_, stations_};
  NeighborTable neighborhood_{environment_.self, environment_.loop, *this, client_};
  MessageForwarder forwarder_{neighbors_, client_};
  CrosslinkMonitor crosslink_monitor_{neighbors_};
  PassMonitor pass_monitor_{stations_.get_subflow(kPrimarySubflow)};
  MonotonicTime next_report_time_;
  PassDemand demand_;
  PassGrants grants_;
  Timer update_timer_{environment_.loop, [this] { update_relay_state(); }};
};

}  // namespace

std::unique_ptr<RelayLinkSet> create_relay_link_set(const LinkSetEnvironment& environment,
                                                    LinkSetClient& client) {
  return std::make_unique<ForwardingLinkSet>(environment, client);
}

}  // namespace obt
