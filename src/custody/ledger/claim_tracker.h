// Applies other custodians' signals to the ledger.
#pragma once

#include "custody/ledger/ledger_scan.h"
#include "custody/messaging/message_router.h"

namespace obt {

class ClaimTracker {
 public:
  ClaimTracker(NodeContext& context, const PeerTable& peers, Ledger& ledger)
      : context_(context), peers_(peers), ledger_(ledger) {}

  void handle_signal(const MessageOrigin& origin, const CustodySignal& signal);
  // Marks for audit the claims that the custodian made under another boot id.
  void observe_boot_id(NodeId custodian, const BootId& boot_id);
  // Marks for audit all claims of the custodian, except those of valid_boot_id.
  void suspend_claims(NodeId custodian, const std::optional<BootId>& valid_boot_id = std::nullopt);
  // Records that the custodian holds `range`, because it has sent a copy here.
  void add_implied_claim(CustodyEntry& entry, NodeId custodian, Range range);
  // Stops counting on a custodian that has been unreachable for too long.
  void revoke_claim(CustodyEntry& entry, NodeId custodian);
  // Stops counting on the ranges that were sent to `station` and that it has not acknowledged.
  void bypass_station(CustodyEntry& entry, NodeId station);
  void forget_unconfirmed_ranges(CustodyEntry& entry,
                                 NodeId station);           // The same, but its provisional ranges stay.
  void cancel_bypass(CustodyEntry& entry, NodeId station);  // Counts on its provisional ranges again.

  ObserverList<NodeId, const CustodySignal&> signal_observers;  // Called after the signal is applied.
  // Called with the newly acknowledged ranges that this node itself sent to the custodian.
  ObserverList<NodeId, const CustodyEntry&, const IntervalSet&> acknowledgment_observers;

 private:
  void announce_outdated_claims(const CustodyEntry& entry);
  bool is_outdated(const MessageOrigin& origin, std::uint64_t version, const Claim& known) const;
  void apply_holding(const MessageOrigin& origin, const CustodySignal& signal, std::size_t holding_index);
  // Returns the ranges that the custodian no longer claims.
  IntervalSet replace_claim(CustodyEntry& entry, NodeId custodian, Claim claim);
  void trace_acknowledgments(const CustodyEntry& entry, NodeId custodian, const Claim& new_claim) const;
  // Updates PeerProgress::lost after the custodian's claim was replaced by one without withdrawn_ranges.
  void record_losses(CustodyEntry& entry, NodeId custodian, const IntervalSet& withdrawn_ranges);
  void audit_second_holders(CustodyEntry& entry, const Claim& claim);
  bool is_source(const CustodyEntry& entry) const;  // Whether `entry` is a push of this node.
  IntervalSet get_recently_implied_ranges(const CustodyEntry& entry, const MessageOrigin& origin) const;
  void await_gateway_audit(CustodyEntry& entry, NodeId custodian, const IntervalSet& lost_ranges);

  NodeContext& context_;
  const PeerTable& peers_;
  Ledger& ledger_;
  std::map<NodeId, BootId> boot_ids_;
  LedgerScan outdated_claim_scan_{context_.loop, ledger_,
                                  std::bind_front(&ClaimTracker::announce_outdated_claims, this)};
};

}  // namespace obt
