// Gets a station's last signals to an orbital node after a cutoff, through the stations of its next contacts.
#pragma once

#include "custody/custody_agent.h"

namespace obt {

class SignalMerger {
 public:
  explicit SignalMerger(CustodyAgent& agent);

  void record_change(const CustodyEntry& entry);  // What this station would signal for `entry` has changed.

 private:
  void post_signals();

  CustodyAgent& agent_;
  std::map<NodeId, std::map<TransferId, MonotonicTime>> change_times_;  // Of changes that the node may lack.
  std::set<NodeId> unposted_nodes_;
  Timer post_timer_{agent_.context.loop, [this] { post_signals(); }};
};

}  // namespace obt
