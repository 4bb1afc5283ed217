// Lists the ground nodes with which this node should be in contact, and is not.
#pragma once

#include "custody/messaging/peer_table.h"

namespace obt {

inline constexpr ProblemKind kNodeUnreachable{"node_unreachable", Severity::kCritical};
inline constexpr Duration kToleratedSilence = 10s;  // A restart takes less.

class ReachabilityMonitor {
 public:
  ReachabilityMonitor(const NodeContext& context, PeerTable& peers, ProblemRegistry& problems,
                      std::function<bool(NodeId)> is_out_of_service);

 private:
  void check_peers();
  void check_peer(NodeId peer);

  const NodeContext& context_;
  const PeerTable& peers_;
  ProblemRegistry& problems_;
  const std::function<bool(NodeId)> is_out_of_service_;
  Timer check_timer_{context_.loop, [this] { check_peers(); }};
};

}  // namespace obt
