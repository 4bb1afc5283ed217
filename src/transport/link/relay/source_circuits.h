// This node's own circuits to the passes of other nodes, and the relayed contacts that it has over them.
#pragma once

#include "transport/link/relay/circuit_table.h"
#include "transport/link/session/encrypted_shard.h"

namespace obt {

class SourceCircuits {
 public:
  SourceCircuits(NeighborLinks& neighbors, EncryptedShard& stations)
      : neighbors_(neighbors), stations_(stations) {}

  void handle_grant(NodeId neighbor, const CircuitGrant& grant);
  void handle_end(NodeId neighbor, const CircuitEnd& end);
  void remove_neighbor(NodeId neighbor);

  PassGrants list_grants() const;
  // Requests and ends circuits, and opens and closes their contacts. `routes` has the shortest first.
  void update_circuits(std::span<const PassRoute> routes, const PassDemand& demand);

 private:
  struct Circuit {
    PassRoute route;
    CircuitRequest request;          // As last sent, without send_time.
    std::optional<PassGrant> grant;  // Set once the holder has answered.
    bool has_ended = false;
    MonotonicTime needed_time;  // When its contact was last needed.
    std::optional<MonotonicTime> connection_time;
    bool has_opened = false;  // Its contact.

    bool has_downlink() const { return request.downlink && grant && grant->has_downlink; }
  };

  // A route that has failed is not used until then.
  struct Backoff {
    std::vector<NodeId> hops;
    MonotonicTime end_time;
  };

  Circuit* find_circuit(NodeId neighbor, const CircuitId& id, std::uint64_t number);
  bool is_usable(const PassRoute& route) const;
  bool check_circuit(Circuit& circuit);  // Returns false if it has failed.
  NodeId select_control_station(std::span<const PassRoute> routes, const PassDemand& demand);
  void send_request(Circuit& circuit, const PassDemand& demand);
  void update_contact(Circuit& circuit, bool is_needed);
  void close_contact(Circuit& circuit);
  PeerLink& get_link(NodeId station) const { return *stations_.find_or_create_link(station); }

  NeighborLinks& neighbors_;
  EncryptedShard& stations_;
  const ShardEnvironment& environment_ = stations_.get_context().environment;
  std::map<NodeId, Circuit> circuits_;  // By station, as is the next.
  std::map<NodeId, Backoff> backoffs_;
  std::uint64_t circuit_count_ = 0;
  MonotonicTime next_poll_time_;  // When a node without transfers next asks the ground for commands.
};

}  // namespace obt
