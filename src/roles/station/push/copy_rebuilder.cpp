#include "roles/station/push/copy_rebuilder.h"

#include "archive/publication/gateway_store.h"

namespace obt {
namespace {

constexpr Duration kAuditTimeout = 5s;  // A node that cannot commit stays in contact, and answers no audit.

}  // namespace

CopyRebuilder::CopyRebuilder(NodeContext& context, const PeerTable& peers, Ledger& ledger,
                             ClaimAuditor& auditor, GroundTopology& topology, Replicator& replicator)
    : context_(context),
      peers_(peers),
      ledger_(ledger),
      auditor_(auditor),
      topology_(topology),
      replicator_(replicator) {
  ledger.subscribe(kSendEvents, std::bind_front(&CopyRebuilder::update_entry, this));
  topology.reachability_observers.add_observer([this] { scan_.start(); });
}

IntervalSet CopyRebuilder::get_single_copy_ranges(const CustodyEntry& entry) const {
  const Claim& source_claim = entry.get_progress(entry.orbital_node).claim;
  // Another gateway may have spilled the payload too, and then both copies are in the same store.
  const bool is_spilled = is_payload_spilled(context_.store, entry.id);
  return ledger_.get_held_ranges(entry) - entry.unite_ranges([&](NodeId peer, const PeerProgress& progress) {
    IntervalSet copies = progress.claim.evicted;
    if (source_claim.version != 0) copies &= source_claim.ranges;
    const bool is_separate = !is_spilled || !context_.is_gateway(peer);
    return topology_.is_live(peer) && is_separate ? copies | progress.claim.ranges : copies;
  });
}

// Another gateway gets its second copy by forwarding to the owner.
IntervalSet CopyRebuilder::get_required_ranges(const CustodyEntry& entry) const {
  const bool is_owner = peers_.select_gateway(entry.orbital_node) == context_.self;
  return is_owner && !entry.is_closed() ? get_single_copy_ranges(entry) : IntervalSet();
}

bool CopyRebuilder::awaits_audit(const CustodyEntry& entry) const {
  if (audit_deadlines_.contains(entry.id) && context_.get_time() >= audit_deadlines_.get(entry.id))
    return false;
  return std::ranges::any_of(entry.peers, [&](const auto& item) {
    return item.second.is_audit_due && peers_.can_signal(item.first);
  });
}

void CopyRebuilder::update_entry(CustodyEntry& entry) {
  if (entry.direction != Direction::kPush) return;
  const IntervalSet required = get_required_ranges(entry);
  if (required.empty()) {
    audit_deadlines_.erase(entry.id);
  } else if (!audit_deadlines_.contains(entry.id)) {
    audit_deadlines_.edit(entry) = context_.get_time() + kAuditTimeout;
    context_.loop.schedule_callback(audit_deadlines_.get(entry.id), [this, id = entry.id] {
      if (audit_deadlines_.contains(id))
        ledger_.raise_event(*ledger_.find_entry(id), EntryEvent::kSendAborted);
    });
    // After a crash or a takeover, this gateway may not know every copy that exists.
    for (const auto& [peer, progress] : entry.peers) {
      if (peers_.is_open(peer)) auditor_.request_audit(entry, peer);
    }
  }
  replicator_.set_unreplicated_bytes(entry, required.count_bytes());
}

IntervalSet CopyRebuilder::select_ranges(const CustodyEntry& entry, NodeId station) const {
  return awaits_audit(entry) ? IntervalSet()
                             : replicator_.select_ranges(entry, station, get_required_ranges(entry));
}

void CopyRebuilder::complete_claim(const CustodyEntry& entry, NodeId recipient, Claim& claim) const {
  if (context_.is_orbital(recipient)) claim.replicated = claim.ranges - get_single_copy_ranges(entry);
}

}  // namespace obt
