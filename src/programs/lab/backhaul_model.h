// The rates and delays of a scenario's backhauls for byte streams, in the emulator and the simulator.
//
// It models a TCP that finds its fair share at once: streams take turns, one chunk each, and nothing is
// dropped.
#pragma once

#include "programs/lab/scenario_network.h"

namespace obt {

class BackhaulModel {
 public:
  struct Transmission {
    Duration end_time{};  // The stream's next chunk may follow then.
    Duration arrival_time{};
  };

  explicit BackhaulModel(const Scenario& scenario);

  void set_rate(NodeId node, BitRate rate) { backhauls_.at(node).rate = rate; }
  std::size_t get_chunk_bytes(NodePair pair) const;
  Duration get_delay(NodePair pair) const;
  Transmission transmit_chunk(NodePair pair, Duration now, std::size_t size_bytes);

 private:
  struct Backhaul {
    BitRate rate;
    Duration delay{};
    Duration egress_end_time = Duration::min();
    Duration ingress_end_time = Duration::min();
  };

  std::map<NodeId, Backhaul> backhauls_;
};

}  // namespace obt
