// Restores a second copy of the pushed ranges that only a gateway still holds, without the orbital node.
#pragma once

#include "custody/ledger/claim_auditor.h"
#include "custody/ledger/entry_table.h"
#include "roles/station/push/ground_topology.h"
#include "roles/station/push/replicator.h"

namespace obt {

class CopyRebuilder {
 public:
  CopyRebuilder(NodeContext& context, const PeerTable& peers, Ledger& ledger, ClaimAuditor& auditor,
                GroundTopology& topology, Replicator& replicator);

  // Held here, and not known to be held anywhere else. The orbital node may have evicted them at any time.
  IntervalSet get_single_copy_ranges(const CustodyEntry& entry) const;

  // The CustodyPolicy answers for a push.
  IntervalSet select_ranges(const CustodyEntry& entry, NodeId station) const;
  void complete_claim(const CustodyEntry& entry, NodeId recipient, Claim& claim) const;

 private:
  IntervalSet get_required_ranges(const CustodyEntry& entry) const;
  bool awaits_audit(const CustodyEntry& entry) const;
  void update_entry(CustodyEntry& entry);

  NodeContext& context_;
  const PeerTable& peers_;
  Ledger& ledger_;
  ClaimAuditor& auditor_;
  const GroundTopology& topology_;
  Replicator& replicator_;
  EntryTable<MonotonicTime> audit_deadlines_{ledger_};  // Of the entries that lack a second copy.
  LedgerScan scan_{context_.loop, ledger_, std::bind_front(&CopyRebuilder::update_entry, this)};
};

}  // namespace obt
