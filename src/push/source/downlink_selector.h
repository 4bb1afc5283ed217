// Chooses which ranges and manifests an orbital node sends to which station.
#pragma once

#include "transfer/orbital/transfer_schedule.h"

namespace obt {

class DownlinkSelector {
 public:
  DownlinkSelector(CustodyAgent& agent, TransferSchedule& schedule);

  // The CustodyPolicy answers of an orbital node.
  const Manifest* select_manifest(const CustodyEntry& entry, NodeId station) const;
  IntervalSet select_ranges(const CustodyEntry& entry, NodeId station) const;
  IntervalSet select_fallback_ranges(const CustodyEntry& entry, NodeId station) const;

 private:
  bool is_usable(NodeId station) const;
  std::vector<NodeId> list_stations() const;
  void offer_all_entries();
  void revoke_silent_custodians(const CustodySignal& gateway_reply);
  void resend_missing_manifests(NodeId gateway, const CustodySignal& gateway_reply);

  CustodyAgent& agent_;
  TransferSchedule& schedule_;
  Timer offer_timer_{agent_.context.loop, [this] { offer_all_entries(); }};
};

}  // namespace obt
