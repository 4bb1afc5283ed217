// Decides when an orbital node sends again what only a silent custodian holds. That declares nothing lost:
// the claim returns with the custodian's next signal.
#pragma once

#include "roles/orbital/push/station_bypass.h"

namespace obt {

// The repair takes the link for both times. stranded_time is for ranges that the custodian has not
// acknowledged.
Duration compute_repair_timeout(Duration pass_duration, Duration resend_time, Duration stranded_time);

class ClaimRevoker {
 public:
  ClaimRevoker(NodeContext& context, const PeerTable& peers, Ledger& ledger, ClaimTracker& claims,
               const StationBypass& bypass);
  void revoke_silent_custodians(const CustodySignal& gateway_reply);

 private:
  bool is_repair_due(NodeId custodian, Duration ground_silence) const;

  NodeContext& context_;
  const PeerTable& peers_;
  Ledger& ledger_;
  ClaimTracker& claims_;
  const StationBypass& bypass_;
};

}  // namespace obt
