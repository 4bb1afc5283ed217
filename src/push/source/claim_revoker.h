// Decides when an orbital node sends again what only a silent custodian holds. That declares nothing lost:
// the claim returns with the custodian's next signal.
#pragma once

#include "custody/claim_auditor.h"
#include "store/byte_total.h"

namespace obt {

// is_partitioned: the orbital node has heard the custodian after the ground had lost it.
Duration compute_repair_timeout(Duration pass_duration, Duration resend_time, bool is_partitioned);

class ClaimRevoker {
 public:
  ClaimRevoker(NodeContext& context, const LinkLayer& link, const PeerTable& peers, Ledger& ledger,
               ClaimTracker& claims, const ClaimAuditor& auditor);

 private:
  void count_exclusive_bytes(const CustodyEntry& entry);
  bool is_repair_due(NodeId custodian, Duration ground_silence) const;
  void revoke_silent_custodians(const CustodySignal& gateway_reply);

  NodeContext& context_;
  const LinkLayer& link_;
  const PeerTable& peers_;
  Ledger& ledger_;
  ClaimTracker& claims_;
  std::map<NodeId, ByteTotal> exclusive_bytes_;  // By custodian: what no other one claims.
};

}  // namespace obt
