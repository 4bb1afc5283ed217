// The circuits that start at this node, cross it or end at its passes, and their shares of its links.
//
// Each node shares the links on which it sends, and the uplinks of its passes. It serves the circuits in the
// order of their bids: each is offered what the earlier ones leave, and books the lowest offer of its
// route. Requests carry the lowest offer so far toward the station, and grants toward the source.
#pragma once

#include "transport/link/relay/shared_link.h"
#include "transport/link/relay_report.h"

namespace obt {

// What the relay's state machines need of the node's crosslinks.
class NeighborLinks {
 public:
  virtual ~NeighborLinks() = default;
  virtual void send_message(NodeId neighbor, const RelayMessage& message) = 0;
};

struct ObservedCrosslink {
  NodeId neighbor = kNoNode;
  LinkObservation outbound;
  Duration round_trip_time{};
};

struct ObservedPass {
  NodeId station = kNoNode;
  LinkObservation downlink;
  LinkObservation uplink;
  RelayedBytes own_bytes;  // Totals of the holder's own contact.
  WallTime planned_end;
};

// What the holder of a pass gets of it. A rate of nullopt is the whole link.
struct OwnPassShare {
  std::optional<BitRate> downlink;
  std::optional<BitRate> uplink;
  BitRate downlink_capacity;
  bool is_downlink_shared = false;
  bool is_uplink_shared = false;
};

class CircuitTable {
 public:
  static constexpr std::size_t kMaximumCircuitCount = 4096;

  CircuitTable(NodeId self, const EventLoop& loop, NeighborLinks& neighbors)
      : self_(self), loop_(loop), neighbors_(neighbors) {}

  // For its own circuits, this node is the sender of the request and of the end.
  void handle_request(NodeId sender, CircuitRequest request);
  void handle_grant(NodeId sender, const CircuitGrant& grant);
  void handle_end(NodeId sender, const CircuitEnd& end);
  void remove_neighbor(NodeId neighbor);

  // Returns where a datagram from `sender` goes next: a neighbor, the station, this node, or kNoNode to drop
  // it. A circuit takes datagrams only from its two adjacent nodes, so no mixture of old and new routes can
  // form a loop.
  NodeId route_datagram(const CircuitId& id, NodeId sender, ByteView datagram);

  // Ends the circuits that need another link than these.
  void set_links(std::span<const ObservedCrosslink> crosslinks, std::span<const ObservedPass> passes);
  // Recomputes all shares, and sends the requests and grants that have changed.
  void share_links(const PassDemand& own_demand);

  bool has_circuit(const CircuitId& id) const { return circuits_.contains(id); }
  std::optional<CircuitRates> find_own_shares(
      const CircuitId& id) const;                               // nullopt until the holder answers.
  std::map<NodeId, OwnPassShare> list_own_pass_shares() const;  // By station.
  Duration get_round_trip_time(NodeId neighbor) const;          // 0 if it is not in contact.
  std::optional<BitRate> compute_unbooked_share(NodeId neighbor) const {
    return crosslinks_.at(neighbor).outbound.compute_unbooked_share();
  }
  bool has_pass(NodeId station) const { return passes_.contains(station); }
  bool has_bids() const { return has_bids_; }
  bool has_ending_bids() const { return has_ending_bids_; }
  bool carries_other_sources(NodeId station) const { return passes_.at(station).has_other_bids; }
  RelayedTraffic take_relayed_traffic() { return std::exchange(relayed_traffic_, {}); }

 private:
  // One direction of a circuit at this node. Rates are in Mbit/s.
  struct Flow {
    CircuitUsage usage;
    double offer = 0;
    double booking = 0;
    bool is_first = false;  // On each of its links here.
  };

  struct Circuit {
    CircuitRequest request;       // As it goes on, but with the limits that it arrived with.
    NodeId upstream = kNoNode;    // Toward the source, or this node.
    NodeId downstream = kNoNode;  // Toward the station, or that station.
    std::optional<MonotonicTime> downlink_end_time;
    std::optional<CircuitRates> downstream_limits;  // Set once the holder has answered.
    Flow downlink;
    Flow uplink;
    std::optional<CircuitRates> sent_request_limits;  // Empty while the request must be sent.
    std::optional<CircuitRates> sent_grant_limits;

    bool ends_here() const { return downstream == request.circuit.station; }
  };
  using Circuits = std::map<CircuitId, Circuit>;

  struct Crosslink {
    SharedLink outbound;
    Duration round_trip_time{};
  };

  struct SharedPass {
    SharedLink downlink;
    SharedLink uplink;
    Circuit own_circuit;
    std::optional<RelayedBytes> own_bytes;
    bool has_other_bids = false;
    bool is_downlink_shared = false;
    bool is_uplink_shared = false;
  };

  // A circuit has up to two links here in each direction. The others are null.
  std::array<SharedLink*, 2> list_links(const Circuit& circuit, Direction direction);
  void record_traffic(Circuit& circuit, Direction direction, std::size_t size_bytes);
  std::vector<Circuit*> list_circuits();
  void end_usage_period();
  void book_flow(Circuit& circuit, Direction direction);
  void send_changes(Circuit& circuit);
  // Tells both adjacent nodes, except informed_node.
  Circuits::iterator end_circuit(Circuits::iterator circuit, NodeId informed_node);

  NodeId self_;
  const EventLoop& loop_;
  NeighborLinks& neighbors_;
  Circuits circuits_;
  std::map<NodeId, Crosslink> crosslinks_;  // By neighbor.
  std::map<NodeId, SharedPass> passes_;     // By station.
  MonotonicTime period_start_ = loop_.get_time();
  bool has_bids_ = false;
  bool has_ending_bids_ = false;
  RelayedTraffic relayed_traffic_;
};

}  // namespace obt
