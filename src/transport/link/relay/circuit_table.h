// The circuits of other sources that cross this node or end at its passes, and the sharing of those passes.
#pragma once

#include "transport/link/link_layer.h"
#include "transport/link/relay/pass_arbiter.h"
#include "transport/link/relay/relay_messages.h"

namespace obt {

// What the relay's state machines need of the node's crosslinks.
class NeighborLinks {
 public:
  virtual ~NeighborLinks() = default;
  virtual bool send_message(NodeId neighbor,
                            const RelayMessage& message) = 0;  // False if it is not in contact.
  virtual std::optional<BitRate> find_planned_rate(NodeId neighbor) const = 0;
};

struct OwnPass {
  RelayPath path;
  LinkStatus link;
  bool has_downlink_queue = false;
};

class CircuitTable {
 public:
  static constexpr std::size_t kMaximumCircuitCount = 4096;

  CircuitTable(NodeId self, NeighborLinks& neighbors) : self_(self), neighbors_(neighbors) {}

  void handle_request(NodeId neighbor, CircuitRequest request, WallTime wall_time);
  void handle_grant(NodeId neighbor, const CircuitGrant& grant);
  void handle_end(NodeId neighbor, const CircuitEnd& end);
  void remove_neighbor(NodeId neighbor);

  // Returns where a datagram from `sender` goes next: a neighbor, the station, or kNoNode to drop it. A
  // circuit takes datagrams only from its two adjacent nodes, so no mixture of old and new routes can form a
  // loop.
  NodeId route_datagram(const CircuitId& id, NodeId sender, std::size_t packet_bytes);

  // Ends the circuits of other passes than own_passes, sends the grants that have changed, and returns this
  // node's own.
  PassGrants share_passes(MonotonicTime now, std::span<const OwnPass> own_passes,
                          const PassDemand& own_demand);

 private:
  struct Circuit {
    std::uint64_t number = 0;
    NodeId upstream = kNoNode;    // Toward the source.
    NodeId downstream = kNoNode;  // Toward the station, or that station.
    std::optional<PassGrant> sent_grant;
  };
  using Circuits = std::map<CircuitId, Circuit>;

  struct SharedPass {
    PassArbiter downlink;
    PassArbiter uplink;
    std::optional<LinkStatus> own_link;  // As of the last share_passes().

    PassGrant get_grant(NodeId source) const {
      return {downlink.is_granted(source), uplink.is_granted(source), downlink.get_rate_limit(source)};
    }
  };

  // Tells both adjacent nodes, except informed_node.
  Circuits::iterator end_circuit(Circuits::iterator circuit, NodeId informed_node);
  void add_applicant(NodeId neighbor, const CircuitRequest& request, WallTime wall_time);

  NodeId self_;
  NeighborLinks& neighbors_;
  Circuits circuits_;
  std::map<NodeId, SharedPass> passes_;  // By station.
};

}  // namespace obt
