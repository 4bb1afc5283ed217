// In a fleet with crosslinks, tells the link layer what this node asks of the passes that it shares.
#pragma once

#include "custody/ledger/custody_agent.h"
#include "roles/orbital/pull/pull_planner.h"
#include "roles/orbital/pull/shard_lister.h"
#include "roles/orbital/push/downlink_selector.h"

namespace obt {

class PassBidder {
 public:
  PassBidder(CustodyAgent& agent, const DownlinkSelector& downlink, const PullPlanner& pulls,
             const ShardLister& lister);

  void schedule_update();  // After a new transfer.
  void handle_sendable_push();

 private:
  std::map<NodeId, Duration> estimate_drain_durations() const;  // By station.
  bool discard_slow_read_ahead();                               // Returns whether there was any.
  void update_downlink_bid(PassDemand& demand, const std::optional<PassBid>& bid);
  std::optional<PassBid> compute_bid(const std::vector<const CustodyEntry*>& entries, WallTime now);
  void update_demand();

  CustodyAgent& agent_;
  const DownlinkSelector& downlink_;
  const PullPlanner& pulls_;
  const ShardLister& lister_;
  // Kept even if the schedule withdraws an admission: its cause may be the rate that another source took.
  std::map<TransferId, WallTime> admitted_deadlines_;
  PassDemand demand_;
  std::optional<MonotonicTime> drain_end_time_;  // Of the data for which demand_ bids for the downlink.
  Timer update_timer_{agent_.context.loop, [this] { update_demand(); }};
};

}  // namespace obt
