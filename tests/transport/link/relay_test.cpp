#include <gmock/gmock.h>

#include "transport/link/relay/circuit_table.h"
#include "transport/link/relay/route_table.h"
#include "transport/link/test_network.h"

namespace obt {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr NodeId kSource = 5;

// kOrbital has a pass over kStation from 1 s to 6 s, and a crosslink to kSource, which has data for kStation.
struct RelayedContactTest : testing::Test, TestNetwork {
  RelayedContactTest() : TestNetwork(LinkProtocol::kCompact) {
    cluster.nodes.push_back({"source", kSource, Role::kOrbital});
    cluster.crosslink_plan = "crosslinks.csv";
  }

  void start_fleet(Duration crosslink_plan_end = 1h) {
    const BitRate rate = BitRate::from_mbps(20);
    for (const NodeId node : {kOrbital, kStation, kSource}) {
      start_node(node);
      get_link(node).set_crosslink_plan(std::vector<Crosslink>{
          {kOrbital, kSource, kSimulationEpoch, kSimulationEpoch + crosslink_plan_end, rate}});
    }
    set_plan({{.downlink_mbps = 10}});
    set_passes({{.downlink_mbps = 10}});
    connect_nodes(kOrbital, kSource, {.rate = rate, .delay = 12ms});
    get_link(kSource).set_pass_demand({.downlink = PassBid()});
    offer_bundles(kSource, kStation);
  }

  void disable_crosslinks(NodeId node) { (cluster_overrides[node] = cluster).crosslink_plan.clear(); }

  // Counts the datagrams that `sender` sends from now until end_time.
  int count_datagrams(NodeId sender, NodeId receiver, Duration end_time) {
    int count = 0;
    filter_datagram = [&](const CapturedDatagram& datagram) {
      count += datagram.from == sender && datagram.to == receiver;
      return true;
    };
    run_to(end_time);
    filter_datagram = nullptr;
    return count;
  }
};

TEST_F(RelayedContactTest, StationHasAContactWithTheSourceAndTheRelaysClientSeesNothing) {
  start_fleet();
  run_to(5s);
  EXPECT_EQ(get_status(kStation, kSource).pass_holder, kOrbital);
  EXPECT_GT(get_record(kStation, kSource).received_payload_bytes, 4'000'000U);
  EXPECT_THAT(get_record(kOrbital, kSource).states, IsEmpty());
  run_to(8s);
  for (const auto& [node, peer] : {std::pair(kStation, kSource), std::pair(kSource, kStation)}) {
    EXPECT_EQ(get_status(node, peer).state, ContactState::kClosed);
    EXPECT_EQ(get_status(node, peer).pass_holder, kNoNode);
  }
}

TEST_F(RelayedContactTest, StationWithoutCrosslinksGetsNoRelayedContact) {
  disable_crosslinks(kStation);
  start_fleet();
  run_to(5s);
  EXPECT_EQ(get_status(kOrbital, kStation).state, ContactState::kOpen);
  EXPECT_THAT(get_record(kSource, kStation).states, IsEmpty());
}

TEST_F(RelayedContactTest, OrbitalNodeWithoutCrosslinksAnswersNoNeighbor) {
  disable_crosslinks(kOrbital);
  start_fleet();
  EXPECT_EQ(count_datagrams(kOrbital, kSource, 5s), 0);
  EXPECT_THAT(get_record(kOrbital, kSource).states, IsEmpty());
}

TEST_F(RelayedContactTest, InhibitedRelayTransmitsNothing) {
  start_fleet();
  run_to(2s);
  get_link(kOrbital).set_inhibited(true);
  EXPECT_EQ(count_datagrams(kOrbital, kStation, 2100ms), 0);
  EXPECT_EQ(count_datagrams(kOrbital, kSource, 4s), 0);
  EXPECT_EQ(get_status(kSource, kStation).state, ContactState::kClosed);
}

TEST_F(RelayedContactTest, PlannedTransmissionFollowsTheWindowOfEachHop) {
  for (NodeConfig& node : cluster.nodes) node.transmit = TransmitPolicy::kPlanned;
  start_fleet(/*crosslink_plan_end=*/3s);
  run_to(3s);
  EXPECT_EQ(get_status(kSource, kStation).state, ContactState::kOpen);
  EXPECT_EQ(count_datagrams(kSource, kOrbital, 5s), 0);
}

TEST_F(RelayedContactTest, HolderForwardsNoDamagedUplinkDatagram) {
  filter_datagram = [&](CapturedDatagram datagram) {
    if (datagram.bytes[0] != kRelayedUplinkFirstByte) return true;
    datagram.bytes.back() ^= 1;
    deliver_datagram(datagram);
    datagram.bytes.resize(5);
    deliver_datagram(datagram);
    return false;
  };
  start_fleet();
  run_to(3s);
  EXPECT_EQ(get_status(kSource, kStation).received_bytes, 0U);
  EXPECT_GT(get_link(kOrbital).get_rejected_packet_counts().unauthenticated, 0U);
  EXPECT_GT(get_link(kOrbital).get_rejected_packet_counts().malformed, 0U);
}

struct RouteTableTest : testing::Test {
  std::vector<std::vector<NodeId>> list_advertised_hops(NodeId neighbor) {
    table.update_routes();
    std::vector<std::vector<NodeId>> hops;
    for (const PassRoute& route : table.list_advertised_routes(neighbor)) hops.push_back(route.hops);
    return hops;
  }

  RouteTable table{1};
};

TEST_F(RouteTableTest, AdvertisesTheShortestRouteThatAvoidsTheNeighborUnlessAnotherIsMuchFaster) {
  for (const NodeId neighbor : {2, 3}) table.set_crosslink_rate(neighbor, BitRate::from_mbps(100));
  table.set_neighbor_routes(2, {{.station = 100, .hops = {4, 5}}});
  table.set_neighbor_routes(3, {{.station = 100, .hops = {5}}});
  EXPECT_THAT(list_advertised_hops(9), ElementsAre(ElementsAre(3, 5)));
  EXPECT_THAT(list_advertised_hops(3), ElementsAre(ElementsAre(2, 4, 5)));
  EXPECT_EQ(table.get_routes().size(), 2U);
  table.set_crosslink_rate(3, BitRate::from_mbps(50));
  EXPECT_THAT(list_advertised_hops(9), ElementsAre(ElementsAre(2, 4, 5)));
  table.remove_neighbor(2);
  EXPECT_THAT(list_advertised_hops(9), ElementsAre(ElementsAre(3, 5)));
  table.set_neighbor_routes(3, {{.station = 100, .hops = {1, 5}}});
  EXPECT_THAT(list_advertised_hops(9), IsEmpty());
}

TEST_F(RouteTableTest, AdvertisesOnlyTheNearestPasses) {
  std::vector<PassRoute> far_routes;
  for (NodeId station = 100; station < 100 + RouteTable::kMaximumRouteCount; ++station)
    far_routes.push_back({station, {9}});
  table.set_neighbor_routes(2, far_routes);
  table.set_neighbor_routes(3, {{.station = 200}});
  EXPECT_THAT(list_advertised_hops(4).front(), ElementsAre(3));
  EXPECT_EQ(list_advertised_hops(4).size(), RouteTable::kMaximumRouteCount);
}

// Node 1 has crosslinks of 100 Mbit/s to the nodes 2 to 5.
struct CircuitTableTest : testing::Test, TestNetwork, NeighborLinks {
  CircuitTableTest() : TestNetwork(LinkProtocol::kCompact) {
    std::vector<ObservedCrosslink> crosslinks;
    for (const NodeId neighbor : {2, 3, 4, 5}) crosslinks.push_back({neighbor, {BitRate::from_mbps(100)}});
    table.set_links(crosslinks, {});
  }

  void send_message(NodeId neighbor, const RelayMessage& message) override {
    if (std::holds_alternative<CircuitEnd>(message)) informed_neighbors.push_back(neighbor);
    if (const auto* grant = std::get_if<CircuitGrant>(&message))
      granted_mbps[grant->circuit.source] = grant->limits.downlink.to_mbps();
  }

  // The circuit goes from node 2 to node 3, and the later hops offer downstream_mbps.
  void open_circuit(NodeId source, const PassBid& bid, double downstream_mbps) {
    table.handle_request(2, {.circuit = {source, 100},
                             .number = 1,
                             .remaining_hops = {3},
                             .downlink = bid,
                             .limits = {kUnlimitedShare},
                             .send_time = loop.get_wall_time()});
    table.handle_grant(3, {{source, 100}, 1, {BitRate::from_mbps(downstream_mbps)}});
    table.share_links({});
  }

  static constexpr CircuitId kCircuit{9, 100};
  SimulatedEventLoop loop{scheduler};
  CircuitTable table{1, loop, *this};
  std::vector<NodeId> informed_neighbors;  // Of the end of a circuit.
  std::map<NodeId, double> granted_mbps;   // By source.
};

TEST_F(CircuitTableTest, NewRouteEndsTheOldOneAndIgnoresItsMessages) {
  table.handle_request(2, {kCircuit, 1, {3}});
  table.handle_request(4, {kCircuit, 2, {5}});
  EXPECT_THAT(informed_neighbors, ElementsAre(2, 3));
  table.handle_end(2, {kCircuit, 1});
  EXPECT_EQ(table.route_datagram(kCircuit, 2, Bytes(100)), kNoNode);
  EXPECT_EQ(table.route_datagram(kCircuit, 4, Bytes(100)), 5U);
  EXPECT_EQ(table.route_datagram(kCircuit, 5, Bytes(100)), 4U);
  table.remove_neighbor(5);
  EXPECT_THAT(informed_neighbors, ElementsAre(2, 3, 4));
  EXPECT_EQ(table.route_datagram(kCircuit, 4, Bytes(100)), kNoNode);
}

TEST_F(CircuitTableTest, RefusesCircuitsBeyondItsLimit) {
  for (NodeId source = 10; source < 10 + CircuitTable::kMaximumCircuitCount; ++source)
    table.handle_request(2, {{source, 100'000}, 1, {3}});
  EXPECT_THAT(informed_neighbors, IsEmpty());
  table.handle_request(4, {kCircuit, 1, {3}});
  EXPECT_THAT(informed_neighbors, ElementsAre(4));
}

TEST_F(CircuitTableTest, EachCircuitGetsWhatTheMoreUrgentOnesLeaveOfACrosslink) {
  open_circuit(10, {}, 80);
  open_circuit(11, {.deadline = kSimulationEpoch + 1h}, 60);
  EXPECT_THAT(granted_mbps, ElementsAre(Pair(10, 40), Pair(11, 60)));
  open_circuit(12, {.priority = 1}, 70);
  EXPECT_THAT(granted_mbps, ElementsAre(Pair(10, 0), Pair(11, 30), Pair(12, 70)));
  table.handle_grant(3, {{12, 100}, 1, {}});
  table.share_links({});
  EXPECT_THAT(granted_mbps, ElementsAre(Pair(10, 40), Pair(11, 60), Pair(12, 0)));
}

}  // namespace
}  // namespace obt
