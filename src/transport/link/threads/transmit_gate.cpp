#include "transport/link/threads/transmit_gate.h"

#include "transport/link/rate/path_expectation.h"

namespace obt {

bool TransmitGate::may_transmit(NodeId peer) const {
  const NodeConfig& self = devices_.cluster.get_node(self_);
  const bool is_inhibited = is_inhibited_;
  if (!is_inhibited && self.transmit == TransmitPolicy::kAlways) return true;
  const NodeConfig& other = devices_.cluster.get_node(peer);
  if (get_link_kind(self, other) == LinkKind::kGround) return true;
  const WallTime now = devices_.loop.get_wall_time();
  const SharedWindows& windows = self.role == other.role ? crosslink_windows_ : windows_;
  const std::optional<PlannedWindow> window = windows->find_nearest_window(peer, now);
  return !is_inhibited && window && window->plans_transmission(now);
}

}  // namespace obt
