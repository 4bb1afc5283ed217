// Tells the gateways that this station has heard an orbital node after its decommission. Without an uplink,
// no gateway hears that node. It compares only durations, so the nodes' clocks need not agree.
#pragma once

#include "custody/ledger/custody_agent.h"

namespace obt {

class ReturnDetector {
 public:
  explicit ReturnDetector(CustodyAgent& agent);

  void sample_link(NodeId orbital_node);  // Call it repeatedly during each pass.
  std::map<NodeId, std::uint64_t> list_returned_nodes(NodeId gateway) const;  // See PeerStatus.
  void handle_peer_status(NodeId peer, const PeerStatus& status);

 private:
  struct Activity {
    std::optional<MonotonicTime> sample_time;     // When a packet was read. It may have been queued.
    std::optional<MonotonicTime> confirmed_time;  // The node has sent a packet after this time.
  };

  void report_returns(NodeId gateway);

  CustodyAgent& agent_;
  std::map<NodeId, Activity> activities_;
  // An upper bound of each decommission's time, by node and nonce.
  std::map<std::pair<NodeId, std::uint64_t>, MonotonicTime> command_times_;
};

}  // namespace obt
