// The capacity that an orbital node can expect of passes that it shares with other sources over crosslinks.
#pragma once

#include "format/plan/pass.h"
#include "transport/routing/contact_graph.h"
#include "transport/routing/scheduler.h"

namespace obt {

class SharedCapacity {
 public:
  void set_relayed_contacts(std::span<const Contact> rows) { passes_ = group_passes(rows); }
  void set_backlog(Direction direction, bool has_backlog) { get_usage(direction).has_backlog = has_backlog; }
  // Learns from the time since the last call which share of the planned capacity a backlog gets.
  void observe_contacts(WallTime now, const std::vector<OpenContact>& contacts);

  bool has_effect(Direction direction) const;
  // Derates the node's own contacts in `graph`, and adds the relayed ones. All lead from the node to a
  // station.
  void apply_to_graph(ContactGraph& graph, NodeId orbital_node, WallTime now, Direction direction,
                      double goodput_fraction) const;

 private:
  struct Usage {
    bool has_backlog = false;
    // Moving averages. The second also covers failed passes and dead crosslinks.
    double own_share = 1;
    double relayed_share = 1;
  };

  Usage& get_usage(Direction direction) { return usages_[static_cast<std::size_t>(direction)]; }
  const OpenContact* find_granted_contact(NodeId station, Direction direction) const;
  void learn_shares(Direction direction, WallTime now);

  std::vector<Pass> passes_;  // Relayed.
  std::vector<OpenContact> contacts_;
  WallTime observation_time_ = WallTime::max();
  std::array<Usage, 2> usages_;  // By Direction.
};

}  // namespace obt
