// This node's own circuits to the passes of other nodes, and the subflows that it has over them.
#pragma once

#include <list>

#include "transport/link/relay/circuit_table.h"
#include "transport/link/relay/multipath_link_set.h"

namespace obt {

class SourceCircuits {
 public:
  SourceCircuits(CircuitTable& table, MultipathLinkSet& stations) : table_(table), stations_(stations) {}

  // Requests and ends circuits. `routes` has the shortest first.
  void update_circuits(std::span<const PassRoute> routes, const PassDemand& demand);
  // Opens and closes subflows, and gives each its share. Returns the grants for the client.
  PassGrants apply_shares();

  bool has_contacts() const;
  std::vector<RouteStatus> list_routes() const;

 private:
  struct Circuit {
    PassRoute route;
    CircuitId id;
    std::uint64_t number = 0;
    CircuitRates shares;
    MonotonicTime needed_time;  // When its subflow was last needed.
    std::optional<std::size_t> subflow_index;
    MonotonicTime connection_time;
    bool has_opened = false;  // Its subflow.

    bool has_share() const { return shares != CircuitRates(); }
  };

  // A route that has failed is not used until end_time.
  struct Backoff {
    NodeId station = kNoNode;
    std::vector<NodeId> hops;
    MonotonicTime end_time;
  };

  void probe_own_passes();
  void remove_failed_circuits();
  bool is_own_pass_expected(NodeId station) const;
  bool is_usable(const PassRoute& route) const;
  std::vector<PassRoute> select_routes(std::span<const PassRoute> routes) const;
  bool needs_control_contact(const PassDemand& demand);
  void add_circuit(const PassRoute& route);
  void send_requests(const PassDemand& demand);
  Duration estimate_startup_time(const Circuit& circuit) const;
  std::list<Circuit>::iterator remove_circuit(std::list<Circuit>::iterator circuit);

  const Circuit* select_control_circuit() const;
  void update_subflow(Circuit& circuit, bool is_needed);
  std::optional<std::size_t> find_free_subflow(NodeId station) const;
  void disconnect_subflow(Circuit& circuit);
  PeerLink& get_link(NodeId station, std::size_t subflow_index) const;
  PeerLink* find_link(const Circuit& circuit) const;  // Null without a subflow.

  CircuitTable& table_;
  MultipathLinkSet& stations_;
  EncryptedLinkSet& primary_links_ = stations_.get_subflow(kPrimarySubflow);
  const LinkSetEnvironment& environment_ = primary_links_.get_context().environment;
  std::list<Circuit> circuits_;  // The shortest first.
  std::vector<Backoff> backoffs_;
  std::map<NodeId, MonotonicTime> own_pass_times_;  // By station: when it last answered a probe.
  std::uint64_t circuit_count_ = 0;
  bool needs_control_contact_ = false;
  MonotonicTime next_poll_time_;  // When a node without transfers next asks the ground for commands.
  MonotonicTime next_probe_time_;
  std::uint64_t waiting_push_bytes_ = 0;
  MonotonicTime progress_time_;  // When waiting_push_bytes_ last fell, or was 0.
};

}  // namespace obt
